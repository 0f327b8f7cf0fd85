package mailbox_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func TestRetryStoresChatThatExpiredUnfetched(t *testing.T) {
	var owners []address.Address
	for index := range 20 { // The last four have a delivery record of their own.
		owners = append(owners, address.Address(fmt.Sprintf("user%d@%s", index, mailboxtest.Domain)))
	}
	f := mailboxtest.New(t, mailbox.Limits{MaxRetention: time.Hour}, owners...)
	message := newChat("text", owners...)
	message.DeduplicationKey = []byte("key")
	f.Deliver(message)
	for index := 0; index < len(owners); index += 2 {
		f.Update(func(tx *store.Tx) error {
			_, _, err := f.Mailboxes.UpdateFlags(tx, owners[index], 1, 0, mailbox.FlagSeen)
			return err
		})
	}
	for range 2 {
		if err := f.Mailboxes.Sweep(t.Context(), f.Clock.Now().Add(2*time.Hour)); err != nil {
			t.Fatal(err)
		}
		requireElements(t, f.ReadMessages(owners[1]))
		f.Deliver(message)
		f.Deliver(message)
		for index, owner := range owners {
			if count := f.GetStatus(owner).MessageCount; count != index%2 {
				t.Fatalf("%s has %d messages, expected %d", owner, count, index%2)
			}
		}
	}
}

func TestRetryForADeletedAccountIsRefused(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	message := newChat("text", alice)
	message.DeduplicationKey = []byte("key")
	f.Deliver(message)
	f.Update(func(tx *store.Tx) error { return f.Mailboxes.DeleteAccount(tx, alice) })
	requireElements(t, f.Deliver(message), envelope.Refused)
}

func TestRepeatedUploadIsFoundAtAnyDistance(t *testing.T) {
	f := mailboxtest.New(t, mailbox.Limits{}, alice)
	for range 2 {
		f.Update(func(tx *store.Tx) error {
			_, _, err := f.Mailboxes.Append(tx, alice, envelope.Envelope{Data: []byte("upload"), DeduplicationKey: []byte("key")})
			return err
		})
		f.Update(mailbox.BeginIncarnation)
		f.SimulatePowerLoss()
	}
	requireElements(t, f.ReadMessages(alice), "upload")
}
