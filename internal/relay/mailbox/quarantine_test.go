package mailbox_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

func TestQuarantinedSliceReturnsOnceUnlessItsAccountIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
		f.Deliver(newSlices(alice, bob))
		f.Deliver(newChat("later", alice))
		for _, owner := range []address.Address{alice, bob} {
			var slice mailbox.Message
			f.View(func(reader store.Reader) (err error) {
				slice, _, err = f.Mailboxes.GetMessage(reader, owner, 1)
				return err
			})
			requireElements(t, []error{f.Mailboxes.QuarantineMessage(t.Context(), slice), f.Mailboxes.QuarantineMessage(t.Context(), slice)}, nil, nil)
		}
		f.Acknowledge(alice, "phone", 2)
		f.Update(func(tx *store.Tx) error { return f.Mailboxes.DeleteAccount(tx, bob) })
		requireElements(t, []error{f.Mailboxes.CollectPacks(t.Context())}, nil)
		f.SimulatePowerLoss()
		requireElements(t, f.ReadMessages(alice))

		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Hour)
		defer cancel()
		requireElements(t, []error{f.Mailboxes.Run(ctx)}, nil)
		f.SimulatePowerLoss()
		requireElements(t, []int{len(f.ReadMessages(alice)), int(getMessage(f, 3).UID)}, 1, 3)
		requireElements(t, []int{countRowsContaining(f, "key packet 0"), countRowsContaining(f, "key packet 1")}, 1, 0)
		f.View(func(reader store.Reader) error {
			_, err := f.Mailboxes.Verify(reader)
			return err
		})
	})
}

// A FETCH of BODY[] sets \Seen before it reads the message.
func TestMessageReturnsFromQuarantineAsUnfetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.Deliver(newChat("text", alice))
		f.Update(func(tx *store.Tx) error {
			return f.Mailboxes.UpdateFlagsOfAll(tx, alice, []uint32{1}, 0, mailbox.FlagSeen|mailbox.FlagFlagged, func(uint32, mailbox.Flags) {})
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		requireElements(t, []error{f.Mailboxes.QuarantineMessage(ctx, getMessage(f, 1)), f.Mailboxes.Run(ctx)}, nil, nil)
		var unfetchedFlags []mailbox.Flags
		f.View(func(reader store.Reader) error {
			return f.Mailboxes.VisitUnfetched(reader, account.Account{Address: alice}, func(message mailbox.Message) error {
				unfetchedFlags = append(unfetchedFlags, message.Flags)
				return nil
			})
		})
		requireElements(t, unfetchedFlags, mailbox.FlagFlagged)
	})
}
