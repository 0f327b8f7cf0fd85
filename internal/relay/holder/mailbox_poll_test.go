package holder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

// putDeferredUploads stores uploads for the same local recipients, whose mailboxes defer them for cause.
func (f *fixture) putDeferredUploads(uploadCount, recipientCount int, cause api.DeliveryCause) {
	f.waitCauses = map[address.Address]api.DeliveryCause{}
	for index := range recipientCount {
		f.waitCauses[formatOwner(1000+index)] = cause
	}
	for number := range uploadCount {
		upload := f.buildUpload(number, recipientCount, time.Second)
		for index := range recipientCount {
			upload.Groups[0].Recipients[index].Address = formatOwner(1000 + index)
		}
		_, err := f.holder.Put(f.t.Context(), formatOwner(number), upload)
		require.NoError(f.t, err)
	}
}

// openMailbox returns the number of addresses that the holder has queried.
func (f *fixture) openMailbox(mailbox address.Address) (queryCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.waitCauses, mailbox)
	return f.queryCount
}

// skipFirstDay returns shortly after an attempt of each upload, when the longest backoff lies ahead.
func (f *fixture) skipFirstDay() {
	time.Sleep(time.Minute)
	leaseCount := f.getStatus(0).LeaseCount
	f.clock.Jump(25 * time.Hour)
	if time.Sleep(2 * time.Minute); f.getStatus(0).LeaseCount == leaseCount {
		f.t.Fatal("no attempt has followed the first day")
	}
}

func TestDeferredRecipientIsReachedInTimeAfterTheFirstDay(t *testing.T) {
	for name, test := range map[string]struct {
		cause     api.DeliveryCause
		restarted bool
	}{"lost account": {api.CauseNoMailbox, false}, "lost account and restart": {api.CauseNoMailbox, true}, "full mailbox": {api.CauseMailboxFull, false}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.putDeferredUploads(1, 2, test.cause)
				if f.skipFirstDay(); test.restarted {
					f.stop()
					f.start()
				}
				f.openMailbox(formatOwner(1001))
				if time.Sleep(30 * time.Minute); f.countDeliveries() != 1 {
					t.Errorf("%d updates are delivered 30 minutes after the mailbox has returned, expected 1", f.countDeliveries())
				}
			})
		})
	}
}

func TestDeletedAccountCostsOneQueryPerPollForAllUploads(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const uploadCount, duration = 5, 2 * time.Hour
		f.putDeferredUploads(uploadCount, 1, api.CauseNoMailbox)
		f.skipFirstDay()
		leaseCount, queryCount := f.getStatus(0).LeaseCount, f.openMailbox("")
		time.Sleep(duration)
		leaseCount, queryCount = f.getStatus(0).LeaseCount-leaseCount, f.openMailbox("")-queryCount
		if expected := int(duration / timing.MailboxPollInterval); leaseCount != 0 || queryCount != expected {
			t.Errorf("%v took %d leases per upload and %d queries, expected 0 and %d", duration, leaseCount, queryCount, expected)
		}
	})
}

func TestRefusedRecipientIsReachedInTimeOnceTheRefusalEnds(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.synchronize(func() { f.refusesMail, f.domainState = true, api.DomainUp })
		f.putDeferredUploads(1, 1, api.CauseNoMailbox)
		f.skipFirstDay()
		f.openMailbox(formatOwner(1000))
		time.Sleep(timing.ReachDeadline)
		require.Equal(t, 1, f.countDeliveries())
	})
}

// The answer for such a server says nothing about its mailboxes.
func TestRefusalOfAServerWithoutQueriesKeepsItsBackoff(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.synchronize(func() { f.refusesMail, f.domainState = true, api.DomainForeign })
		f.putDeferredUploads(1, 1, api.CauseNoMailbox)
		f.skipFirstDay()
		f.openMailbox(formatOwner(1000))
		time.Sleep(time.Hour)
		require.Zero(t, f.countDeliveries())
	})
}
