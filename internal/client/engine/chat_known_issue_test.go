package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/knownissue"
)

func TestKnownIssueRestoreSendsACancelledMessage(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	_, err := laptop.QueueDraft(t.Context(), chat.Draft{Contact: bob.Fingerprint(), Text: "1"})
	backup := laptop.writeBackup()
	requireNoError(t, errors.Join(err, laptop.DeleteContact(bob.Fingerprint())))
	syncInTurn(laptop, phone, laptop)
	syncInTurn(laptop.restoreFrom(backup, false), bob)
	knownissue.ExpectFailure(t, len(bob.listInbox()) == 0, "the recipient has %q, expected nothing", bob.listInbox())
}

func TestKnownIssueLateGroupMessageUndoesAContactDeletion(t *testing.T) {
	group, alice, laptop, _ := startGroup(t)
	phone := laptop.linkSibling()
	alice.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	syncInTurn(laptop)
	requireNoError(t, laptop.DeleteContact(alice.Fingerprint()))
	alice.relays.Clock().Jump(time.Minute)
	syncInTurn(laptop, phone)
	contact, err := phone.GetContact(alice.Fingerprint())
	requireNoError(t, err)
	knownissue.ExpectFailure(t, contact.LastSeen.IsZero(), "the sibling counts the deleted contact as seen")
}

func TestKnownIssueAdditionByABlockedMemberIsIgnored(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	dave := createTestDevice(t, alice.relays, 1)
	bob.importDevice(dave)
	requireNoError(t, alice.Block(bob.Fingerprint()))
	bob.requireGroup(bob.AddGroupMember(t.Context(), group.ID, dave.Fingerprint()))
	syncInTurn(alice)
	knownissue.ExpectFailure(t, slices.Contains(alice.requireGroup(alice.GetGroup(group.ID)).Members, dave.Fingerprint()), "the new member is not listed")
}

func TestKnownIssueHistoryShowsAFailedMessageAsSubmitted(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	now, from := laptop.Clock.Now(), laptop.getFirstLogin().Address
	requireNoError(t, laptop.Store.Update(t.Context(), func(tx *store.Tx) error {
		row := store.Message{Contact: bob.Fingerprint(), Outgoing: true, From: from, MessageID: "1@localhost", State: store.MessageFailed, SentAt: now, StoredAt: now, Text: "1"}
		return laptop.InsertMessage(tx, &row, nil)
	}))
	runComparison(phone, laptop)
	messages, err := phone.ListMessages(chat.MessageQuery{})
	if err != nil || len(messages) != 1 {
		t.Fatalf("ListMessages = %v, %v; expected 1 message", messages, err)
	}
	knownissue.ExpectFailure(t, messages[0].State == chat.MessageStateFailed, "state = %s, expected failed", messages[0].State)
}

func TestKnownIssueLocalDeletionReachesARestoredDevice(t *testing.T) {
	_, bob, laptop := startChat(t, 2)
	tablet := laptop.linkSibling()
	backup := laptop.writeBackup()
	bob.sendText(laptop, "1", chat.MessageStateSubmitted)
	syncInTurn(laptop, tablet, laptop)
	messages, err := laptop.ListMessages(chat.MessageQuery{})
	requireNoError(t, err)
	_, err = laptop.DeleteMessage(t.Context(), messages[0].ID)
	requireNoError(t, err)
	phone := laptop.restoreFrom(backup, true)
	runComparison(phone, laptop)
	runComparison(phone, tablet)
	knownissue.ExpectFailure(t, len(phone.listInbox()) == 1, "the restored device lacks a message that the tablet has")
}
