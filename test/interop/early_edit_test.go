package interop

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
)

func TestEditThatOvertakesItsFileReachesDeltaChat(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	relays := p.alice.relays
	p.alice.sendText(p.bobKey, "hello")
	p.bob.waitForTexts(p.chatID, "hello")
	// Both mails wait in the queue, where the small one is faster.
	relays.Stop(1)
	sent, err := p.alice.SendDraft(t.Context(), client.Draft{Contact: p.bobKey, Text: "original", File: &client.File{Name: "a.bin", Data: make([]byte, 8<<20)}})
	require.NoError(t, err)
	require.NoError(t, p.alice.EditMessage(t.Context(), sent.ID, "edited"))
	relays.Stop(0)
	relays.Restart(1)
	relays.Restart(0)
	relays.WaitUntilSettled()
	p.bob.callMethod(nil, "stop_io")
	p.bob.callMethod(nil, "start_io")
	relays.WaitUntil("Delta Chat shows the edit", func() bool {
		require.NoError(t, p.alice.Sync(t.Context()))
		messages := p.bob.listMessages(p.chatID)
		return len(messages) == 2 && (messages[0].Text == "edited" || messages[1].Text == "edited")
	})
}
