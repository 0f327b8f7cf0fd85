package outgoing

import (
	"sync"
	"time"

	"example.org/vostok/internal/clock"
)

// deferralBackoff spaces the submissions of a message that the user's own relay defers.
var deferralBackoff = clock.Backoff{Initial: time.Second, Max: 5 * time.Minute}

type deferral struct {
	count   int
	retryAt time.Time
}

// deferrals has the backoff of each deferred message. It is not left to the task's backoff,
// which any change of the profile ends, the record of the deferral included. The zero value
// is empty, and is safe for concurrent use.
type deferrals struct {
	mutex    sync.Mutex
	messages map[int64]deferral
}

// record notes the result of a submission of message.
func (d *deferrals) record(message int64, isDeferred bool, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !isDeferred {
		delete(d.messages, message)
		return
	}
	if d.messages == nil {
		d.messages = make(map[int64]deferral)
	}
	count := d.messages[message].count
	d.messages[message] = deferral{count + 1, now.Add(deferralBackoff.Delay(count))}
}

// listWaiting returns the messages whose backoff lasts, and when the first of them ends.
func (d *deferrals) listWaiting(now time.Time) (isWaiting map[int64]bool, next time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isWaiting = make(map[int64]bool)
	for message, deferred := range d.messages {
		// The remainder is longer if the clock was set back.
		if remainder := deferred.retryAt.Sub(now); remainder > 0 && remainder <= deferralBackoff.Max {
			isWaiting[message], next = true, clock.Earliest(next, deferred.retryAt)
		}
	}
	return isWaiting, next
}
