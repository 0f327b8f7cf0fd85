package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueAdditionByABlockedMemberIsIgnored(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	requireNoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(alice)
	knownissue.ExpectFailure(t, slices.Contains(alice.requireGroup(alice.GetGroup(group.ID)).Members, dave.Fingerprint()), "the new member is not listed")
}

func TestKnownIssueReactionThatWasStoredAsTextStaysText(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone, now := laptop.linkSibling(), laptop.Clock.Now()
	for device, kind := range map[*testDevice]store.MessageKind{laptop: store.KindReaction, phone: store.KindShown} {
		requireNoError(t, device.Store.Update(t.Context(), func(tx *store.Tx) error {
			_, _, err := tx.InsertMessage(store.Message{Kind: kind, Contact: bob.Fingerprint(), MessageID: "1@localhost", State: store.MessageReceived, SentAt: now, StoredAt: now, Text: "a"})
			return err
		}))
	}
	runComparison(phone, laptop)
	knownissue.ExpectFailure(t, len(phone.listInbox()) == 0, "inbox = %q, expected no reaction", phone.listInbox())
}
