package queue

import (
	"cmp"
	"container/list"
	"iter"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	// pingInterval is the longest silence towards a destination that has recent mail. It
	// bounds the time to notice that the destination has died or lost mail.
	pingInterval = 5 * time.Minute
	// pingAlignment is the interval to which a ping is rounded down, so that pings share wake-ups on both sides.
	pingAlignment = time.Minute
	// watchDuration is how long Probe keeps a destination checked.
	watchDuration = 20 * time.Minute
)

// destination is the state of one domain in memory. It exists while the domain has
// pending mail, has confirmed mail within timing.ReceiptLifetime, or is watched. Its times
// are on the expiry clock.
type destination struct {
	// The first fields share a cache line, because an upload reads them for each of its domains.

	// downSince is downAt on the wall clock.
	downSince, watchedUntil time.Time
	// heapIndex is the position in Queue.timers, or -1.
	heapIndex int
	// isConnected is true if the latest attempt got a result, which it can during an outage; see
	// markDownWithResults. hasAnswered is true if a server has answered any.
	isConnected, hasAnswered bool

	domain  string
	streams [StreamCount]stream
	pacer   pacer

	// isRoomRequested is true from a call of RequestRoom until its watchers are notified.
	isRoomRequested bool
	// epoch is the last one that it has shown in an answer or a request.
	epoch api.Epoch
	// lineage is nil unless the latest answer was from a relay that answers queries.
	lineage api.Lineage
	// isForeign is true if that answer was not from a Vostok relay.
	isForeign bool
	// observedAt is when that answer came or an attempt failed, or zero if the state may have changed since.
	observedAt time.Time
	// observed, unless nil, is closed at the next of these.
	observed chan struct{}
	// downAt is the start of the current outage.
	downAt time.Time
	// mayBeBusy is true if the latest failure of that outage is one that a working relay causes under overload.
	mayBeBusy bool
	// lastOutage and recoveredAt are as in Destination.
	lastOutage  time.Duration
	recoveredAt time.Time
	// savedDownSince is the value in tableOutages, or zero.
	savedDownSince time.Time
	// loadedDownSince is the start of an outage of the previous run, until the destination answers.
	loadedDownSince time.Time
	// isOutageLong is true once that has lasted for timing.OutageThreshold.
	isOutageLong            bool
	lastError, lastDeferral string
	pingAt, contactedAt     time.Time

	// wakeAt is when schedule must run again.
	wakeAt time.Time
	// waiting is the element in Queue.waitingStrangers, or nil.
	waiting *list.Element
}

// stream sends one kind of mail to one destination. Its pending sections are the rows
// in tableBacklog that are above its cursor, followed by sections.
type stream struct {
	destination *destination
	kind        Stream
	// The position of streamRow may be ahead of the stored one, but only by
	// sections that were delivered to every recipient under a mark.
	streamRow
	// changeCount grows with each change of the position that is not saved.
	changeCount uint64
	// settledCursor is the cursor from before the transaction settleVersion, and
	// previousSettleVersion the version from before it.
	settledCursor, previousSettleVersion uint64

	sections     []*section
	sectionBytes int
	// windowCount is the number of recipients in sections.
	windowCount int
	// droppedCount counts the sections that have left sections.
	droppedCount uint64
	// appendedThrough is the last sequence that has had a section for the stream, and takenThrough
	// the last that an attempt has taken, both since the queue was created.
	appendedThrough, takenThrough uint64
	// unreported are delivered sections whose origin is told when the cursor is saved.
	unreported []*section

	// turnBytes is what the stream sends in turnDuration, or a lower bound unless isRateKnown. pendingBytes
	// has what each producer has appended since the queue was created, and is still pending. Only StreamUpdate has these.
	turnBytes    int64
	isRateKnown  bool
	pendingBytes [producerCount]int64
	// nextForwardKey is nil unless forwards may be waiting for room. None has a lower key.
	nextForwardKey store.Key

	// isStrangerAttempt is true if the running attempt counts in Queue.strangerAttemptCount.
	isRunning, isStrangerAttempt bool
	// needsProbe is true if the next batch is empty, because the mark is in doubt.
	needsProbe bool
	// needsPing asks for an empty batch unless there is mail to send.
	needsPing bool
	// isMarkConfirmed is true once the destination has shown mark to this Queue.
	isMarkConfirmed bool
	// recovered, unless nil, is a reply whose mark is above markSequence.
	recovered *Reply
	// refuseThrough is the sequence through which the operator has purged the stream.
	refuseThrough uint64
	// failureCount and mismatchCount count attempts since the last one that made progress.
	failureCount, mismatchCount int
	// No attempt starts before resumeAt, and no short batch of updates before sendAt.
	// An attempt that is still running at stallAt counts as an outage.
	resumeAt, sendAt, stallAt time.Time

	// Only the running attempt uses the rest.

	// needsFence is true if a batch of updates has failed, or an earlier run may have sent one, and settleVersion has not risen since.
	needsFence bool
	recovery   recoveryStep
	// hasRecordedMark is true once recordRemoteMark has succeeded.
	hasRecordedMark bool
	// batchLimit, unless zero, bounds the messages of a batch. singleFailureCount counts
	// the failed batches that had only the first pending message.
	batchLimit, singleFailureCount int
	// reportedThrough has, for each deferral, the last row that has reached it.
	// None reaches the next before reportAt.
	reportedThrough [deferralDelayed + 1]uint64
	reportAt        time.Time
}

