package queue

import (
	"hash/fnv"
	"sync"
	"time"

	"example.org/vostok/internal/clock"
)

const (
	// phaseCount is the number of slots in an interval. More would wake a sender more
	// often, and fewer would load more relays at the same moment.
	phaseCount = 16
	// commitsPerInterval sets how long a receiver collects updates for one fsync.
	commitsPerInterval = 7
	// After quietIntervalCount intervals without a call, calls wait for nothing during one part in
	// immediateDivisor of an interval. One event can cause many calls. With a count of 1, a relay that
	// gets updates in each of its slots would be quiet before half of them.
	quietIntervalCount, immediateDivisor = 3, 50
)

// Slots says when updates are sent and committed, so that they share wake-ups and
// fsyncs. Each domain has one slot per interval, at a time that every relay derives
// from the name. Its updates from all senders therefore arrive together. A wrong
// clock only loses that saving.
//
// A relay that has neither sent nor received an update for three intervals waits for
// nothing. Slots is safe for concurrent use.
type Slots struct {
	clock    *clock.Clock
	domain   string
	interval time.Duration

	mutex                  sync.Mutex
	lastUsedAt, quietEndAt time.Time
}

// NewSlots returns the Slots of the relay at domain. With an interval of 0 nothing
// waits.
func NewSlots(c *clock.Clock, domain string, interval time.Duration) *Slots {
	return &Slots{clock: c, domain: domain, interval: interval}
}

// reserveSendDelay returns how long updates to domain wait, which is at most an interval.
func (s *Slots) reserveSendDelay(domain string) time.Duration {
	return s.reserveDelay(s.clock.Now(), domain, s.interval)
}

// ReserveCommitDelay returns the real time for which received updates wait for
// their fsync.
func (s *Slots) ReserveCommitDelay() time.Duration {
	return s.clock.ToRealDuration(s.reserveDelay(s.clock.Now(), s.domain, s.interval/commitsPerInterval))
}

// getRecordDelay returns the real time for which results may wait for another
// transaction. They are recorded before the destination's next slot.
func (s *Slots) getRecordDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lastUsedAt.Sub(s.quietEndAt) <= s.interval/immediateDivisor || s.clock.Now().Sub(s.lastUsedAt) >= quietIntervalCount*s.interval {
		return 0
	}
	return s.clock.ToRealDuration(s.interval * 2 / 3)
}

// reserveDelay returns the time until the slot of domain plus a multiple of period.
func (s *Slots) reserveDelay(now time.Time, domain string, period time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The clock may have stepped back.
	if elapsed := now.Sub(s.lastUsedAt); elapsed <= -s.interval || elapsed >= quietIntervalCount*s.interval {
		s.quietEndAt = now
	}
	if s.lastUsedAt = now; period <= 0 || now.Sub(s.quietEndAt).Abs() <= s.interval/immediateDivisor {
		return 0
	}
	hash := fnv.New32a()
	hash.Write([]byte(domain))
	phase := time.Duration(hash.Sum32()%phaseCount) * s.interval / phaseCount
	return period - (time.Duration(now.UnixNano())-phase)%s.interval%period
}
