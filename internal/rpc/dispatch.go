package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/jsonform"
)

// The types of the Go parameters that the server supplies.
var (
	contextType  = reflect.TypeFor[context.Context]()
	clientType   = reflect.TypeFor[*client.Client]()
	handlersType = reflect.TypeFor[handlers]()
)

// method is a Go method that is served.
type method struct {
	name string
	// function has the receiver as its first parameter.
	function   reflect.Value
	comment    string
	parameters []parameter
	// resultType is nil if the result is null.
	resultType reflect.Type
}

// parameter is a Go parameter that the request supplies.
type parameter struct {
	name       string
	goType     reflect.Type
	isOptional bool
}

// isEmptyByDefault has the string parameters that a request may omit.
var isEmptyByDefault = map[string]bool{
	"GetInviteLink.groupID": true, "WithdrawInviteLink.groupID": true, "ReplaceAddresses.relay": true, "ImportDevice.deviceName": true,
}

// getMethods returns the methods by their JSON-RPC names.
var getMethods = sync.OnceValue(func() map[string]*method {
	methods := make(map[string]*method)
	for _, receiver := range []struct {
		goType reflect.Type
		name   string
	}{{clientType, "Client"}, {handlersType, "handlers"}} {
		for goMethod := range receiver.goType.Methods() {
			// A method that "go generate" has not seen has no names for its parameters.
			if declared, found := declarations[receiver.name+"."+goMethod.Name]; found {
				added := newMethod(goMethod, declared)
				methods[added.name] = added
			}
		}
	}
	return methods
})

// declaration is what the source has on a name, and reflection lacks.
type declaration struct {
	comment string
	// names are those of a function's parameters, or of the constants of a type.
	names []string
	// value is that of a string constant.
	value string
}

func getMethodName(goName string) string {
	if goName == "Discover" {
		return "rpc.discover"
	}
	return jsonform.ToSnakeCase(goName)
}

func newMethod(goMethod reflect.Method, declared declaration) *method {
	m := &method{name: getMethodName(goMethod.Name), function: goMethod.Func, comment: declared.comment}
	signature := goMethod.Type
	for index, name := range declared.names {
		goType := signature.In(index + 1)
		if goType == contextType || goType == clientType {
			continue
		}
		isOptional := goType.Kind() == reflect.Pointer || strings.HasSuffix(goType.Name(), "Options") || strings.HasSuffix(goType.Name(), "Query") ||
			signature.IsVariadic() && index == len(declared.names)-1 || isEmptyByDefault[goMethod.Name+"."+name]
		m.parameters = append(m.parameters, parameter{jsonform.ToSnakeCase(name), goType, isOptional})
	}
	if signature.NumOut() > 0 && signature.Out(0) != reflect.TypeFor[error]() {
		m.resultType = signature.Out(0)
	}
	return m
}

// isWaiting reports whether a call can last without limit.
func (m *method) isWaiting() bool { return m.name == "run" || strings.HasPrefix(m.name, "wait_") }

func (m *method) needsProfile() bool {
	return slices.Contains(slices.Collect(m.function.Type().Ins()), clientType)
}

// decodeArguments returns one value per parameter. encoded is empty, an object or an array.
func (m *method) decodeArguments(encoded json.RawMessage) ([]reflect.Value, error) {
	var names []string
	for _, parameter := range m.parameters {
		names = append(names, parameter.name)
	}
	object := make(map[string]json.RawMessage)
	if len(encoded) > 0 && json.Unmarshal(encoded, &object) != nil {
		elements, err := jsonform.SplitArray(encoded, len(names))
		if err != nil {
			return nil, fmt.Errorf("params: %w", err)
		}
		for index, element := range elements {
			object[names[index]] = element
		}
	}
	if err := jsonform.CheckNames("params", object, names); err != nil {
		return nil, err
	}
	arguments := make([]reflect.Value, len(m.parameters))
	for index, parameter := range m.parameters {
		arguments[index] = reflect.New(parameter.goType).Elem()
		if element := object[parameter.name]; element != nil && string(element) != "null" {
			if err := jsonform.Decode(parameter.name, element, arguments[index]); err != nil {
				return nil, err
			}
		} else if !parameter.isOptional {
			return nil, fmt.Errorf("parameter %s is missing", parameter.name)
		}
	}
	return arguments, nil
}

// call passes implicit, by type, and then arguments to the method.
func (m *method) call(implicit map[reflect.Type]any, arguments []reflect.Value) (result any, err error) {
	var inputs []reflect.Value
	for goType := range m.function.Type().Ins() {
		if value, isImplicit := implicit[goType]; isImplicit {
			inputs = append(inputs, reflect.ValueOf(value))
		}
	}
	call := m.function.Call
	if m.function.Type().IsVariadic() {
		call = m.function.CallSlice
	}
	outputs := call(append(inputs, arguments...))
	if m.resultType != nil {
		result, outputs = outputs[0].Interface(), outputs[1:]
	}
	if len(outputs) > 0 {
		err, _ = outputs[0].Interface().(error)
	}
	return result, err
}