// The methods of stream and destination require Queue.mutex.

func (s *stream) hasRows() bool { return s.rows.backlogCount > 0 }

func (s *stream) hasPending() bool { return len(s.sections) > 0 || s.hasRows() }

func (s *stream) hasFullBatch() bool {
	return s.hasRows() || s.sectionBytes >= streamLimits[s.kind].batchBytes || s.windowCount >= MaxBatchRecipients
}

// getOldestQueuedAt returns when the first pending section was queued, or zero.
func (s *stream) getOldestQueuedAt() time.Time {
	if s.hasRows() {
		return s.rows.firstQueuedAt
	} else if len(s.sections) > 0 {
		return s.sections[0].entry.queuedAt
	}
	return time.Time{}
}

func (d *destination) hasBacklog(now time.Time) bool {
	oldest := d.streams[StreamUpdate].getOldestQueuedAt()
	return !oldest.IsZero() && now.Sub(oldest) > BacklogAge || d.streams[StreamUpdate].nextForwardKey != nil
}

// getDeliveredAt returns when the destination last confirmed mail, or zero.
func (d *destination) getDeliveredAt() (latest time.Time) {
	for kind := range d.streams {
		if deliveredAt := d.streams[kind].deliveredAt; deliveredAt.After(latest) {
			latest = deliveredAt
		}
	}
	return latest
}

// setEpoch has each stream read its mark if the destination may have been restored.
func (d *destination) setEpoch(epoch api.Epoch) {
	for kind := 0; kind < len(d.streams) && epoch != d.epoch; kind++ {
		d.streams[kind].needsProbe = d.streams[kind].needsProbe || !d.streams[kind].mark.IsZero()
	}
	d.epoch = epoch
}

// computePingTime returns when a destination that has answered at now is due for a ping.
func computePingTime(now time.Time) time.Time { return now.Add(pingInterval).Truncate(pingAlignment) }

// isMonitored reports whether anyone depends on knowing that the destination is up.
func (d *destination) isMonitored(now time.Time) bool {
	return now.Before(d.watchedUntil) || now.Sub(d.getDeliveredAt()) < timing.QueueLifetime
}

// isIdle reports whether nothing in memory or in another table refers to d. The caller holds q.mutex.
func (q *Queue) isIdle(d *destination) bool {
	for kind := range d.streams {
		s, items := &d.streams[kind], q.windows[kind].items
		if s.isRunning || s.hasRows() || len(items) > 0 && s.appendedThrough >= items[0].sequence || s.rows.deferredCount > 0 || len(s.unreported) > 0 {
			return false
		}
	}
	return true
}

// ensureDestination creates the destination if needed. The caller holds q.mutex.
func (q *Queue) ensureDestination(domain string) *destination {
	d := q.destinations[domain]
	if d == nil {
		domain = strings.Clone(domain) // It may be a part of a large string.
		d = &destination{domain: domain, heapIndex: -1, pingAt: computePingTime(q.options.ExpiryClock.Now())}
		for kind := range StreamCount {
			d.streams[kind].destination, d.streams[kind].kind = d, kind
		}
		if q.destinations[domain] = d; len(q.destinations) >= maxDestinations {
			signalWake(q.wakeCleanUp)
		}
	}
	return d
}

// markDirty has the next checkpoint save the position of s. The caller holds q.mutex.
func (q *Queue) markDirty(s *stream) {
	if s.changeCount++; len(q.dirtyStreams) == 0 {
		signalWake(q.wakeCheckpoint)
	}
	q.dirtyStreams[s] = true
}

// GetDestination returns the state of domain, without reading the store.
func (q *Queue) GetDestination(domain string) Destination {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.describeDestination(domain, now)
}

// FindOutages returns the DownSince of those of domains that are down, and not merely busy.
func (q *Queue) FindOutages(domains iter.Seq[string]) map[string]time.Time {
	now, outages := q.options.ExpiryClock.Now(), map[string]time.Time{}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for domain := range domains {
		if d := q.destinations[domain]; d != nil && !d.downSince.IsZero() && !q.describeDestination(domain, now).MayBeBusy {
			outages[domain] = d.downSince
		}
	}
	return outages
}

// describeDestination requires q.mutex.
func (q *Queue) describeDestination(domain string, now time.Time) Destination {
	state, d := Destination{IsConnected: domain == q.options.Domain, UpdateRoom: initialHeldBytes}, q.destinations[domain]
	if d == nil {
		return state
	}
	state.IsConnected, state.DownSince = state.IsConnected || d.isConnected && d.downAt.IsZero(), d.downSince
	state.HasBacklog, state.LastOutage, state.RecoveredAt = d.hasBacklog(now), d.lastOutage, d.recoveredAt
	if state.UpdateRoom = d.streams[StreamUpdate].computeRoom(producerHolder, now); !d.downAt.IsZero() {
		state.DownFor = now.Sub(d.downAt)
		state.MayBeBusy = d.mayBeBusy && state.DownFor < timing.OutageThreshold
	}
	return state
}

