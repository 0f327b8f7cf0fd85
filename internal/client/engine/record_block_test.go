package engine

import (
	"testing"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/store"
)

func TestBlockInTheAccountRecordDoesNotApplyToWaitingMail(t *testing.T) {
	for name, wasBlocked := range map[string]bool{"block": false, "unblock": true} {
		t.Run(name, func(t *testing.T) {
			_, alice, bob := startChat(t, 2)
			bob.importDevice(alice)
			if wasBlocked {
				requireNoError(t, alice.Block(bob.Fingerprint()))
			}
			bob.sendText(alice, "1", chat.MessageStateSubmitted)
			requireNoError(t, alice.Records.UpdateAccount(t.Context(), func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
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
