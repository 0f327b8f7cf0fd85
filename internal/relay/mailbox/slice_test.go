package mailbox_test

import (
	"errors"
	"fmt"
	"math"
	"net/mail"
	"reflect"
	"slices"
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
	requireElements(t, []error{f.Mailboxes.CollectPacks(t.Context())}, nil)
	requireElements(t, []int{countRowsContaining(f, "shared payload")}, 0)
}

func TestOnlyAnUnusedLocalAddressDefersASlice(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, bob) })
	requireElements(t, f.Deliver(newSlices(alice, bob, "nobody@relay.test", "alice@other.test", "postmaster@relay.test", "a+b@relay.test")),
		envelope.Delivered, envelope.Refused, envelope.Deferred, envelope.Refused, envelope.Refused, envelope.Refused)
}

func TestKeyPacketsBeyondTheLimitOfOneMailboxAreRefused(t *testing.T) {
	const limit = 200
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	message := newSlices(append(slices.Repeat([]address.Address{alice}, limit+2), bob)...)
	expected := append(slices.Repeat([]envelope.Status{envelope.Delivered}, limit), envelope.Refused, envelope.Refused, envelope.Delivered)
	requireElements(t, f.Deliver(message), expected...)
	requireElements(t, []int{len(f.ReadMessages(alice)), len(f.ReadMessages(bob))}, limit, 1)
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

func TestSlicesOfALargeChunkKeepTheirKeyPackets(t *testing.T) {
	var owners []address.Address
	for index := range 200 {
		owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
	}
	f := mailboxtest.New(t, mailbox.Limits{}, owners[1:]...)
	message := newSlices(owners...)
	for index := range owners {
		message.KeyPackets[index] = fmt.Appendf(nil, "%089d", index)
	}
	// The second delivery is a later forward of the same slices.
	repeated := message
	repeated.IsForwarded, repeated.DeduplicationKey = true, []byte("key")
	f.Deliver(message)
	f.Deliver(repeated.SelectRecipients(1, 100, 199))
	f.View(func(reader store.Reader) error {
		for index, owner := range owners[1:] {
			stored, _, _ := f.Mailboxes.GetMessage(reader, owner, 1)
			read, err := f.Mailboxes.ReadEnvelope(reader, stored)
			if err != nil || !reflect.DeepEqual(read, message.SelectRecipients(index+1)) || f.GetStatus(owner).MessageCount != 1 {
				t.Fatalf("%s has %+v with error %v and status %+v, expected one slice", owner, read, err, f.GetStatus(owner))
			}
		}
		return nil
	})
}

func TestFullJournalMakesDeliveriesWriteRuns(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Mailboxes = mailbox.New(mailbox.Dependencies{Store: f.Store, Accounts: f.Accounts, Clock: f.Clock, MemoryBytes: 1600})
	for range 100 {
		f.Deliver(newSlices(alice))
	}
	if byteCount := f.Mailboxes.MeasureJournal(); byteCount > 1200 {
		t.Errorf("the journal has %d bytes, expected about 1000", byteCount)
	}
	f.SimulatePowerLoss()
	requireElements(t, []int{len(f.ReadMessages(alice)), int(f.GetStatus(alice).NextUID)}, 100, 101)
}

func TestRetryReachesNoneOfManyRecipientsTwice(t *testing.T) {
	var owners []address.Address
	for index := range 50 {
		owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
	}
	f := mailboxtest.New(t, mailbox.Limits{}, owners...)
	for _, count := range []int{10, 30, 50} {
		message := newChat("text", append(owners[:count:count], owners[count-1])...)
		message.DeduplicationKey = []byte("key")
		f.Deliver(message)
	}
	for _, owner := range owners {
		requireElements(t, f.ReadMessages(owner), "text")
	}
}

func TestBatchOfSeveralPacksSurvivesPartialDeletion(t *testing.T) {
	const recipientCount, keyPacketBytes = 600, 2000
	var owners []address.Address
	for index := range recipientCount {
		owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
	}
	f := mailboxtest.New(t, mailbox.Limits{}, owners...)
	f.Update(mailbox.BeginIncarnation)
	f.SimulatePowerLoss()
	message := newSlices(owners...)
	for index := range owners {
		message.KeyPackets[index] = fmt.Appendf(nil, "%0*d", keyPacketBytes, index)
	}
	f.Deliver(message)
	for _, deletedStep := range []int{3, 2} {
		f.Update(func(tx *store.Tx) (err error) {
			for index := 0; index < recipientCount; index += deletedStep {
				err = errors.Join(err, f.Mailboxes.DeleteThrough(tx, owners[index], math.MaxUint32))
			}
			return err
		})
		requireElements(t, []error{f.Mailboxes.CollectPacks(t.Context())}, nil)
	}
	var keptIndexes []int
	f.View(func(reader store.Reader) (err error) {
		for index, owner := range owners {
			err = errors.Join(err, f.Mailboxes.Scan(reader, owner, 0, func(stored mailbox.Message) (bool, error) {
				read, err := f.Mailboxes.ReadEnvelope(reader, stored)
				if keptIndexes = append(keptIndexes, index); !reflect.DeepEqual(read, message.SelectRecipients(index)) {
					t.Fatalf("%s has another slice, with error %v", owner, err)
				}
				return true, err
			}))
		}
		return err
	})
	requireElements(t, []int{len(keptIndexes)}, recipientCount/3)
}

// The backlogs of many drains bring one payload, each with a single key packet.
func TestPayloadOfRepeatedForwardsIsStoredAtMostTwice(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	for index := range 20 {
		forward := newSlices(alice)
		forward.IsForwarded, forward.KeyPackets[0] = true, fmt.Append(nil, "key packet ", index)
		f.Deliver(forward)
	}
	requireElements(t, []int{countRowsContaining(f, "shared payload"), len(f.ReadMessages(alice))}, 2, 20)
}
