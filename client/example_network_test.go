package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

// exampleNetwork is two local relays. An example has no testing.TB, so it also
// stands in for the methods of one that package relaytest calls.
type exampleNetwork struct {
	testing.TB
	Network  *client.Network
	relays   *relaytest.Network
	cleanups []func()
}

func startExampleNetwork() *exampleNetwork {
	n := &exampleNetwork{}
	n.relays = relaytest.Start(n, 2, relaytest.Options{})
	n.Network = n.relays.Network()
	return n
}

func (n *exampleNetwork) WaitUntilSettled()        { n.relays.WaitUntilSettled() }
func (n *exampleNetwork) Helper()                  {}
func (n *exampleNetwork) Output() io.Writer        { return os.Stderr }
func (n *exampleNetwork) Context() context.Context { return context.Background() }
func (n *exampleNetwork) Cleanup(cleanup func())   { n.cleanups = append(n.cleanups, cleanup) }
func (n *exampleNetwork) Fatal(arguments ...any)   { panic(fmt.Sprint(arguments...)) }

func (n *exampleNetwork) Fatalf(format string, arguments ...any) {
	n.Fatal(fmt.Sprintf(format, arguments...))
}
func (n *exampleNetwork) Errorf(format string, arguments ...any) { n.Fatalf(format, arguments...) }

func (n *exampleNetwork) TempDir() string {
	directory := mustGet(os.MkdirTemp("", "vostok-example-"))
	n.Cleanup(func() { checkError(os.RemoveAll(directory)) })
	return directory
}

func (n *exampleNetwork) Close() {
	for _, cleanup := range slices.Backward(n.cleanups) {
		cleanup()
	}
}

// createContacts returns two users on relay1.test who have each other's vCard.
func (n *exampleNetwork) createContacts() (alice, bob *client.Client) {
	alice = mustGet(client.Create(n.Context(), n.TempDir(), "relay1.test", client.Options{Network: n.Network}))
	bob = mustGet(client.Create(n.Context(), n.TempDir(), "relay1.test", client.Options{Network: n.Network}))
	mustGet(alice.ImportContacts(bytes.NewReader(mustGet(bob.ExportContact()))))
	mustGet(bob.ImportContacts(bytes.NewReader(mustGet(alice.ExportContact()))))
	return alice, bob
}

func closeClients(clients ...*client.Client) {
	for _, device := range clients {
		checkError(device.Close())
	}
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func mustGet[Value any](value Value, err error) Value {
	checkError(err)
	return value
}
