package drain

import (
	"sync"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const recentHourCount = 24

// Arrivals counts the chat messages that draining addresses have received since
// the service started. Updates are left out: nobody waits for an answer to one.
type Arrivals struct {
	Total uint64
	// Recent covers the current hour and the 23 before it.
	Recent uint64
}

type arrivalCounter struct {
	mutex sync.Mutex
	total uint64
	// buckets is a ring, indexed by the hour since 1970.
	buckets [recentHourCount]struct{ hour, count uint64 }
}

func countHours(now time.Time) uint64 { return uint64(now.Unix()) / 3600 }

func (s *Service) countArrival(tx *store.Tx, message envelope.Envelope) {
	if message.Class == envelope.Chat && message.From != "" {
		tx.OnCommit(func() { s.arrivals.addArrival(s.options.Clock.Now()) })
	}
}

func (c *arrivalCounter) addArrival(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hour := countHours(now)
	bucket := &c.buckets[hour%recentHourCount]
	if bucket.hour != hour {
		bucket.hour, bucket.count = hour, 0
	}
	bucket.count++
	c.total++
}

func (c *arrivalCounter) getCounts(now time.Time) Arrivals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := Arrivals{Total: c.total}
	for _, bucket := range c.buckets {
		if countHours(now)-bucket.hour < recentHourCount {
			counts.Recent += bucket.count
		}
	}
	return counts
}
