package engine

import (
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
)

func TestContactsDeletionOfAMessageUndoesNoLaterContactDeletion(t *testing.T) {
	relays, bob, laptop := startChat(t, 2)
	laptop.importDevice(bob)
	phone := laptop.linkSibling()
	bob.sendText(laptop, "1", chat.MessageStateSubmitted)
	syncInTurn(laptop, phone)
	relays.Clock().Jump(2 * time.Minute)
	bob.deleteFirstMessage()
	syncInTurn(laptop)
	requireNoError(t, laptop.DeleteContact(bob.Fingerprint()))
	syncInTurn(laptop, phone)
	phone.expectContactCount(0)
}

func TestOwnGroupMessageUndoesOnlyAnEarlierContactDeletion(t *testing.T) {
	group, _, laptop, carol := startGroup(t)
	phone := laptop.linkSibling()
	laptop.sendDraft(chat.Draft{Group: group.ID, Text: "1"})
	requireNoError(t, laptop.DeleteContact(carol.Fingerprint()))
	syncInTurn(laptop, phone)
	phone.expectContactCount(1)
	laptop.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	syncInTurn(phone)
	phone.expectContactCount(2)
}

func TestGroupMessageUndoesADeletionWithAFastClock(t *testing.T) {
	group, _, laptop, carol := startGroup(t)
	phone := laptop.linkSibling().openWithClockOffset(5 * time.Minute)
	requireNoError(t, phone.DeleteContact(carol.Fingerprint()))
	syncInTurn(phone, laptop)
	laptop.expectContactCount(1)
	laptop.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	syncInTurn(phone)
	phone.expectContactCount(2)
}
