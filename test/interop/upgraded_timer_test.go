package interop

import (
	"errors"
	"slices"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueFirstReplyAfterAnUpgradeTurnsOffDeltaChatsTimer(t *testing.T) {
	t.Parallel()
	p := startChatPair(t)
	p.bob.callMethod(nil, "set_chat_ephemeral_timer", p.chatID, 3600)
	p.alice.waitForMessages("the notice arrives", func(messages []client.Message) bool { return len(messages) == 1 })
	// Delta Chat ignores the missing timer of a reply to a message that does not disappear, such as the notice.
	p.bob.sendText(p.chatID, "disappearing")
	p.alice.waitForMessages("the message arrives", func(messages []client.Message) bool { return len(messages) == 2 })
	// A profile of 7266670 has the messages, but no timer.
	profile, err := store.Open(p.alice.directory)
	requireNoError(t, err)
	err = profile.Update(t.Context(), func(tx *store.Tx) error { return tx.PutTimer(p.bobKey.String(), store.Timer{}) })
	requireNoError(t, errors.Join(err, profile.Close()))
	p.alice.sendText(p.bobKey, "reply")
	p.alice.relays.WaitUntil("Delta Chat shows the reply", func() bool {
		return slices.ContainsFunc(p.bob.listMessages(p.chatID), func(message deltaChatMessage) bool { return message.Text == "reply" })
	})
	seconds := p.getBobsTimer()
	knownissue.ExpectFailure(t, seconds == 3600, "Delta Chat's timer is %d s, expected 3600", seconds)
}
