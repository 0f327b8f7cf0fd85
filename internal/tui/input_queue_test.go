package tui

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
)

func TestMessageFollowsTheTimerThatWasEnteredBeforeIt(t *testing.T) {
	s := newTestTerminal(t, nil)
	s.typeKeys("/timer 1h\rpin\r/quit\r")
	require.NoError(t, s.wait())
	messages, err := s.alice.ListMessages(client.MessageQuery{Search: "pin"})
	require.NoError(t, err)
	require.Len(t, messages, 1)
	require.NotZero(t, messages[0].ExpiresAt)
}

func TestQuitSendsAnEnteredDeletion(t *testing.T) {
	s := newTestTerminal(t, nil)
	s.typeKeys("mistake\r")
	s.waitForMessage(s.bob)
	s.typeKeys("/delete 1\r/quit\r")
	require.NoError(t, s.wait())
	s.relays.WaitUntil("Bob has applied the deletion", func() bool {
		require.NoError(t, s.bob.Sync(t.Context()))
		messages, err := s.bob.ListMessages(client.MessageQuery{})
		return err == nil && len(messages) == 0
	})
}

func TestEscapeKeyConsumesNoLaterInput(t *testing.T) {
	input, keyboard := io.Pipe()
	hasReturned := make(chan struct{})
	go func() {
		_, _ = io.WriteString(keyboard, "\x1b")
		select {
		case <-hasReturned:
		case <-time.After(time.Minute):
		}
		_, _ = io.WriteString(keyboard, "OA\x1bOA")
	}()
	reader := newKeyReader(input)
	for index, expected := range []key{{}, {keyText, "O"}, {keyText, "A"}, {code: keyUp}} {
		pressed, err := reader.readKey()
		require.NoError(t, err)
		require.Equal(t, expected, pressed)
		if index == 0 {
			close(hasReturned)
		}
	}
}
