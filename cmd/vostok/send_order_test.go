package main

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func TestSendSavesEveryFileBeforeItSubmitsAny(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	var steps []string
	options := client.Options{Network: relays.Network(), OnEvent: func(event client.Event) {
		switch event.(type) {
		case client.MessageQueued:
			steps = append(steps, "queued")
		case client.MessageSubmitted:
			steps = append(steps, "submitted")
		}
	}}
	createDevice := func() *client.Client {
		device, err := client.Create(t.Context(), t.TempDir(), relays.Domain(0), options)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		return device
	}
	alice, bob := createDevice(), createDevice()
	card, err := bob.ExportContact()
	require.NoError(t, err)
	_, err = alice.ImportContacts(bytes.NewReader(card))
	require.NoError(t, err)

	_, err = alice.SendDrafts(t.Context(), slices.Repeat([]client.Draft{{Contact: bob.Fingerprint(), File: &client.File{Name: "a"}}}, 2))
	require.NoError(t, err)
	if expected := []string{"queued", "queued", "submitted", "submitted"}; !slices.Equal(steps, expected) {
		t.Errorf("steps = %q, expected %q", steps, expected)
	}
}
