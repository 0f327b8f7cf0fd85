package engine

import (
	"slices"
	"testing"

	"example.org/vostok/internal/client/chat"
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

func TestKnownIssueRepeatedRollbackAddsADevice(t *testing.T) {
	_, alice, image := startChat(t, 2)
	var started *testDevice
	for range 4 {
		image, started = image.copyProfile()
		alice.sendText(started, "1", chat.MessageStateSubmitted)
		syncInTurn(started)
	}
	linked, err := started.ListDevices()
	requireNoError(t, err)
	knownissue.ExpectFailure(t, len(linked) == 1, "the account has %d devices, expected 1", len(linked))
}

func TestKnownIssueCursorThatAnEarlierReleaseResetLooksLikeACopy(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", chat.MessageStateSubmitted)
	syncInTurn(bob)
	owner := bob.getFirstLogin().Address
	requireNoError(t, bob.Store.Update(t.Context(), func(tx *store.Tx) error { return tx.ResetMailboxProgress(owner) }))
	syncInTurn(bob)
	bob.expectDeviceCount(1)
	knownissue.ExpectFailure(t, bob.GetDeviceID() == bob.DeviceID, "the device has a new ID, expected the earlier one")
}