// Probe connects to those of domains whose state is unknown, and keeps checking all
// of them for 20 minutes. It does not wait.
func (q *Queue) Probe(domains ...string) {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, domain := range domains {
		if domain == q.options.Domain || !q.admitDestination(domain) {
			continue
		}
		d := q.ensureDestination(domain)
		// A domain that is connected and has a timer is being monitored.
		if d.watchedUntil = now.Add(watchDuration); d.isConnected && d.heapIndex >= 0 {
			continue
		}
		if !d.isConnected && d.downAt.IsZero() && !d.streams[StreamChat].isRunning {
			d.pingAt = now
		}
		q.schedule(d, now)
	}
}

// NoteRequest says that a relay has sent a batch. That shows as much as the reply to a
// ping, so of two idle relays only one sends those.
func (q *Queue) NoteRequest(domain string, epoch api.Epoch) {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.destinations[domain]
	if d == nil && len(q.destinations) < maxDestinations/2 {
		d = q.ensureDestination(domain)
	}
	if d != nil {
		q.dropLoadedOutage(d)
	}
	if d == nil || !d.downAt.IsZero() {
		return // Only an answer ends an outage, which may be one-way.
	}
	if d.isConnected = true; d.observed == nil { // Nobody waits for a probe.
		d.pingAt = now.Add(pingInterval + pingInterval/8).Truncate(pingAlignment / 2)
	}
	if epoch != d.epoch {
		d.setEpoch(epoch)
		d.observedAt = time.Time{}
		q.schedule(d, now)
	} else if d.lineage != nil && !d.observedAt.IsZero() {
		d.observedAt = now
	}
}

// NoteContact says that domain has asked to be checked, because it has started. Its streams stop
// waiting for their backoff.
func (q *Queue) NoteContact(domain string) {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.destinations[domain]
	if d == nil || q.isBlockedLocked(domain) {
		return
	}
	// A peer can cause one round of attempts per second.
	if now.Sub(d.contactedAt) >= time.Second {
		d.contactedAt, d.observedAt, d.streams[StreamChat].needsPing = now, time.Time{}, true
		q.resumeStreams(d, now)
	}
}

// Stats is a summary of the queue.
type Stats struct {
	// PendingDeliveries counts the recipients without a final result.
	PendingDeliveries int `json:"pending_deliveries"`
	// QuarantinedMessages counts the unreadable entries, whose recipients are unknown.
	QuarantinedMessages int `json:"quarantined_messages"`
	// OldestAge is the greatest OldestAge of Destinations.
	OldestAge time.Duration `json:"oldest_age_nanoseconds"`
	// Destinations have pending deliveries, and are sorted by most first.
	Destinations []DestinationStats `json:"destinations"`
}

// DestinationStats describes the queue of one domain.
type DestinationStats struct {
	Domain            string `json:"domain"`
	PendingDeliveries int    `json:"pending_deliveries"`
	// DeferredDeliveries counts those of them that wait for a retry because the
	// destination has deferred them, and the forwards that wait for room in its stream.
	DeferredDeliveries int `json:"deferred_deliveries"`
	// OldestAge is how long the oldest of the others has waited to be sent.
	OldestAge time.Duration `json:"oldest_age_nanoseconds"`
	// LastError says why the domain is unreachable, or else why it last deferred
	// a recipient. FailingSince is set only in the first case.
	LastError    string    `json:"last_error,omitempty"`
	FailingSince time.Time `json:"failing_since,omitzero"`
}

// Stats returns the current summary without reading the store.
func (q *Queue) Stats() Stats {
	var stats Stats
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	stats.QuarantinedMessages = q.quarantinedCount
	for _, d := range q.destinations {
		current := DestinationStats{Domain: d.domain, LastError: cmp.Or(d.lastError, d.lastDeferral), FailingSince: d.downSince}
		for kind := range d.streams {
			s := &d.streams[kind]
			current.PendingDeliveries += s.windowCount + s.rows.backlogCount + s.rows.deferredCount
			if current.DeferredDeliveries += s.rows.deferredCount; s.hasPending() {
				current.OldestAge = max(current.OldestAge, now.Sub(s.getOldestQueuedAt()))
			}
		}
		if current.PendingDeliveries > 0 {
			stats.PendingDeliveries, stats.OldestAge = stats.PendingDeliveries+current.PendingDeliveries, max(stats.OldestAge, current.OldestAge)
			stats.Destinations = append(stats.Destinations, current)
		}
	}
	q.mutex.Unlock()
	slices.SortFunc(stats.Destinations, func(a, b DestinationStats) int {
		return cmp.Or(cmp.Compare(b.PendingDeliveries, a.PendingDeliveries), cmp.Compare(a.Domain, b.Domain))
	})
	return stats
}
