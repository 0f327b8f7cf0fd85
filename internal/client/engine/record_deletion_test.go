package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/testutil"
)

func TestDeletionInTheAccountRecordEndsOnlyWithAMessage(t *testing.T) {
	testutil.SkipIfShort(t)
	relays, alice, bob := startChat(t, 2)
	relays.Clock().Jump(time.Minute)
	require.NoError(t, alice.Records.UpdateAccount(t.Context(), func(_ *store.Tx, stored *announce.Account, now time.Time) error {
		stored.State.Merge(&account.State{Deletions: []account.Block{{Contact: bob.Fingerprint(), Revision: now.UnixMilli(), IsBlocked: true}}})
		return nil
	}))
	relays.Clock().Jump(time.Minute)
	requireDeletion := func(description string, device *testDevice, expected bool) {
		require.NoError(t, device.Store.View(t.Context(), func(tx *store.Tx) error {
			return device.Records.ScanContactsWithExclusions(tx, func(contact store.Contact) error {
				if contact.IsDeleted() != expected {
					t.Errorf("%s: IsDeleted is %t, expected %t", description, contact.IsDeleted(), expected)
				}
				return nil
			})
		}))
	}
	requireDeletion("at first", alice, true)
	backup := alice.writeBackup()
	requireDeletion("on a new device beside an older one", alice.restoreFrom(backup, true), true)
	requireDeletion("on a linked device", alice.linkSibling(), true)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	requireDeletion("after a message", alice, false)
	restored := alice.restoreFrom(backup, false)
	requireDeletion("on a new device without an older one", restored, true)
}
