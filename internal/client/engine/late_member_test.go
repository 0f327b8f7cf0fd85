package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestQueuedGroupMessageGoesToAMemberWhoseAdditionWasUnread(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave, offline := createTestDevice(t, alice.relays, 0), bob.openOfflineChat()
	queueText := func(text string) types.Message {
		message, err := offline.SendDraft(t.Context(), types.Draft{Group: group.ID, Text: text})
		require.NoError(t, err)
		return message
	}
	queueText("before the addition")
	alice.relays.Clock().Jump(time.Minute)
	alice.importDevice(dave)
	alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(time.Minute)
	message := queueText("queued")
	require.NoError(t, offline.ReactToMessage(t.Context(), message.ID, "👍"))
	syncInTurn(bob, alice, dave)
	require.Subset(t, alice.listInbox(), []string{"before the addition", "queued"})
	require.Contains(t, dave.listInbox(), "queued")
	require.NotContains(t, dave.listInbox(), "before the addition")

	require.NoError(t, offline.EditMessage(t.Context(), message.ID, "edited"))
	syncInTurn(bob, dave)
	require.Contains(t, dave.listInbox(), "edited")
}

func TestQueuedGroupMessageGoesToNoBlockedNewMember(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 0)
	alice.importDevice(dave)
	bob.importDevice(dave)
	require.NoError(t, bob.Block(dave.Fingerprint()))
	alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	alice.relays.WaitUntilSettled()
	alice.relays.Clock().Jump(time.Minute)
	_, err := bob.openOfflineChat().SendDraft(t.Context(), types.Draft{Group: group.ID, Text: "queued"})
	require.NoError(t, err)
	syncInTurn(bob, alice, dave)
	require.Contains(t, alice.listInbox(), "queued")
	require.NotContains(t, dave.listInbox(), "queued")
}

func TestQueuedGroupMessageGoesToNoLaterMember(t *testing.T) {
	for name, test := range map[string]struct{ writingOffset, syncOffset, additionDelay time.Duration }{
		"immediate addition":   {},
		"fast clock":           {writingOffset: time.Hour, syncOffset: time.Hour, additionDelay: time.Minute},
		"corrected fast clock": {writingOffset: 5 * time.Minute, additionDelay: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, _ := startGroup(t)
			dave := createTestDevice(t, alice.relays, 0)
			alice.importDevice(dave)
			_, err := bob.openWithClockOffset(test.writingOffset).QueueDraft(t.Context(), types.Draft{Group: group.ID, Text: "queued"})
			require.NoError(t, err)
			alice.relays.Clock().Jump(test.additionDelay)
			alice.requireGroup(alice.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
			alice.relays.WaitUntilSettled()
			alice.relays.Clock().Jump(10 * time.Minute)
			online := bob.openWithClockOffset(test.syncOffset)
			online.Clock.Jump(test.additionDelay + 10*time.Minute)
			syncInTurn(online, alice, dave)
			require.Contains(t, alice.listInbox(), "queued")
			require.NotContains(t, dave.listInbox(), "queued")
		})
	}
}
