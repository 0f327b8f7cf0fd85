package mailbox_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

const (
	fetched = api.DeliveryFetched
	stored  = api.DeliveryStored
	absent  = api.DeliveryAbsent
	wait    = api.DeliveryWait
)

// newID returns the zero ID for 0, and an ID without a pattern for any other number.
func newID(number int) (id api.DeliveryID) {
	binary.BigEndian.PutUint64(id[:], uint64(number)*0x9e3779b97f4a7c15)
	return id
}

func newIDs(numbers ...int) (ids []api.DeliveryID) {
	for _, number := range numbers {
		ids = append(ids, newID(number))
	}
	return ids
}

// addIDs also gives message a deduplication key, which depends on its content alone.
func addIDs(message envelope.Envelope, numbers ...int) envelope.Envelope {
	message.DeliveryIDs, message.DeduplicationKey = newIDs(numbers...), message.Data[:min(len(message.Data), 32)]
	return message
}

func findStatuses(f *mailboxtest.Fixture, t *testing.T, owner address.Address, numbers ...int) (statuses []api.DeliveryStatus) {
	t.Helper()
	queries := []api.DeliveryQuery{{Address: owner, IDs: newIDs(numbers...)}}
	answers, err := f.Mailboxes.FindDeliveries(t.Context(), queries)
	requireElements(t, []error{err}, nil)
	coverMailbox(f, t, owner)
	filteredAnswers, err := f.Mailboxes.FindDeliveries(t.Context(), queries)
	requireElements(t, []error{err}, nil)
	requireElements(t, filteredAnswers[0], answers[0]...)
	for _, answer := range answers[0] {
		if isValid := f.Store.GetLineage().Contains(answer.Position); isValid != (answer.Status == stored) {
			t.Fatalf("answer %+v has a valid position: %v", answer, isValid)
		}
		statuses = append(statuses, answer.Status)
	}
	return statuses
}

func verifyMailboxes(f *mailboxtest.Fixture) {
	f.View(func(reader store.Reader) error {
		_, err := f.Mailboxes.Verify(reader)
		return err
	})
}

func runBackgroundWork(f *mailboxtest.Fixture, t *testing.T, duration time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	requireElements(t, []error{f.Mailboxes.Run(ctx)}, nil)
}

// testBothKinds runs test in virtual time, with a whole message and with a slice for alice.
func testBothKinds(t *testing.T, test func(*testing.T, envelope.Envelope)) {
	for name, message := range map[string]envelope.Envelope{"chat": newChat("text", alice), "slice": newSlices(alice)} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, message) }) })
	}
}

func TestDeliveryIsFetchedTheWeekAfterTheLastAcknowledgement(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{AccountIdleLimit: 2 * api.FetchedIndexWeeks * api.Week}, alice, bob)
		f.Acknowledge(alice, "laptop", 0)
		f.Deliver(addIDs(message, 1))
		f.Acknowledge(alice, "phone", 1)
		time.Sleep(api.Week)
		f.SimulatePowerLoss()
		requireElements(t, findStatuses(f, t, alice, 1, 2, 0), stored, absent, absent)
		requireElements(t, findStatuses(f, t, bob, 1), absent)
		f.Acknowledge(alice, "laptop", 1)
		f.SimulatePowerLoss()
		requireElements(t, f.ReadMessages(alice))
		requireElements(t, findStatuses(f, t, alice, 1), stored)
		time.Sleep(api.Week)
		requireElements(t, []error{f.Mailboxes.Sweep(t.Context(), f.Clock.Now().Add((api.FetchedIndexWeeks-1)*api.Week))}, nil)
		requireElements(t, findStatuses(f, t, alice, 1, 2), fetched, absent)
		requireElements(t, []error{f.Mailboxes.Sweep(t.Context(), f.Clock.Now().Add(api.FetchedIndexWeeks*api.Week))}, nil)
		requireElements(t, findStatuses(f, t, alice, 1), absent)
		verifyMailboxes(f)
	})
}

