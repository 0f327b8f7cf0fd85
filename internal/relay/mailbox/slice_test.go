package mailbox_test

import (
	"fmt"
	"net/mail"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func newSlices(recipients ...address.Address) envelope.Envelope {
	message := newUpdate("shared payload", "other.test")
	message.Recipients = recipients
	for index := range recipients {
		message.KeyPackets = append(message.KeyPackets, fmt.Append(nil, "key packet ", index))
	}
	return message
}

func TestEachSliceHasOneKeyPacketAndItsOwnStableMessageID(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	message := newSlices(alice, alice, bob)
	requireElements(t, f.Deliver(message), envelope.Delivered, envelope.Delivered, envelope.Delivered)
	requireElements(t, []int{countRowsContaining(f, "shared payload")}, 1)
	fetched := append(f.ReadMessages(alice), f.ReadMessages(bob)...)
	messageIDs := map[string]bool{}
	for index, raw := range fetched {
		parsed, err := mail.ReadMessage(strings.NewReader(raw))
		requireElements(t, []error{err}, nil)
		messageID := strings.Trim(parsed.Header.Get("Message-ID"), "<>")
		date, _ := time.Parse(time.RFC1123Z, parsed.Header.Get("Date")) // the comparison below checks it
		requireElements(t, []string{raw}, string(keyupdate.Assemble(message.From, messageID, date, message.KeyPackets[index:index+1], message.Data)))
		messageIDs[messageID] = true
	}
	requireElements(t, []int{len(messageIDs)}, 3)
	f.SimulatePowerLoss()
	requireElements(t, f.ReadMessages(bob), fetched[2])
	f.Acknowledge(alice, "phone", 2)
	f.Acknowledge(bob, "phone", 1)
	requireElements(t, []int{countRowsContaining(f, "shared payload")}, 0)
}

func TestOnlyAnUnusedLocalAddressDefersASlice(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, bob) })
	requireElements(t, f.Deliver(newSlices(alice, bob, "nobody@relay.test", "alice@other.test", "postmaster@relay.test", "a+b@relay.test")),
		envelope.Delivered, envelope.Refused, envelope.Deferred, envelope.Refused, envelope.Refused, envelope.Refused)
}

func TestJournaledSlicesSurviveLossOfCachedState(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	for deliveredCount := 1; deliveredCount <= 70; deliveredCount++ {
		f.Deliver(newSlices(alice))
		if deliveredCount%11 == 0 {
			f.SimulatePowerLoss()
		}
		status := f.GetStatus(alice)
		requireElements(t, []int{status.MessageCount, int(status.NextUID) - 1}, deliveredCount, deliveredCount)
	}
	f.Deliver(newSlices(alice, bob, bob))
	f.View(func(reader store.Reader) error {
		totals, err := f.Mailboxes.Verify(reader)
		requireElements(t, []mailbox.Totals{totals}, mailbox.Totals{Accounts: 2, Messages: 73})
		return err
	})
}

func TestDrainingMailboxDeletesNothing(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDraining(tx, alice, true) })
	f.Deliver(newChat("text", alice))
	advanceDays(t, f, 70, alice)
	f.Acknowledge(alice, "phone", 1)
	requireElements(t, f.ReadMessages(alice), "text")
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDraining(tx, alice, false) })
	requireElements(t, f.ReadMessages(alice))
}
