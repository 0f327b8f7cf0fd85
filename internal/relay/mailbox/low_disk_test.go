package mailbox_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

func TestDeletedSlicesLeaveTheirPackOnALowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice, bob)
		f.Deliver(newSlices(alice, bob))
		f.SetAvailableBytes(200 << 20)
		time.Sleep(time.Second)
		f.Acknowledge(alice, "phone", 1)
		requireElements(t, []error{f.Mailboxes.CollectPacks(t.Context())}, nil)
		requireElements(t, []int{countRowsContaining(f, "key packet 0"), len(f.ReadMessages(bob))}, 0, 1)
	})
}
