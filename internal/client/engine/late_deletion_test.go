package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

func TestContactsDeletionOfAMessageUndoesNoLaterContactDeletion(t *testing.T) {
	relays, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	phone := laptop.linkSibling()
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	syncInTurn(laptop, phone)
	relays.Clock().Jump(2 * time.Minute)
	bob.deleteFirstMessage()
	syncInTurn(laptop)
	require.NoError(t, laptop.DeleteContact(bob.Fingerprint()))
	syncInTurn(laptop, phone)
	phone.expectContactCount(0)
}

func TestOwnGroupMessageUndoesOnlyAnEarlierContactDeletion(t *testing.T) {
	group, _, laptop, carol := startGroup(t)
	phone := laptop.linkSibling()
	laptop.sendDraft(types.Draft{Group: group.ID, Text: "1"})
	require.NoError(t, laptop.DeleteContact(carol.Fingerprint()))
	syncInTurn(laptop, phone)
	phone.expectContactCount(1)
	laptop.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	syncInTurn(phone)
	phone.expectContactCount(2)
}

func TestGroupMessageUndoesADeletionWithAFastClock(t *testing.T) {
	group, _, laptop, carol := startGroup(t)
	phone := laptop.linkSibling().openWithClockOffset(5 * time.Minute)
	require.NoError(t, phone.DeleteContact(carol.Fingerprint()))
	syncInTurn(phone, laptop)
	laptop.expectContactCount(1)
	laptop.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	syncInTurn(phone)
	phone.expectContactCount(2)
}

func TestContactDeletionOutlastsAGroupMessageFromAFastClock(t *testing.T) {
	group, phone, bob, _ := startGroup(t)
	laptop := phone.linkSibling()
	syncInTurn(laptop, phone)
	phone = phone.openWithClockOffset(48 * time.Hour)
	laptop = laptop.openWithClockOffset(49 * time.Hour)
	laptop.sendDraft(types.Draft{Group: group.ID, Text: "2"})
	syncInTurn(phone)
	phone.expectTexts("1", "2")
	require.NoError(t, phone.DeleteContact(bob.Fingerprint()))
	syncInTurn(phone, laptop, phone, laptop)
	contact, err := profile.Read(laptop.Profile, func(tx *store.Tx) (store.Contact, error) { return contacts.RequireContact(tx, bob.Fingerprint()) })
	if err != nil || contact.DeletedAt.IsZero() {
		t.Fatalf("the sibling has not received the deletion, error %v", err)
	}
	if !contact.IsDeleted() {
		t.Error("the sibling keeps the deleted contact")
	}
}
