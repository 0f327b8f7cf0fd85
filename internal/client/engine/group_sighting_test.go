package engine

import (
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
)

func TestGroupMessageFromHistoryMakesItsRecipientsSeen(t *testing.T) {
	group, _, bob, carol := startGroup(t)
	laptop := bob.linkSibling()
	syncInTurn(laptop, bob)
	backup := bob.writeBackup()
	bob.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	syncInTurn(laptop, bob, laptop, bob)
	phone := bob.restoreFrom(backup, false)
	for range 4 {
		syncInTurn(phone, laptop)
	}
	phone.expectTexts("1", "2")
	if contact, err := phone.GetContact(carol.Fingerprint()); err != nil || contact.LastSeen.IsZero() {
		t.Errorf("the recipient has LastSeen %v, error %v; expected a sighting", contact.LastSeen, err)
	}
}

func TestGroupMessageRenewsTheSightingOfItsRecipients(t *testing.T) {
	group, alice, bob, _ := startGroup(t)
	alice = alice.openWithClockOffset(540 * 24 * time.Hour)
	writtenAfter := alice.Clock.Now().Add(-time.Second)
	alice.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	if contact, err := alice.GetContact(bob.Fingerprint()); err != nil || contact.LastSeen.Before(writtenAfter) {
		t.Errorf("the recipient has LastSeen %v, error %v; expected at least %v", contact.LastSeen, err, writtenAfter)
	}
}
