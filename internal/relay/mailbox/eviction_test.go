package mailbox_test

import (
	"math"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// finishedForwarder is a drain whose cursor has passed every message.
type finishedForwarder struct{ testForwarder }

func (finishedForwarder) GetForwardedUID(*store.Tx, address.Address) (uint32, func(*mailbox.Message) bool, error) {
	return math.MaxUint32, nil, nil
}

func startDrainWithImport(t *testing.T, text string) *mailboxtest.Fixture {
	f := mailboxtest.New(t, mailbox.Limits{ChatQuotaBytes: 16}, alice)
	f.Mailboxes.SetForwarder(finishedForwarder{testForwarder{forward: func(*store.Tx, mailbox.Drained) error { return nil }}})
	f.Update(func(tx *store.Tx) error {
		_, err := f.Mailboxes.Import(tx, alice, []mailbox.Imported{{Envelope: newChat(text), Received: time.Now()}})
		return err
	})
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.SetDraining(tx, alice, true) })
	return f
}

func TestFullDrainKeepsImportedMailUntilAnAppHasIt(t *testing.T) {
	f := startDrainWithImport(t, "imported")
	for _, text := range []string{"chat one", "chat two"} {
		requireElements(t, f.Deliver(newChat(text, alice)), envelope.Delivered)
		requireElements(t, f.ReadMessages(alice), "imported", text)
	}
	f.Acknowledge(alice, "phone", 1)
	requireElements(t, f.Deliver(newChat("the last", alice)), envelope.Delivered)
	requireElements(t, f.ReadMessages(alice), "chat two", "the last")
}

func TestDrainFullOfImportedMailAcceptsNewChat(t *testing.T) {
	f := startDrainWithImport(t, "imported beyond the quota")
	for _, text := range []string{"chat one", "chat two", "the last"} {
		requireElements(t, f.Deliver(newChat(text, alice)), envelope.Delivered)
		requireElements(t, f.ReadMessages(alice), "imported beyond the quota", text)
	}
}
