package mailbox_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

const (
	alice address.Address = "alice@" + mailboxtest.Domain
	bob   address.Address = "bob@" + mailboxtest.Domain
)

func newChat(text string, recipients ...address.Address) envelope.Envelope {
	return envelope.Envelope{From: "carol@other.test", SourceDomain: "other.test", Recipients: recipients, Data: []byte(text)}
}

func newUpdate(text, sourceDomain string) envelope.Envelope {
	return envelope.Envelope{
		From: address.UpdateSender(sourceDomain), SourceDomain: sourceDomain, Class: envelope.Update,
		Recipients: []address.Address{alice}, Data: []byte(text),
	}
}

func requireElements[T comparable](t mailboxtest.T, actual []T, expected ...T) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func countRowsContaining(f *mailboxtest.Fixture, text string) (rowCount int) {
	f.View(func(reader store.Reader) error {
		countValue := func(value []byte, err error) error {
			if bytes.Contains(value, []byte(text)) {
				rowCount++
			}
			return err
		}
		if err := store.ScanBlobs(reader, func(id store.BlobID) error { return countValue(reader.GetBlob(id)) }); err != nil {
			return err
		}
		return reader.Scan(nil, nil, func(_, value []byte) (bool, error) { return true, countValue(value, nil) })
	})
	return rowCount
}

func TestDeliverReportsEachRecipient(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	f.Deliver(newChat("earlier", alice, bob))
	f.Update(func(tx *store.Tx) error { return f.Accounts.Retire(tx, bob) })
	requireElements(t, f.Deliver(newChat("text", alice, bob, "nobody@relay.test", "alice@other.test", alice)),
		envelope.Delivered, envelope.Refused, envelope.Refused, envelope.Refused, envelope.Delivered)
	requireElements(t, f.ReadMessages(alice), "earlier", "text")
	requireElements(t, f.ReadMessages(bob), "earlier")
}

func TestBodyIsStoredOnceAndDeletedWithLastRecipient(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	f.Deliver(newChat("shared body", alice, bob))
	copyCounts := []int{countRowsContaining(f, "shared body")}
	for _, owner := range []address.Address{alice, bob} {
		f.Acknowledge(owner, "phone", 1)
		copyCounts = append(copyCounts, countRowsContaining(f, "shared body"))
	}
	requireElements(t, copyCounts, 1, 1, 0)
}

func TestRetryAfterPowerLossIsDeliveredOnce(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 10}, alice, bob)
	f.Deliver(newChat("0123456789", bob))
	message := newChat("retried", alice, bob)
	message.DeduplicationKey = []byte("key")
	requireElements(t, f.Deliver(message), envelope.Delivered, envelope.Deferred)
	f.Acknowledge(alice, "phone", 1)
	f.Acknowledge(bob, "phone", 1)
	f.SimulatePowerLoss()
	requireElements(t, f.Deliver(message), envelope.Delivered, envelope.Delivered)
	requireElements(t, f.ReadMessages(alice))
	requireElements(t, f.ReadMessages(bob), "retried")

	message.SourceDomain = "third.test" // one relay cannot suppress another's mail
	f.Deliver(message)
	requireElements(t, f.ReadMessages(alice), "retried")
}

func TestFullMailboxDefersAndEvictsNothing(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 10}, alice)
	requireElements(t, f.Deliver(newChat("first one", alice)), envelope.Delivered)
	requireElements(t, f.Deliver(newChat("second", alice)), envelope.Deferred)
	requireElements(t, f.Deliver(newChat("larger than the quota", alice)), envelope.Refused)
	requireElements(t, f.Deliver(newUpdate("update", "other.test")), envelope.Delivered)
	requireElements(t, f.ReadMessages(alice), "first one", "update")
	f.Acknowledge(alice, "phone", 1)
	requireElements(t, f.Deliver(newChat("second", alice)), envelope.Delivered)
}

func TestJunkFromOneOperatorLeavesRoomForOtherUpdates(t *testing.T) {
	const quota, size = 20_000, 100
	f := mailboxtest.New(t, mailbox.Limits{UpdateQuotaBytes: quota}, alice)
	body := strings.Repeat("x", size)
	fillWithJunk := func() (acceptedCount int) {
		for f.Deliver(newUpdate(body, fmt.Sprintf("host%d.junk.test", acceptedCount)))[0] == envelope.Delivered {
			acceptedCount++
		}
		return acceptedCount
	}
	junkCount := fillWithJunk()
	if junkCount*size < quota/2 || junkCount*size > quota*6/10 {
		t.Fatalf("one operator filled %d of %d bytes, expected 50%% to 60%%", junkCount*size, quota)
	}
	for index := range 50 {
		requireElements(t, f.Deliver(newUpdate(body, fmt.Sprintf("relay%d.test", index))), envelope.Delivered)
	}
	f.Acknowledge(alice, "phone", f.GetStatus(alice).NextUID-1)
	if secondCount := fillWithJunk(); secondCount != junkCount {
		t.Fatalf("the emptied mailbox accepted %d updates, expected %d", secondCount, junkCount)
	}
}

