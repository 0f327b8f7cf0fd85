package engine

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
)

// sendWithoutKey sends a group message with a timer of 1 hour from a sibling of laptop that lacks erin's key.
func sendWithoutKey(t *testing.T) (laptop, erin *testDevice) {
	group, alice, bob, _ := startGroup(t)
	laptop, erin = bob.linkSibling(), createTestDevice(t, alice.relays, 2)
	requireNoError(t, bob.SetTimer(t.Context(), chat.Chat{Group: group.ID}, time.Hour))
	syncInTurn(laptop, bob)
	bob.addMemberWithoutKey(group.ID, erin)
	bob.sendDraft(chat.Draft{Group: group.ID, Text: "2"})
	alice.relays.WaitUntilSettled()
	return laptop, erin
}

// deliverAfterImport gives d the key of member, and reports whether member then gets the text "2".
func (d *testDevice) deliverAfterImport(member *testDevice) bool {
	d.importDevice(member)
	syncInTurn(d, d)
	d.relays.WaitUntilSettled()
	syncInTurn(member)
	return slices.Contains(member.listInbox(), "2")
}

func TestFastSiblingSendsAnUnsentMessage(t *testing.T) {
	laptop, erin := sendWithoutKey(t)
	laptop = laptop.openWithClockOffset(61 * time.Minute)
	syncInTurn(laptop)
	if !laptop.deliverAfterImport(erin) {
		t.Error("the sibling has not sent the message")
	}
}

func TestLateSiblingSendsNoExpiredMessage(t *testing.T) {
	laptop, erin := sendWithoutKey(t)
	laptop.relays.Clock().Jump(55 * time.Minute)
	syncInTurn(laptop)
	laptop.relays.Clock().Jump(55 * time.Minute)
	if laptop.deliverAfterImport(erin) {
		t.Error("the sibling has sent the message 50 minutes after its expiry")
	}
}

func TestLateSiblingRepeatsNoExpiredMessage(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	laptop := alice.linkSibling()
	requireNoError(t, alice.SetTimer(t.Context(), chat.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(laptop, alice, bob)
	alice.sendText(bob, "2", chat.MessageStateSubmitted)
	relays.WaitUntilSettled()
	relays.Stop(1)
	relays.Clock().Jump(3 * time.Hour)
	bob.moveTo(2)
	laptop.importDevice(bob)
	for range 4 {
		syncDevices(laptop, laptop)
		relays.Clock().Jump(11 * time.Minute)
	}
	laptop.sendText(bob, "3", chat.MessageStateSubmitted)
	bob.syncUntilStored("3")
	if slices.Contains(bob.listInbox(), "2") {
		t.Error("the sibling has repeated the message hours after its expiry")
	}
}
