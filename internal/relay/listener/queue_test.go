package listener

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func fillBacklog(q *Queue) {
	q.Attach()
	for range maxWaitingConnections {
		connection, _ := net.Pipe()
		go q.Offer(connection)
	}
	synctest.Wait()
}

func TestOfferWaitsLongerForABusyListenerThanForAMissingOne(t *testing.T) {
	for name, test := range map[string]struct {
		prepare      func(*Queue)
		isAccepted   bool
		expectedWait time.Duration
	}{
		"no listener":      {func(*Queue) {}, false, offerTimeout},
		"closed listener":  {func(q *Queue) { q.Attach().Close() }, false, offerTimeout},
		"blocked listener": {func(q *Queue) { q.Attach() }, false, backlogTimeout},
		"listener opens late": {func(q *Queue) {
			time.AfterFunc(time.Second, func() { _, _ = q.Attach().Accept() })
		}, true, time.Second},
		"busy listener": {func(q *Queue) {
			attached := q.Attach()
			time.AfterFunc(20*time.Second, func() { _, _ = attached.Accept() })
		}, true, 20 * time.Second},
		"backlog is full": {fillBacklog, false, 0},
		"backlog has expired": {func(q *Queue) {
			fillBacklog(q)
			time.Sleep(2 * backlogTimeout)
		}, false, backlogTimeout},
		"busy listener closes": {func(q *Queue) {
			attached := q.Attach()
			time.AfterFunc(time.Second, func() { attached.Close() })
		}, false, time.Second + offerTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewQueue(nil)
			test.prepare(queue)
			connection, _ := net.Pipe()
			start := time.Now()
			queue.Offer(connection)
			isOpen := connection.SetDeadline(time.Time{}) == nil
			if wait := time.Since(start); isOpen != test.isAccepted || wait != test.expectedWait {
				t.Errorf("%s: open = %v after %v, expected %v after %v", name, isOpen, wait, test.isAccepted, test.expectedWait)
			}
			time.Sleep(backlogTimeout) // The other waiting connections expire.
		})
	}
}
