package engine

import (
	"testing"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/store"
)

func TestSiblingSendsToAMemberWhoseKeyTheSenderLacked(t *testing.T) {
	for name, hasKeyFirst := range map[string]bool{"key arrives later": false, "sibling has the key": true} {
		t.Run(name, func(t *testing.T) {
			group, alice, bob, _ := startGroup(t)
			laptop, erin := bob.linkSibling(), createTestDevice(t, alice.relays, 2)
			syncInTurn(laptop, bob)
			requireNoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error {
				state, err := chat.RequireGroup(tx, group.ID)
				requireNoError(t, err)
				state.SetMember(erin.Fingerprint(), false, bob.Clock.Now())
				state.FindMember(erin.Fingerprint()).Address = erin.getFirstLogin().Address
				return tx.PutGroup(state)
			}))
			bob.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
			if !hasKeyFirst {
				syncInTurn(laptop)
			}
			laptop.importDevice(erin)
			syncInTurn(laptop, laptop)
			erin.syncAndExpectInbox("2")
		})
	}
}
