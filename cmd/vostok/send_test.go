package main

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func TestEveryFileOfASendUsesTheWaitingTimer(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	createDevice := func() *client.Client {
		device, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), client.Options{Network: relays.Network()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		return device
	}
	alice, bob := createDevice(), createDevice()
	for importer, exporter := range map[*client.Client]*client.Client{alice: bob, bob: alice} {
		card, err := exporter.ExportContact()
		require.NoError(t, err)
		_, err = importer.ImportContacts(bytes.NewReader(card))
		require.NoError(t, err)
	}
	require.NoError(t, bob.SetTimer(t.Context(), client.Chat{Contact: alice.Fingerprint()}, time.Hour))
	relays.WaitUntilSettled()

	messages, err := alice.SendDrafts(t.Context(), slices.Repeat([]client.Draft{{Contact: bob.Fingerprint(), File: &client.File{Name: "a"}}}, 3))
	require.NoError(t, err)
	for index, message := range messages {
		if message.ExpiresAt.IsZero() {
			t.Errorf("message %d has no expiry, expected the timer that waited in the mailbox", index)
		}
	}
}
