package mailbox_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

const day = 24 * time.Hour

// advanceDays moves the clock in steps of up to 20 days. After each step, the
// given owners log in and a sweep runs.
func advanceDays(t *testing.T, f *mailboxtest.Fixture, dayCount int, activeOwners ...address.Address) {
	t.Helper()
	for ; dayCount > 0; dayCount -= 20 {
		f.Clock.Jump(time.Duration(min(dayCount, 20)) * day)
		for _, owner := range activeOwners {
			if _, err := f.Accounts.Login(t.Context(), owner, mailboxtest.Password); err != nil {
				t.Fatal(err)
			}
		}
		if err := f.Mailboxes.Sweep(t.Context(), f.Clock.Now()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestUpdatesWaitThreeYearsAndChatSixtyDaysOfUse(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Deliver(newUpdate("update", "other.test"))
	f.Deliver(newChat("chat", alice))
	advanceDays(t, f, 59, alice)
	requireElements(t, f.ReadMessages(alice), "update", "chat")
	advanceDays(t, f, 2, alice)
	requireElements(t, f.ReadMessages(alice), "update")
	advanceDays(t, f, 1034, alice)
	requireElements(t, f.ReadMessages(alice), "update")
	advanceDays(t, f, 2, alice)
	requireElements(t, f.ReadMessages(alice))
}

func TestUserWhoReturnsAfterTwoYearsFindsAllMail(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Acknowledge(alice, "phone", 0)
	f.Deliver(newChat("chat", alice))
	f.Deliver(newUpdate("update", "other.test"))
	advanceDays(t, f, 730)
	advanceDays(t, f, 40, alice)
	requireElements(t, f.ReadMessages(alice), "chat", "update")
}

func TestIdleDeviceHoldsMailUntilItsLimit(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Acknowledge(alice, "phone", 0)
	f.Acknowledge(alice, "laptop", 0)
	advanceDays(t, f, 400, alice) // a device that lacks nothing is not idle
	f.Deliver(newChat("chat", alice))
	f.Acknowledge(alice, "phone", 1)
	advanceDays(t, f, 179, alice)
	requireElements(t, f.ReadMessages(alice), "chat")
	advanceDays(t, f, 2, alice)
	requireElements(t, f.ReadMessages(alice))

	// A sibling cannot link it again, but the device itself can.
	if err := f.Store.Update(t.Context(), func(tx *store.Tx) error { return f.Mailboxes.LinkDevice(tx, alice, "laptop") }); err != nil {
		t.Fatal(err)
	}
	f.Deliver(newChat("second", alice))
	f.Acknowledge(alice, "phone", 2)
	requireElements(t, f.ReadMessages(alice))
	f.Acknowledge(alice, "laptop", 2)
	f.Deliver(newChat("third", alice))
	f.Acknowledge(alice, "phone", 3)
	requireElements(t, f.ReadMessages(alice), "third")
}

func TestMailDoesNotExpireWhileReportingDeviceLacksIt(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Deliver(newChat("chat", alice))
	for range 12 {
		f.Acknowledge(alice, "phone", 0)
		advanceDays(t, f, 100, alice)
	}
	requireElements(t, f.ReadMessages(alice), "chat")
}

func TestIdleAccountsAreDeletedAndNotReused(t *testing.T) {
	testutil.SkipIfShort(t)
	owners := []address.Address{alice}
	for index := range 600 { // several pages
		owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
	}
	f := mailboxtest.New(t, mailbox.Limits{}, owners...)
	f.Clock.Jump(1094 * day)
	f.Deliver(newChat("shared body", owners[1:]...))
	advanceDays(t, f, 1, alice)
	requireElements(t, f.ReadMessages(owners[600]), "shared body")
	advanceDays(t, f, 2)
	requireElements(t, []int{countRowsContaining(f, "shared body")}, 0)
	requireElements(t, f.Deliver(newChat("text", alice, owners[600])), envelope.Delivered, envelope.Refused)
	if err := f.Accounts.Authenticate(t.Context(), owners[600], "another long password"); !errors.Is(err, account.ErrRetired) {
		t.Fatalf("sign-up with a deleted address returned %v, expected ErrRetired", err)
	}
}

func TestRetiredMailboxWaitsForItsDevices(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Acknowledge(alice, "phone", 0)
	f.Deliver(newChat("chat body", alice))
	f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, alice) })
	advanceDays(t, f, 179)
	requireElements(t, f.ReadMessages(alice), "chat body")
	advanceDays(t, f, 2)
	requireElements(t, []int{countRowsContaining(f, "chat body")}, 0)
}

