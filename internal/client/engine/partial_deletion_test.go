package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

// runComparison syncs both devices until a comparison, and the mail that it causes, has ended.
func runComparison(first, second *testDevice) {
	require.NoError(first.t, first.Store.Update(first.t.Context(), first.Siblings.RequestComparison))
	for range 4 {
		syncInTurn(first, second)
	}
}

func TestContactDeletionCoversMessagesThatTheDeviceLacked(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for syncCount := range 5 {
		t.Run(fmt.Sprint("after ", syncCount, " steps of the comparison"), func(t *testing.T) {
			_, laptop, bob := startChat(t, 2)
			laptop.sendText(bob, "1", types.MessageStateSubmitted)
			backup := laptop.writeBackup()
			laptop.sendText(bob, "2", types.MessageStateSubmitted)
			syncInTurn(bob)
			bob.sendText(laptop, "3", types.MessageStateSubmitted)
			syncInTurn(laptop)
			phone := laptop.restoreFrom(backup, true)
			syncInTurn([]*testDevice{phone, laptop, phone, laptop}[:syncCount]...)
			require.NoError(t, phone.DeleteContact(bob.Fingerprint()))
			runComparison(phone, laptop)
			for _, device := range []*testDevice{phone, laptop} {
				device.expectTexts()
				device.expectContactCount(0)
			}
		})
	}
}

func TestContactDeletionKeepsALaterMessageThatArrivesAsHistory(t *testing.T) {
	t.Parallel()
	for name, offsets := range map[string][2]time.Duration{"equal clocks": {}, "fast deleting device": {time.Hour, 0}, "slow sibling": {0, -5 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			relays, laptop, bob := startChat(t, 2)
			phone := laptop.linkSibling()
			require.NoError(t, phone.openWithClockOffset(offsets[0]).DeleteContact(bob.Fingerprint()))
			syncInTurn(phone, laptop, phone)
			relays.Clock().Jump(time.Minute)
			// This is the state after a relay has lost the mail that only the laptop had fetched.
			now := relays.Clock().Now().Add(offsets[1])
			require.NoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
				return laptop.InsertMessage(tx, &store.Message{Contact: bob.Fingerprint(), MessageID: "1@localhost", State: types.MessageStateReceived, SentAt: now, StoredAt: now, Text: "1"}, nil)
			}))
			runComparison(phone, laptop.openWithClockOffset(time.Minute+offsets[1]))
			phone.expectTexts("1")
			laptop.expectTexts("1")
		})
	}
}

func TestOnlyALaterGroupMessageUndoesAContactDeletion(t *testing.T) {
	t.Parallel()
	for _, hasLaterMessage := range []bool{false, true} {
		t.Run(fmt.Sprint(hasLaterMessage), func(t *testing.T) {
			group, alice, laptop, _ := startGroup(t)
			phone := laptop.linkSibling()
			alice.sendDraft(types.Draft{Group: group.ID, Text: "2"})
			syncInTurn(laptop)
			require.NoError(t, laptop.DeleteContact(alice.Fingerprint()))
			syncInTurn(laptop)
			if alice.relays.Clock().Jump(time.Minute); hasLaterMessage {
				alice.sendDraft(types.Draft{Group: group.ID, Text: "3"})
			}
			syncInTurn(phone)
			if contact, err := phone.GetContact(alice.Fingerprint()); err != nil || contact.LastSeen.IsZero() == hasLaterMessage {
				t.Errorf("LastSeen = %v, %v; expected a time only after a later message", contact.LastSeen, err)
			}
		})
	}
}