// testForwarder passes each message to forward, and has forwarded through forwardedUID.
type testForwarder struct {
	forward      func(*store.Tx, mailbox.Drained) error
	forwardedUID uint32
}

func (f testForwarder) ForwardNewMail(tx *store.Tx, messages []mailbox.Drained) (err error) {
	for _, message := range messages {
		err = errors.Join(err, f.forward(tx, message))
	}
	return err
}

func (testForwarder) NoteQuarantinedSlice(*store.Tx, address.Address, uint32) error { return nil }

func (testForwarder) ForwardReleasedMail(*store.Tx, address.Address, uint32, uint32) error {
	return nil
}

func (f testForwarder) GetForwardedUID(*store.Tx, address.Address) (uint32, func(*mailbox.Message) bool, error) {
	return f.forwardedUID, nil, nil
}
func (testForwarder) NeedsSignedUpdates(*store.Tx, address.Address) (bool, error) { return false, nil }

func (testForwarder) HasOverrides(*store.Tx) (bool, error) { return false, nil }

func TestHookMayDeliverAndItsErrorAbortsDelivery(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	errHook := errors.New("hook failed")
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDraining(tx, alice, true) })
	f.Mailboxes.SetForwarder(testForwarder{forward: func(tx *store.Tx, message mailbox.Drained) error {
		if message.GetSize() == int64(len("failing")) || !slices.Equal(message.Recipients, []address.Address{alice}) {
			return errHook
		}
		_, err := f.Mailboxes.Deliver(tx, newChat("forwarded", bob))
		return err
	}})
	f.Deliver(newChat("text", alice, bob))
	err := f.Store.Update(t.Context(), func(tx *store.Tx) error {
		_, err := f.Mailboxes.Deliver(tx, newChat("failing", bob, alice))
		return err
	})
	if !errors.Is(err, errHook) {
		t.Fatalf("Deliver returned %v, expected the hook's error", err)
	}
	requireElements(t, f.ReadMessages(bob), "text", "forwarded")
	f.Deliver(newChat("later", bob))
	requireElements(t, []uint32{f.GetStatus(bob).NextUID}, 4)
}

func TestAcknowledgementFromAnotherHistoryDeletesNothing(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	f.Deliver(newChat("text", alice))
	f.Acknowledge(alice, "phone", 2) // never assigned
	oldValidity := f.GetStatus(alice).UIDValidity + 1
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDeviceCursor(tx, alice, "phone", oldValidity, 1) })
	requireElements(t, f.ReadMessages(alice), "text")
}

func TestDeviceLimitsAreEnforced(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	for index := range mailbox.MaxDevices {
		f.Acknowledge(alice, fmt.Sprint(index), 0)
	}
	for owner, deviceID := range map[address.Address]string{alice: "extra", bob: strings.Repeat("x", mailbox.MaxDeviceIDLength+1)} {
		err := f.Store.Update(t.Context(), func(tx *store.Tx) error { return f.Mailboxes.SetDeviceCursor(tx, owner, deviceID, 0, 0) })
		if !errors.Is(err, mailbox.ErrInvalidDevice) {
			t.Errorf("linking to %s returned %v, expected ErrInvalidDevice", owner, err)
		}
	}
}

func TestWatchReportsOwnMailboxUntilStopped(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
	var changes []mailbox.Change
	stop := f.Mailboxes.Watch(alice, func(change mailbox.Change) { changes = append(changes, change) })
	f.Mailboxes.Watch(alice, func(mailbox.Change) { t.Error("a stopped watcher was called") })()
	f.Deliver(newChat("text", bob))
	f.Deliver(newChat("text", alice))
	f.Deliver(newUpdate("text", "other.test"))
	f.Acknowledge(alice, "phone", 1)
	stop()
	f.Deliver(newChat("text", alice))
	requireElements(t, changes, mailbox.ChangeChat, mailbox.ChangeUpdate, mailbox.ChangeRemoval)
}
