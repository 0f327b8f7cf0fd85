package main

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func TestEveryFileOfASendUsesTheWaitingTimer(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	relays := relaytest.Start(t, 1, relaytest.Options{})
	createDevice := func() *client.Client {
		device, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), client.Options{Network: relays.Network()})
		requireNoError(err)
		t.Cleanup(func() { requireNoError(device.Close()) })
		return device
	}
	alice, bob := createDevice(), createDevice()
	for importer, exporter := range map[*client.Client]*client.Client{alice: bob, bob: alice} {
		card, err := exporter.ExportContact()
		requireNoError(err)
		_, err = importer.ImportContacts(bytes.NewReader(card))
		requireNoError(err)
	}
	requireNoError(bob.SetTimer(t.Context(), client.Chat{Contact: alice.Fingerprint()}, time.Hour))
	relays.WaitUntilSettled()

	messages, err := alice.SendDrafts(t.Context(), slices.Repeat([]client.Draft{{Contact: bob.Fingerprint(), File: &client.File{Name: "a"}}}, 3))
	requireNoError(err)
	for index, message := range messages {
		if message.ExpiresAt.IsZero() {
			t.Errorf("message %d has no expiry, expected the timer that waited in the mailbox", index)
		}
	}
}