func TestIDsSurviveIndexingOfTheJournal(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	f.Deliver(addIDs(newSlices(alice, bob, alice, alice), 1, 2, 0, 3))
	requireElements(t, []error{f.Mailboxes.IndexJournal(t.Context())}, nil)
	f.SimulatePowerLoss()
	requireElements(t, findStatuses(f, t, alice, 1, 2, 3), stored, absent, stored)
	requireElements(t, []api.DeliveryID{getMessage(f, 1).DeliveryID, getMessage(f, 2).DeliveryID, getMessage(f, 3).DeliveryID}, newIDs(1, 0, 3)...)
}

func TestRemovalOfTheOnlyDeviceThatLacksMailMakesItFetched(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Acknowledge(alice, "laptop", 0)
		f.Deliver(addIDs(message, 1))
		f.Deliver(addIDs(newChat("later", alice), 2))
		f.Acknowledge(alice, "phone", 1)
		for _, device := range []string{"laptop", "phone"} {
			f.Update(func(tx *store.Tx) error { return f.Mailboxes.RemoveDevice(tx, alice, device) })
		}
		time.Sleep(api.Week)
		requireElements(t, findStatuses(f, t, alice, 1, 2), fetched, stored)
	})
}

func TestWithoutDevicesAFetchOrAFlagMakesMailFetched(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		for number := 1; number <= 5; number++ {
			message.Data = bytes.Repeat([]byte{byte(number)}, 10)
			f.Deliver(addIDs(message, number))
		}
		f.Mailboxes.RecordFetch(alice, []uint32{1})
		runBackgroundWork(f, t, time.Second)
		f.Update(func(tx *store.Tx) (err error) {
			ignore := func(uint32, mailbox.Flags) {}
			for index, flag := range []mailbox.Flags{mailbox.FlagSeen, mailbox.FlagDeleted, mailbox.FlagFlagged} {
				err = errors.Join(err, f.Mailboxes.UpdateFlagsOfAll(tx, alice, []uint32{uint32(index + 2)}, 0, flag, ignore))
			}
			return errors.Join(err, f.Mailboxes.SetSeenBeforeFetch(tx, alice, []uint32{5}, ignore))
		})
		time.Sleep(api.Week)
		requireElements(t, findStatuses(f, t, alice, 1, 2, 3, 4, 5), fetched, fetched, fetched, stored, stored)
	})
}

func TestFlagDoesNotSpeakForALinkedDevice(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Acknowledge(alice, "phone", 0)
		f.Deliver(addIDs(message, 1))
		f.Mailboxes.RecordFetch(alice, []uint32{1})
		f.Update(func(tx *store.Tx) error {
			_, _, err := f.Mailboxes.UpdateFlags(tx, alice, 1, 0, mailbox.FlagSeen|mailbox.FlagDeleted)
			return err
		})
		runBackgroundWork(f, t, api.Week)
		requireElements(t, findStatuses(f, t, alice, 1), stored)
	})
}

func TestExpiredMailIsAbsentAndItsRepeatIsStored(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{MaxRetention: time.Hour}, alice)
		f.Deliver(addIDs(message, 1))
		requireElements(t, []error{f.Mailboxes.Sweep(t.Context(), f.Clock.Now().Add(2*time.Hour))}, nil)
		requireElements(t, findStatuses(f, t, alice, 1), absent)
		f.Deliver(addIDs(message, 1))
		f.Deliver(addIDs(message, 1))
		requireElements(t, []int{len(f.ReadMessages(alice))}, 1)
		requireElements(t, findStatuses(f, t, alice, 1), stored)
	})
}

func TestDrainingMailboxPassesIDsOnAndIndexesOnlyAcknowledgedMail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 12}, alice, bob)
		var forwardedIDs []api.DeliveryID
		f.Mailboxes.SetForwarder(testForwarder{forwardedUID: 2, forward: func(_ *store.Tx, message mailbox.Drained) error {
			forwardedIDs = append(forwardedIDs, message.DeliveryIDs...)
			return nil
		}})
		f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDraining(tx, alice, true) })
		f.Deliver(addIDs(newChat("first", bob, alice), 9, 1))
		f.Deliver(addIDs(newChat("second", alice), 2))
		f.Acknowledge(alice, "phone", 1)
		time.Sleep(api.Week)
		requireElements(t, f.ReadMessages(alice), "first", "second")
		requireElements(t, findStatuses(f, t, alice, 1, 2), fetched, stored)
		f.View(func(reader store.Reader) error {
			message, err := f.Mailboxes.ReadEnvelope(reader, getMessage(f, 2))
			requireElements(t, message.DeliveryIDs, newID(2))
			return err
		})
		f.Deliver(addIDs(newChat("evicts both", alice), 3))
		f.Acknowledge(alice, "phone", 3)
		time.Sleep(api.Week)
		requireElements(t, findStatuses(f, t, alice, 1, 2, 3), fetched, absent, fetched)
		requireElements(t, forwardedIDs, newIDs(1, 2, 3)...)
	})
}

