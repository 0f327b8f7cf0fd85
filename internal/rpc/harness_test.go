package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

// response is a response or a notification.
type response struct {
	ID     json.RawMessage
	Result json.RawMessage
	Error  *struct {
		Code    int
		Message string
		Data    json.RawMessage
	}
	Method string
	Params json.RawMessage
}

// caller is the other end of a call of Serve.
type caller struct {
	t         testing.TB
	directory string
	input     io.Writer
	output    *bufio.Reader
	stop      func()
	lastID    int
	// responses has those that were read while another was expected, by ID.
	responses     map[string]response
	notifications []response
}

// startServer serves the profile in directory. relays may be nil if the test creates no profile.
func startServer(t testing.TB, relays *relaytest.Network, directory string) *caller {
	config := Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)}
	if relays != nil {
		config.Network = relays.Network()
	}
	inputReader, inputWriter := io.Pipe()
	outputReader, outputWriter := io.Pipe()
	done := make(chan error, 1)
	go func() {
		done <- Serve(context.Background(), inputReader, outputWriter, config)
		_ = outputWriter.Close()
	}()
	c := &caller{t: t, directory: directory, input: inputWriter, output: bufio.NewReader(outputReader), responses: map[string]response{}}
	c.stop = sync.OnceFunc(func() {
		require.NoError(t, inputWriter.Close())
		_, err := io.Copy(io.Discard, c.output)
		require.NoError(t, err)
		require.NoError(t, <-done)
	})
	t.Cleanup(c.stop)
	return c
}

// createUsers returns two users on one relay, of whom each has the other as a contact.
func createUsers(t testing.TB, relays *relaytest.Network) (alice, bob *caller) {
	alice, bob = startServer(t, relays, t.TempDir()), startServer(t, relays, t.TempDir())
	alice.call("create", object{"relay": relays.Domain(0), "options": object{"name": "Alice"}})
	bob.call("create", object{"relay": relays.Domain(0), "options": object{"name": "Bob"}})
	alice.call("import_contacts", object{"vcards": bob.call("export_contact", nil)})
	bob.call("import_contacts", object{"vcards": alice.call("export_contact", nil)})
	return alice, bob
}

// sendRequest returns the ID of the request.
func (c *caller) sendRequest(method string, parameters any) int {
	c.lastID++
	require.NoError(c.t, json.NewEncoder(c.input).Encode(object{"jsonrpc": "2.0", "id": c.lastID, "method": method, "params": parameters}))
	return c.lastID
}

func (c *caller) readMessage() {
	line, err := c.output.ReadBytes('\n')
	require.NoError(c.t, err)
	if next := decode[response](c.t, line); next.Method != "" {
		c.notifications = append(c.notifications, next)
	} else {
		c.responses[string(next.ID)] = next
	}
}

func (c *caller) readResponse(id int) response {
	for key := fmt.Sprint(id); ; c.readMessage() {
		if found, isRead := c.responses[key]; isRead {
			delete(c.responses, key)
			return found
		}
	}
}

// call returns the result of a method that must succeed, after checking it against the OpenRPC description.
func (c *caller) call(method string, parameters any) json.RawMessage {
	c.t.Helper()
	answer := c.readResponse(c.sendRequest(method, parameters))
	if answer.Error != nil {
		c.t.Fatalf("%s failed with %d: %s", method, answer.Error.Code, answer.Error.Message)
	}
	if _, isBenchmark := c.t.(*testing.B); !isBenchmark {
		requireValid(c.t, method, answer.Result)
	}
	return answer.Result
}

func (c *caller) requireError(method string, parameters any, expectedCode int) response {
	c.t.Helper()
	answer := c.readResponse(c.sendRequest(method, parameters))
	if answer.Error == nil || answer.Error.Code != expectedCode {
		c.t.Fatalf("%s returned %s with error %+v, expected code %d", method, answer.Result, answer.Error, expectedCode)
	}
	return answer
}

func decode[Value any](t testing.TB, encoded []byte) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal(encoded, &value))
	return value
}

// loggedEvent is the JSON form of client.LoggedEvent, for events about messages.
type loggedEvent struct {
	ID    int64
	Event struct {
		Type    string
		Message client.Message
	}
}

// getValidator returns a schema with one property for each named schema of the description, and for the result of each method.
var getValidator = sync.OnceValues(func() (*jsonschema.Resolved, error) {
	encoded, err := describeInterface()
	if err != nil {
		return nil, err
	}
	var document struct {
		Methods []struct {
			Name   string
			Result struct{ Schema *jsonschema.Schema }
		}
		Components struct{ Schemas map[string]*jsonschema.Schema }
	}
	if err := json.Unmarshal(bytes.ReplaceAll(encoded, []byte("#/components/schemas/"), []byte("#/properties/")), &document); err != nil {
		return nil, err
	}
	root := jsonschema.Schema{Properties: document.Components.Schemas, AdditionalProperties: &jsonschema.Schema{Not: &jsonschema.Schema{}}}
	for _, method := range document.Methods {
		root.Properties[method.Name] = method.Result.Schema
	}
	return root.Resolve(nil)
})

// requireValid checks value against the schema, or the result of the method, with the given name.
func requireValid(t testing.TB, name string, value json.RawMessage) {
	t.Helper()
	validator, err := getValidator()
	require.NoError(t, err)
	if err := validator.Validate(object{name: decode[any](t, value)}); err != nil {
		t.Fatalf("%.300s does not match the schema of %s: %v", value, name, err)
	}
}
