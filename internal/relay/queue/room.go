package queue

import "time"

// A stream of updates has two producers: the holder, and the drains with their forwards. Each may keep as much
// pending as the stream sends in turnDuration. They thus take turns, and a held update is sent well within its lease.
const (
	turnDuration               = 30 * time.Second
	minTurnBytes, maxTurnBytes = MaxBatchBytes / 4, 1 << 30
	// These apply until a full batch has shown the rate. The lease bounds what a wrong guess costs the holder.
	initialHeldBytes, initialForwardBytes = 8 * MaxBatchBytes, 2 * MaxBatchBytes
	// A producer that waits continues once 1/refillDivisor of its turn is free, so that its work comes in batches.
	refillDivisor = 4
)

// producer is an index of stream.pendingBytes.
type producer int

const (
	producerHolder producer = iota
	producerDrains
	producerCount
)

func (t Terms) getProducer() producer {
	if !t.IsTracked && (t.Origin.Kind == KindDrain || t.Origin.Kind == KindForwardedSlices) {
		return producerDrains
	}
	return producerHolder
}

// EstimateUpdateBytes returns about how much room an update for recipientCount mailboxes of one domain takes.
func EstimateUpdateBytes(recipientCount int) int64 {
	const payloadBytes, recipientBytes = 1024, 112
	return payloadBytes + recipientBytes*int64(recipientCount)
}

// The methods of stream require Queue.mutex.

func (s *stream) getTurnBytes(from producer) int64 {
	if s.isRateKnown {
		return s.turnBytes
	}
	return max(s.turnBytes, [producerCount]int64{producerHolder: initialHeldBytes, producerDrains: initialForwardBytes}[from])
}

// measureRate follows a batch of byteCount that took duration. One that left nothing waiting gives only a lower bound.
func (s *stream) measureRate(byteCount int64, duration time.Duration, hasBacklog bool) {
	if turnBytes := byteCount * int64(turnDuration) / int64(max(duration, time.Millisecond)); hasBacklog || turnBytes > s.turnBytes {
		s.turnBytes, s.isRateKnown = min(max(turnBytes, minTurnBytes), maxTurnBytes), s.isRateKnown || hasBacklog
	}
}

// returnRoom follows the result of sections.
func (s *stream) returnRoom(sections []*section) {
	for index := 0; index < len(sections) && s.kind == StreamUpdate; index++ {
		pending := &s.pendingBytes[sections[index].entry.terms.getProducer()]
		*pending = max(*pending-int64(sections[index].countBytes()), 0)
	}
}

// computeRoom returns how many more bytes from may append. A stream that is BacklogAge behind has none,
// which covers a rate that has fallen and the rows that a start has not counted.
func (s *stream) computeRoom(from producer, now time.Time) int64 {
	switch {
	case !s.hasPending():
		s.pendingBytes = [producerCount]int64{}
	case s.destination.downAt.IsZero() && now.Sub(s.getOldestQueuedAt()) > BacklogAge:
		return 0
	}
	return max(s.getTurnBytes(from)-s.pendingBytes[from], 0)
}

// canRefill reports whether from, which is about to append reservedBytes, should stop waiting.
func (s *stream) canRefill(from producer, reservedBytes int64, now time.Time) bool {
	return s.computeRoom(from, now)-reservedBytes >= s.getTurnBytes(from)/refillDivisor
}

// RequestRoom is GetDestination for a holder that has updates waiting, and is about to append reservedBytes of
// others. UpdateRoom is what remains for them, or 0 if that is little or domain is down. The functions of
// WatchRoom are called when there may be more.
func (q *Queue) RequestRoom(domain string, reservedBytes int64) Destination {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state, d := q.describeDestination(domain, now), q.destinations[domain]
	if state.UpdateRoom = max(state.UpdateRoom-reservedBytes, 0); d == nil {
		return state
	}
	if d.isRoomRequested = true; !d.downAt.IsZero() || !d.streams[StreamUpdate].canRefill(producerHolder, reservedBytes, now) {
		state.UpdateRoom = 0
	}
	return state
}

// offerRoom wakes the producers that wait for d, after an attempt. The caller holds q.mutex.
func (q *Queue) offerRoom(d *destination, now time.Time) {
	s := &d.streams[StreamUpdate]
	if d.isRoomRequested && d.downAt.IsZero() && s.canRefill(producerHolder, 0, now) {
		d.isRoomRequested = false
		for _, notify := range q.watchers.forRoom {
			go notify(d.domain)
		}
	}
	if s.nextForwardKey != nil && s.canRefill(producerDrains, 0, now) {
		q.forwardTurns[s] = true
		signalWake(q.wakeForwards)
	}
}
