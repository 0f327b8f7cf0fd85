package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
)

func TestBlockInTheAccountRecordDoesNotApplyToWaitingMail(t *testing.T) {
	t.Parallel()
	for name, wasBlocked := range map[string]bool{"block": false, "unblock": true} {
		t.Run(name, func(t *testing.T) {
			_, alice, bob := startChat(t, 2)
			bob.importDevice(alice)
			if wasBlocked {
				require.NoError(t, alice.Block(bob.Fingerprint()))
			}
			bob.sendText(alice, "1", types.MessageStateSubmitted)
			require.NoError(t, alice.Records.UpdateAccount(t.Context(), func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
				stored.State.PutBlocks([]account.Block{{Contact: bob.Fingerprint(), Revision: 1 << 62, IsBlocked: !wasBlocked}})
				return nil
			}))
			syncInTurn(alice)
			if inbox := alice.listInbox(); (len(inbox) == 0) != wasBlocked {
				t.Errorf("wasBlocked = %t: inbox is %q", wasBlocked, inbox)
			}
		})
	}
}

// No sibling's mail follows if the profile is restored, or that mail is lost with its relay.
func TestBlockInTheAccountRecordReachesTheAddressBook(t *testing.T) {
	t.Parallel()
	for name, isRunning := range map[string]bool{"sync": false, "run": true} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 2)
			if bob.importDevice(alice); isRunning {
				alice.startRun()
				bob.sendText(alice, "1", types.MessageStateSubmitted)
				alice.waitForInbox("1")
			}
			require.NoError(t, alice.Records.UpdateAccount(t.Context(), func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
				tx.NotifyWatcher()
				stored.State.PutBlocks([]account.Block{{Contact: bob.Fingerprint(), Revision: 1 << 62, IsBlocked: true}})
				return nil
			}))
			if !isRunning {
				syncInTurn(alice)
			}
			relays.WaitUntil("the contact is blocked", func() bool {
				contact, err := alice.GetContact(bob.Fingerprint())
				return err == nil && contact.Blocked
			})
		})
	}
}
