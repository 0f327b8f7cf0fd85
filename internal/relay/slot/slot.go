// Package slot times the writes of moves on a busy relay.
//
// Each relay has one slot per interval, at a time that all derive from its domain. A busy relay sends
// the record writes of all its accounts in the receiver's slot, and commits records, sign-ups, drains
// and uploads in its own. They then share requests, wake-ups and fsyncs. A wrong clock only loses
// that saving. Start at [New].
package slot

import (
	"hash/crc32"
	"sync"
	"time"

	"example.org/vostok/internal/clock"
)

const (
	// Two waits of interval are shorter than the delay after which a device asks another relay.
	interval = 800 * time.Millisecond
	// phaseCount is the number of different slots. A relay collects writes for half the
	// time between two, and has one more commit for those that arrive within lateSlotCount of them.
	phaseCount, lateSlotCount = 8, 2
	// maxBurstCount is how many requests a quiet relay serves without waiting.
	maxBurstCount = 16
	// maxBusyCount is for how many intervals a relay can stay busy without a request. That spans the
	// time between the rounds of holders, whose writes arrive together.
	maxBusyCount = 8
)

// Schedule computes the delays of one relay, in real time. It is safe for concurrent use.
type Schedule struct {
	domain               string
	interval             time.Duration
	sendLoad, commitLoad loadMeter
}

// New returns the Schedule of the relay at domain. Its interval follows the scale of timeSource.
func New(timeSource *clock.Clock, domain string) *Schedule {
	return &Schedule{domain: domain, interval: max(timeSource.ToRealDuration(interval), 1)}
}

// AddSend counts a request of caller that writes to other relays, and reports whether it should wait for their slots.
func (s *Schedule) AddSend(caller string) (isBusy bool) {
	return s.sendLoad.addRequest(time.Now(), caller, s.interval)
}

// ComputeSendDelay returns the time until the next slot of domain.
func (s *Schedule) ComputeSendDelay(now time.Time, domain string) time.Duration {
	return s.interval - s.measureAge(now, domain)
}

// AddCommit counts a write of caller, and returns how long it should wait for its commit. That is 0 unless
// several callers keep the relay busy. mayBeLate is for a write that another relay may have sent in the slot.
func (s *Schedule) AddCommit(caller string, mayBeLate bool) time.Duration {
	if now := time.Now(); s.commitLoad.addRequest(now, caller, s.interval) {
		return s.computeCommitDelay(now, mayBeLate)
	}
	return 0
}

func (s *Schedule) computeCommitDelay(now time.Time, mayBeLate bool) time.Duration {
	age, step := s.measureAge(now, s.domain), max(s.interval/phaseCount/2, 1)
	if age < step {
		return step - age
	} else if lateAge := lateSlotCount * s.interval / phaseCount; mayBeLate && age < lateAge {
		return lateAge - age
	}
	return s.interval - age + step
}

// measureAge returns the time since the last slot of domain.
func (s *Schedule) measureAge(now time.Time, domain string) time.Duration {
	phase := time.Duration(crc32.ChecksumIEEE([]byte(domain))%phaseCount) * s.interval / phaseCount
	return (time.Duration(now.UnixNano()) - phase) % s.interval
}

// loadMeter detects more than one request per interval. Consecutive requests of one caller
// count once, because they may depend on each other. Its zero value is ready for use.
type loadMeter struct {
	mutex      sync.Mutex
	lastCaller string
	busyUntil  time.Time
}

// addRequest reports whether the request should wait for a slot.
func (m *loadMeter) addRequest(now time.Time, caller string, interval time.Duration) (isBusy bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if burstStart := now.Add(-maxBurstCount * interval); m.busyUntil.Before(burstStart) {
		m.busyUntil = burstStart
	}
	if caller != m.lastCaller && m.busyUntil.Sub(now) < (maxBusyCount-1)*interval {
		m.busyUntil = m.busyUntil.Add(interval)
	}
	m.lastCaller = caller
	return now.Before(m.busyUntil)
}
