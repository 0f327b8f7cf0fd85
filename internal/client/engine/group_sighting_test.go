package engine

import (
	"testing"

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
