package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueSendLeavesEarlierChatAtADeadAddress(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	bob.importDevice(alice)
	relays.Stop(1)
	alice.sendText(bob, "1", chat.MessageStateSubmitted)
	_, err := bob.Move(t.Context(), relays.Domain(2), move.Options{Now: true})
	requireNoError(t, err)
	relays.WaitUntil("the update has arrived", func() bool {
		syncDevices(bob)
		status, err := bob.GetStatus(t.Context())
		requireNoError(t, err)
		return status.State == records.ChangeStateServed
	})
	alice.refreshedAt.Store(nil)
	alice.sendText(bob, "2", chat.MessageStateSubmitted)
	relays.WaitUntil("the second message has arrived", func() bool {
		syncDevices(bob)
		return slices.Contains(bob.listInbox(), "2")
	})
	knownissue.ExpectFailure(t, slices.Contains(bob.listInbox(), "1"), "inbox = %q, expected the first message too", bob.listInbox())
	relays.WaitUntil("a sync has sent the first message again", func() bool {
		syncDevices(alice, bob)
		return slices.Contains(bob.listInbox(), "1")
	})
}
