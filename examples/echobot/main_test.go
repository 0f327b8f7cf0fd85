package main

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func TestBotSurvivesMoveAndRestart(t *testing.T) {
	relays := relaytest.Start(t, 3, relaytest.Options{})
	createProfile := func(directory string, relayIndex int) *client.Client {
		device, err := client.Create(t.Context(), directory, relays.Domain(relayIndex), client.Options{Network: relays.Network()})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		return device
	}
	botDirectory := t.TempDir()
	operator, user := createProfile(botDirectory, 0), createProfile(t.TempDir(), 1)
	card, err := operator.ExportContact()
	require.NoError(t, err)
	_, err = user.ImportContacts(bytes.NewReader(card))
	require.NoError(t, err)

	startBot := func() (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- runBot(ctx, botDirectory, relays.NetworkFile()) }()
		stop = sync.OnceFunc(func() {
			cancel()
			require.NoError(t, <-done)
		})
		t.Cleanup(stop)
		return stop
	}
	var expected []string
	expectEcho := func(text string) {
		_, err := user.Send(t.Context(), operator.Fingerprint(), text)
		require.NoError(t, err)
		var answers []string
		relays.WaitUntil("the bot has answered "+text, func() bool {
			require.NoError(t, user.Sync(t.Context()))
			messages, err := user.ListMessages(client.MessageQuery{IncomingOnly: true})
			require.NoError(t, err)
			answers = nil
			for _, message := range messages {
				answers = append(answers, message.Text)
			}
			return slices.Contains(answers, text)
		})
		if expected = append(expected, text); !slices.Equal(answers, expected) {
			t.Fatalf("answers = %q, expected %q", answers, expected)
		}
	}

	stopBot := startBot()
	expectEcho("before the move")
	_, err = operator.Move(t.Context(), relays.Domain(2), client.MoveOptions{})
	require.NoError(t, err)
	expectEcho("to the old address")
	relays.Stop(0)
	expectEcho("after the old relay has gone")
	stopBot()
	// Another program uses the profile meanwhile.
	_, err = operator.Send(t.Context(), user.Fingerprint(), "announcement")
	require.NoError(t, err)
	expected = append(expected, "announcement")
	startBot()
	expectEcho("after a restart")
}