func TestQuarantinedMailIsAbsentUntilItReturns(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Deliver(addIDs(message, 1))
		f.Deliver(newChat("later", alice))
		requireElements(t, []error{f.Mailboxes.QuarantineMessage(t.Context(), getMessage(f, 1))}, nil)
		f.Acknowledge(alice, "phone", 2)
		requireElements(t, findStatuses(f, t, alice, 1), absent)
		runBackgroundWork(f, t, api.Week)
		requireElements(t, findStatuses(f, t, alice, 1), stored)
	})
}

func TestDamagedMailIsAbsentAlsoAfterItsNoticeIsAcknowledged(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		for _, isNoticeFetched := range []bool{false, true} {
			f := mailboxtest.New(t, mailbox.Limits{}, alice)
			message.Data = []byte(strings.Repeat("long body ", 8)) // No row has more than a part of it.
			f.Deliver(addIDs(message, 1))
			f.DamageText(string(message.Data))
			f.ReadMessages(alice) // It finds the damage, and writes nothing.
			requireElements(t, findStatuses(f, t, alice, 1), absent)
			_, err := f.Store.GetDisk().AbandonDamagedBlobs()
			requireElements(t, []error{err}, nil)
			if isNoticeFetched {
				content, err := f.Mailboxes.OpenMessage(t.Context(), getMessage(f, 1))
				requireElements(t, []error{err}, nil)
				if text, _ := io.ReadAll(content); !strings.Contains(string(text), "damaged") || !getMessage(f, 1).DeliveryID.IsZero() {
					t.Fatalf("read %q from %+v, expected a notice without an ID", text, getMessage(f, 1))
				}
				f.Acknowledge(alice, "phone", 1)
			}
			time.Sleep(api.Week)
			requireElements(t, findStatuses(f, t, alice, 1), absent)
			requireElements(t, f.Deliver(addIDs(message, 1)), envelope.Delivered)
			requireElements(t, []uint32{f.GetStatus(alice).NextUID}, 3)
			requireElements(t, findStatuses(f, t, alice, 1), stored)
		}
	})
}

func TestEqualIDSuppressesNoMail(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Deliver(addIDs(newChat("junk", alice), 1))
	f.Deliver(addIDs(newChat("text", alice), 1))
	requireElements(t, f.ReadMessages(alice), "junk", "text")
}

func TestRepeatWithTheSameIDIsStoredOnce(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		message = addIDs(message, 1)
		f.Update(func(tx *store.Tx) error {
			_, err := f.Mailboxes.DeliverBatch(tx, []envelope.Envelope{message, message})
			return err
		})
		f.Deliver(message)
		f.Acknowledge(alice, "phone", 1)
		time.Sleep(3 * api.Week)
		requireElements(t, f.Deliver(message), envelope.Delivered)
		requireElements(t, []uint32{f.GetStatus(alice).NextUID}, 2)
	})
}

func TestRepeatWithANewIDJoinsTheStoredCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDraining(tx, alice, true) })
		f.Deliver(addIDs(newChat("text", alice), 0))
		f.Deliver(addIDs(newChat("text", alice), 1))
		f.Deliver(addIDs(newChat("text", alice, alice), 2, 3))
		shared := newChat("two contacts", alice, alice)
		shared.DeliveryIDs = newIDs(4, 5)
		f.Deliver(shared)
		f.Acknowledge(alice, "phone", 1)
		f.Deliver(addIDs(newChat("text", alice), 6))
		time.Sleep(api.Week)
		f.SimulatePowerLoss()
		requireElements(t, f.ReadMessages(alice), "text", "two contacts")
		requireElements(t, findStatuses(f, t, alice, 1, 2, 3, 4, 5, 6), fetched, fetched, fetched, stored, stored, fetched)
	})
}