func TestDeduplicationRecordsExpire(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	message := newChat("text", alice)
	message.DeduplicationKey = []byte("key")
	f.Deliver(message)
	advanceDays(t, f, 44)
	f.Deliver(message)
	requireElements(t, f.ReadMessages(alice), "text")
	advanceDays(t, f, 2)
	f.Deliver(message)
	requireElements(t, f.ReadMessages(alice), "text", "text")
}

func TestRunSweepsDailyAndToleratesWrongClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{MaxRetention: time.Hour}, alice)
		f.Deliver(newChat("text", alice))
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- f.Mailboxes.Run(ctx) }()
		synctest.Wait()
		requireElements(t, f.ReadMessages(alice), "text")
		f.Clock.Jump(day + time.Second)
		time.Sleep(time.Second)
		synctest.Wait()
		requireElements(t, f.ReadMessages(alice))
		f.Clock.Step(3650 * day)
		synctest.Wait()
		requireElements(t, f.Deliver(newChat("text", alice)), envelope.Delivered)
		cancel()
		requireElements(t, []error{<-result}, nil)
	})
}

func TestLongDeletionsAndIndexingFinishInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 5000
		f := mailboxtest.New(t, mailbox.Limits{MaxRetention: time.Hour}, alice, bob)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go f.Mailboxes.Run(ctx) //nolint:errcheck // It returns nil.
		f.Update(func(tx *store.Tx) error {
			_, err := f.Mailboxes.DeliverBatch(tx, slices.Repeat([]envelope.Envelope{newSlices(alice, bob)}, messageCount))
			return err
		})
		uidValidity := f.GetStatus(alice).UIDValidity
		f.Update(func(tx *store.Tx) error {
			err := f.Mailboxes.SetDeviceCursor(tx, alice, "phone", uidValidity, messageCount-1)
			if status, _ := f.Mailboxes.GetStatus(tx, alice); status.MessageCount < messageCount/2 {
				t.Errorf("one transaction left %d of %d messages, expected a small step", status.MessageCount, messageCount)
			}
			return err
		})
		time.Sleep(10 * time.Minute)
		requireElements(t, []int{f.GetStatus(alice).MessageCount, f.GetStatus(bob).MessageCount}, 1, messageCount)
		requireElements(t, []bool{f.Mailboxes.IsJournalEmpty()}, true)
		f.Clock.Jump(day)
		time.Sleep(time.Minute)
		requireElements(t, []int{f.GetStatus(alice).MessageCount, f.GetStatus(bob).MessageCount}, 1, 0)
	})
}

func TestDeletedSliceLeavesItsPackWithinHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
		own := newSlices(alice)
		own.Data = []byte("own payload")
		f.Update(func(tx *store.Tx) error {
			_, err := f.Mailboxes.DeliverBatch(tx, []envelope.Envelope{own, newSlices(alice, bob)})
			return err
		})
		expected := f.ReadMessages(bob)
		f.Acknowledge(alice, "phone", 2)
		f.SimulatePowerLoss()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go f.Mailboxes.Run(ctx) //nolint:errcheck // It returns nil.
		time.Sleep(3*time.Hour + time.Minute)
		requireElements(t, []int{countRowsContaining(f, "own payload"), countRowsContaining(f, "key packet 0"), countRowsContaining(f, "key packet 1")}, 0, 0, 1)
		requireElements(t, f.ReadMessages(bob), expected...)
		f.Acknowledge(bob, "phone", 1)
		time.Sleep(3*time.Hour + time.Minute)
		requireElements(t, []int{countRowsContaining(f, "shared payload")}, 0)
	})
}
