package engine

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/client/chat"
)

func TestRestoredDeviceKeepsTheMailOfAContactWhoWasUnblockedSince(t *testing.T) {
	_, laptop, bob := startChat(t, 3)
	laptop.moveTo(2)
	bob.importDevice(laptop)
	requireNoError(t, laptop.Block(bob.Fingerprint()))
	backup := laptop.writeBackup()
	requireNoError(t, errors.Join(laptop.Unblock(bob.Fingerprint()), laptop.PublishContactChanges(t.Context())))
	bob.sendText(laptop, "1", chat.MessageStateSubmitted)
	laptop.restoreFrom(backup, false).syncAndExpectInbox("1")
}

func TestHistoryBringsTheTimerOfADeletedContact(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	backup, target := laptop.writeBackup(), chat.Chat{Contact: bob.Fingerprint()}
	requireNoError(t, errors.Join(laptop.SetTimer(t.Context(), target, time.Hour), laptop.DeleteContact(target.Contact)))
	phone := laptop.restoreFrom(backup, true)
	runComparison(phone, laptop)
	expectChatTimer(t, phone.Client, target, time.Hour)
}