func TestEveryConfirmedRepeatCanBeFound(t *testing.T) {
	testBothKinds(t, func(t *testing.T, message envelope.Envelope) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		for number := range 300 {
			requireElements(t, f.Deliver(addIDs(message, number)), envelope.Delivered)
			if number == 280 {
				f.Acknowledge(alice, "phone", f.GetStatus(alice).NextUID-1)
			}
			if number > 0 {
				requireElements(t, findStatuses(f, t, alice, number), stored)
			}
		}
		f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, alice) })
		requireElements(t, f.Deliver(addIDs(message, 1)), envelope.Delivered)
		if f.Deliver(addIDs(message, 300))[0] == envelope.Delivered {
			requireElements(t, findStatuses(f, t, alice, 300), stored)
		}
	})
}

func TestQueryWaitsForAMailboxThatTakesNoMail(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 10}, alice, bob)
	f.Deliver(addIDs(newChat("0123456789", alice, bob), 1, 1))
	f.Deliver(addIDs(newChat("deferred", alice), 2))
	f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, bob) })
	var queries []api.DeliveryQuery
	for _, owner := range []address.Address{alice, bob, "nobody@" + mailboxtest.Domain, "alice@other.test", alice} {
		queries = append(queries, api.DeliveryQuery{Address: owner, IDs: newIDs(1, 2)})
	}
	answers, err := f.Mailboxes.FindDeliveries(t.Context(), queries)
	requireElements(t, []error{err}, nil)
	isStored := api.DeliveryAnswer{Status: stored, Position: f.Store.GetPosition()}
	isFull, isMissing := api.DeliveryAnswer{Status: wait, Cause: api.CauseMailboxFull}, api.DeliveryAnswer{Status: wait, Cause: api.CauseNoMailbox}
	requireElements(t, slices.Concat(answers...), isStored, isFull, isStored, isMissing, isMissing, isMissing, isMissing, isMissing, isStored, isFull)
}

func TestLongAcknowledgementIndexesEveryID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 20_000
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		var numbers []int
		var messages []envelope.Envelope
		for number := 1; number <= count; number++ {
			message := newSlices(alice)
			message.DeliveryIDs = newIDs(number)
			numbers, messages = append(numbers, number), append(messages, message)
		}
		f.Update(func(tx *store.Tx) error {
			_, err := f.Mailboxes.DeliverBatch(tx, messages)
			return err
		})
		f.Acknowledge(alice, "phone", count)
		f.SimulatePowerLoss()
		runBackgroundWork(f, t, 2*api.Week)
		requireElements(t, f.ReadMessages(alice))
		requireElements(t, slices.Compact(findStatuses(f, t, alice, numbers...)), fetched)
		f.Update(func(tx *store.Tx) error { return f.Mailboxes.DeleteAccount(tx, alice) })
		verifyMailboxes(f)
		requireElements(t, []int{countRowsContaining(f, string(new(newID(1))[:]))}, 0)
	})
}

func TestAddedIDsKeepTheirAgeAndHaveTheirOwnLimit(t *testing.T) {
	const quota = 3200
	f := mailboxtest.New(t, mailbox.Limits{UpdateQuotaBytes: quota}, alice)
	addWeeks := func(weeks ...api.FetchedWeek) error {
		return f.Store.Update(t.Context(), func(tx *store.Tx) error { return f.Mailboxes.AddFetchedIDs(tx, alice, weeks) })
	}
	var many []api.DeliveryID
	for number := 2; number <= quota/4/api.DeliveryIDSize; number++ {
		many = append(many, newID(number))
	}
	for range 2 {
		requireElements(t, []error{addWeeks(api.FetchedWeek{Age: 3, IDs: many}, api.FetchedWeek{IDs: newIDs(1, 2)})}, nil)
	}
	requireElements(t, findStatuses(f, t, alice, 2, 100, 101), fetched, fetched, absent)
	if err := addWeeks(api.FetchedWeek{IDs: newIDs(101)}); !errors.Is(err, mailbox.ErrIndexFull) {
		t.Fatalf("AddFetchedIDs returned %v, expected ErrIndexFull", err)
	}
	requireElements(t, f.Deliver(newUpdate(strings.Repeat("x", quota/3), "other.test")), envelope.Delivered)
	verifyMailboxes(f)
}
