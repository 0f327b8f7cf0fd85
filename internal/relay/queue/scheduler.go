package queue

import (
	"container/heap"
	"context"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

const (
	// maxStrangerAttempts bounds the lookups and connection attempts for domains that
	// have never answered, which anyone can name in any number.
	maxStrangerAttempts = 256
	// stallTimeout is how long a small batch of chat can go unanswered before its destination
	// counts as down. The attempt continues.
	stallTimeout = 10 * time.Second
	// The longest pause after a failure is a share of the outage, between minBackoffLimit and timing.MaxReconnectDelay.
	// A short outage thus ends soon after its cause, and a long one costs little.
	minBackoffLimit      = 8 * time.Second
	outageBackoffDivisor = 60
)

// runScheduler starts the attempts that have waited for a time, until ctx ends. All
// others start in the call that makes them due.
func (q *Queue) runScheduler(ctx context.Context) {
	for {
		now := q.options.ExpiryClock.Now()
		q.mutex.Lock()
		for len(q.timers) > 0 && !q.timers[0].wakeAt.After(now) {
			q.schedule(q.timers[0], now)
		}
		var deadline time.Time
		if len(q.timers) > 0 {
			deadline = q.timers[0].wakeAt
		}
		q.sleepUntil = deadline
		select {
		case <-q.wakeScheduler: // Any signal is from before this reading of the timers.
		default:
		}
		q.mutex.Unlock()
		if q.options.ExpiryClock.WaitUntil(ctx, deadline, q.wakeScheduler) != nil {
			return
		}
	}
}

// schedule starts the attempts of d that are due, and sets its timer for the next
// one. Call it after any change of d. The caller holds q.mutex.
func (q *Queue) schedule(d *destination, now time.Time) {
	if q.startAttempt == nil {
		return
	}
	var wakeAt time.Time
	// isDue lowers wakeAt to a deadline that is not.
	isDue := func(deadline time.Time) bool {
		if deadline.After(now) {
			wakeAt = clock.Earliest(wakeAt, deadline)
		}
		return !deadline.After(now)
	}
	isMonitored := d.isMonitored(now) && d.domain != q.options.Domain
	if chat := &d.streams[StreamChat]; isMonitored && !chat.isRunning && isDue(d.pingAt) {
		chat.needsPing, d.pingAt = true, computePingTime(now)
	}
	for kind := range d.streams {
		s := &d.streams[kind]
		s.needsProbe, s.needsPing = s.needsProbe && (isMonitored || s.hasPending()), s.needsPing && isMonitored
		if !s.isRunning && (s.needsProbe || s.needsPing || s.recovered != nil || s.hasPending()) && isDue(s.resumeAt) && isDue(q.getSendTime(s, now)) {
			q.beginAttempt(s)
		}
		if s.isRunning && !s.stallAt.IsZero() && isDue(s.stallAt) {
			s.stallAt, d.isConnected = time.Time{}, false
			if d.downAt.IsZero() {
				q.markDown(d, "no answer", now)
				d.mayBeBusy = true // The attempt fails unless the destination shows progress.
			}
		}
	}
	if !d.downAt.IsZero() && !d.isOutageLong && isMonitored && isDue(d.downAt.Add(timing.OutageThreshold)) {
		d.isOutageLong = true
		q.markDirty(&d.streams[StreamChat])
	}
	q.setTimer(d, wakeAt)
}

// getSendTime lets a short batch of updates wait for the slot of its destination.
func (q *Queue) getSendTime(s *stream, now time.Time) time.Time {
	if s.kind != StreamUpdate || s.needsProbe || s.recovered != nil || s.hasFullBatch() || s.destination.domain == q.options.Domain ||
		len(s.sections) > 0 && s.sections[0].getSequence() <= q.windows[s.kind].flushedThrough {
		return now
	}
	if s.sendAt.IsZero() {
		s.sendAt = now.Add(q.options.Slots.reserveSendDelay(s.destination.domain))
	}
	return s.sendAt
}

func (q *Queue) beginAttempt(s *stream) {
	d := s.destination
	isStranger := !d.hasAnswered && d.getDeliveredAt().IsZero() && d.domain != q.options.Domain
	if isStranger && q.strangerAttemptCount >= maxStrangerAttempts {
		// The newest domain goes first, so that one message to many does not hold up
		// the next, and a retry goes last.
		if d.waiting == nil && s.failureCount == 0 {
			d.waiting = q.waitingStrangers.PushFront(d)
		} else if d.waiting == nil {
			d.waiting = q.waitingStrangers.PushBack(d)
		}
		return
	}
	if s.isRunning, s.isStrangerAttempt = true, isStranger; isStranger {
		q.strangerAttemptCount++
	}
	q.startAttempt(s)
}

// watchForStall has the destination of s count as down unless it answers within stallTimeout.
func (q *Queue) watchForStall(s *stream) {
	timeSource := q.options.ExpiryClock
	now := timeSource.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.destination.downAt.IsZero() {
		// Sockets do not get faster on a scaled clock.
		s.stallAt = now.Add(time.Duration(float64(timeSource.ShortenTimeout(stallTimeout)) * timeSource.Scale()))
		q.schedule(s.destination, now)
	}
}

// endAttempt is the counterpart of beginAttempt. The caller holds q.mutex.
func (q *Queue) endAttempt(s *stream, hasFailed bool, now time.Time) {
	d := s.destination
	if s.isRunning, s.stallAt = false, (time.Time{}); hasFailed {
		s.resumeAt = now.Add(clock.Backoff{Initial: time.Second, Max: d.computeBackoffLimit(now)}.Delay(s.failureCount))
		s.needsProbe = true
		s.failureCount++
	}
	s.grantTurns()
	q.offerRoom(d, now)
	if s.isStrangerAttempt {
		q.strangerAttemptCount--
		for q.strangerAttemptCount < maxStrangerAttempts && q.waitingStrangers.Len() > 0 {
			next := q.waitingStrangers.Remove(q.waitingStrangers.Front()).(*destination)
			next.waiting = nil
			q.schedule(next, now)
		}
	}
	q.schedule(d, now)
}

// markDown starts or continues an outage. The caller holds q.mutex.
func (q *Queue) markDown(d *destination, reason string, now time.Time) {
	d.wakeObservers()
	if d.lastError, d.observedAt, d.mayBeBusy = reason, now, false; !d.downAt.IsZero() {
		return
	}
	d.downAt, d.downSince = now, q.options.Clock.Now()
	if !d.loadedDownSince.IsZero() {
		d.downAt, d.downSince = now.Add(-timing.OutageThreshold), d.loadedDownSince
	}
	q.options.Logger.Debug("destination is unreachable", "domain", d.domain)
	var waiting []*entry
	for kind := range d.streams {
		for _, pending := range d.streams[kind].sections {
			waiting = append(waiting, pending.entry)
		}
	}
	if len(waiting) > 0 {
		go q.watchers.notifyEntries(waiting)
	}
}

// markUp ends an outage. The caller holds q.mutex.
func (q *Queue) markUp(d *destination, now time.Time) {
	if q.dropLoadedOutage(d); d.downAt.IsZero() {
		return
	}
	if d.isOutageLong {
		q.markDirty(&d.streams[StreamChat])
	}
	d.lastOutage, d.recoveredAt = now.Sub(d.downAt), now
	d.downAt, d.downSince, d.isOutageLong, d.lastError = time.Time{}, time.Time{}, false, ""
	for kind := range d.streams {
		if s := &d.streams[kind]; s.resumeAt.Sub(now) > minBackoffLimit {
			s.resumeAt = now
		}
	}
}

// setTimer removes the timer of d if wakeAt is zero. The caller holds q.mutex.
func (q *Queue) setTimer(d *destination, wakeAt time.Time) {
	switch d.wakeAt = wakeAt; {
	case wakeAt.IsZero() && d.heapIndex >= 0:
		heap.Remove(&q.timers, d.heapIndex)
	case wakeAt.IsZero():
	case d.heapIndex >= 0:
		heap.Fix(&q.timers, d.heapIndex)
	default:
		heap.Push(&q.timers, d)
	}
	if !wakeAt.IsZero() && (q.sleepUntil.IsZero() || wakeAt.Before(q.sleepUntil)) {
		q.sleepUntil = wakeAt
		signalWake(q.wakeScheduler)
	}
}

// destinationHeap implements heap.Interface. Its minimum has the earliest wakeAt.
type destinationHeap []*destination

func (h destinationHeap) Len() int { return len(h) }

func (h destinationHeap) Less(first, second int) bool {
	return h[first].wakeAt.Before(h[second].wakeAt)
}

func (h destinationHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *destinationHeap) Push(element any) {
	element.(*destination).heapIndex, *h = len(*h), append(*h, element.(*destination))
}

func (h *destinationHeap) Pop() any {
	last := (*h)[len(*h)-1]
	last.heapIndex, (*h)[len(*h)-1], *h = -1, nil, (*h)[:len(*h)-1]
	return last
}
