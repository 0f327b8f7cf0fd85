package rpc

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/eventlog"
	"example.org/vostok/internal/client/jsonform"
)

func TestEverythingOfTheGoClientIsServed(t *testing.T) {
	var goNames []string
	for goMethod := range clientType.Methods() {
		goNames = append(goNames, goMethod.Name)
	}
	for name := range declarations {
		// The network is a flag of the command.
		if function, isFunction := strings.CutPrefix(name, "client."); isFunction && function != "LoadNetwork" {
			goNames = append(goNames, function)
		}
		if suffix, isError := strings.CutPrefix(name, "Err"); isError &&
			!slices.ContainsFunc(errorKinds, func(kind errorKind) bool { return kind.name == jsonform.ToSnakeCase(suffix) }) {
			t.Errorf("client.%s has no entry in errorKinds", name)
		}
	}
	for _, goName := range goNames {
		if getMethods()[getMethodName(goName)] == nil {
			t.Errorf("%s has no JSON-RPC method; run \"go generate ./client\", or add it to handlers", goName)
		}
	}
	_, err := describeInterface()
	require.NoError(t, err)
}

func TestPublishedNamesAndCodesAreUnchanged(t *testing.T) {
	var current []string
	for _, method := range getMethods() {
		var names []string
		for _, parameter := range method.parameters {
			names = append(names, parameter.name+map[bool]string{true: "?"}[parameter.isOptional])
		}
		current = append(current, fmt.Sprintf("%s(%s)", method.name, strings.Join(names, ", ")))
	}
	codes := make(map[int]bool)
	for _, kind := range errorKinds {
		current, codes[int(kind.code)] = append(current, fmt.Sprintf("error %d %s", kind.code, kind.name)), true
	}
	if len(codes) != len(errorKinds) {
		t.Errorf("%d kinds of errors share %d codes", len(errorKinds), len(codes))
	}
	published, err := os.ReadFile("testdata/published.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(published)) {
		if line = strings.TrimSpace(line); !slices.Contains(current, line) {
			t.Errorf("the interface no longer has %q", line)
		}
	}
}

func TestEveryEventMatchesItsSchema(t *testing.T) {
	for _, eventType := range eventlog.EventTypes {
		event := reflect.New(eventType).Elem()
		fillConstants(event)
		encoded, err := jsonform.Encode(event.Interface())
		require.NoError(t, err)
		requireValid(t, "Event", encoded)
		require.NoError(t, jsonform.Decode(eventType.Name(), encoded, reflect.New(eventType).Elem()))
	}
}

// fillConstants sets each field of an enumerated type to its first constant.
func fillConstants(value reflect.Value) {
	if constants := declarations[value.Type().Name()].names; len(constants) > 0 {
		value.SetString(declarations[constants[0]].value)
	} else if value.Kind() == reflect.Struct {
		for _, field := range jsonform.ListFields(value.Type()) {
			fillConstants(value.FieldByIndex(field.Index))
		}
	}
}
