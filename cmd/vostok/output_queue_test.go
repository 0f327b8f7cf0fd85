package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func TestRunWorksWhileItsOutputIsUnread(t *testing.T) {
	relays, directory := relaytest.Start(t, 1, relaytest.Options{}), t.TempDir()
	alice, aliceErr := client.Create(t.Context(), directory, relays.Domain(0), client.Options{Network: relays.Network()})
	bob, bobErr := client.Create(t.Context(), t.TempDir(), relays.Domain(0), client.Options{Network: relays.Network()})
	require.NoError(t, errors.Join(aliceErr, bobErr))
	defer func() { require.NoError(t, errors.Join(alice.Close(), bob.Close())) }()
	card, exportErr := alice.ExportContact()
	_, err := bob.ImportContacts(bytes.NewReader(card))
	require.NoError(t, errors.Join(exportErr, err))

	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	command := newRootCommand(&application{stdout: writer, stderr: writer})
	command.SetArgs([]string{"run", "--profile", directory, "--network", relays.NetworkFile()})
	go func() { writer.CloseWithError(command.ExecuteContext(ctx)) }()
	texts := []string{"first text", "second text", "third text"}
	for index, text := range texts {
		_, err := bob.Send(t.Context(), alice.Fingerprint(), text)
		require.NoError(t, err)
		relays.WaitUntil("run has stored the "+text, func() bool {
			messages, err := alice.ListMessages(client.MessageQuery{})
			return err == nil && len(messages) > index
		})
	}
	cancel()
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	for _, text := range texts {
		var found bool
		if _, output, found = bytes.Cut(output, []byte(text)); !found {
			t.Fatalf("%q is missing from the output, or out of order", text)
		}
	}
}
