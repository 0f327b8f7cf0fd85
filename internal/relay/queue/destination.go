package queue

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const classCount = envelope.Update + 1

// A cursor is a lower bound on the ready entries of one destination and class
// that a reader has not yet seen; nil means that there are none. Cursors keep
// scans from stepping over the tombstones of delivered entries.
type cursorID int

const (
	// cursorSend bounds the entries that are not in flight.
	cursorSend cursorID = iota
	// The other cursors bound the entries of an unreachable destination whose
	// deferral, delay and expiry are not yet reported.
	cursorDeferral
	cursorDelay
	cursorExpiry
	cursorCount
)

// destination is the in-memory state of one domain, guarded by Queue.mutex. It
// exists while the domain has pending recipients or a dispatcher.
type destination struct {
	domain string
	wake   chan struct{}

	hasDispatcher bool
	cursors       [classCount][cursorCount]store.Key
	buffers       [classCount][]*entry
	isScanning    bool
	maxScannedID  uint64
	pendingCount  int
	// deferredCount counts the pending recipients that are in tableRetry.
	deferredCount int
	lastDeferral  string
	lastError     string
	failingSince  time.Time
}

func (d *destination) rewindCursor(class envelope.Class, id cursorID, key store.Key) {
	if cursor := &d.cursors[class][id]; key != nil && (*cursor == nil || bytes.Compare(key, *cursor) < 0) {
		*cursor = key
	}
}

// ensureDestination creates the destination if needed. The caller holds q.mutex.
func (q *Queue) ensureDestination(domain string) *destination {
	d := q.destinations[domain]
	if d == nil {
		d = &destination{domain: domain, wake: make(chan struct{}, 1)}
		q.destinations[domain] = d
	}
	return d
}

// removeIfUnused frees an empty destination. The caller holds q.mutex.
func (q *Queue) removeIfUnused(d *destination) {
	if d.pendingCount == 0 && !d.hasDispatcher && d.isIdle() {
		delete(q.destinations, d.domain)
	}
}

func (d *destination) isIdle() bool {
	return !d.hasUnsent(envelope.Chat) && !d.hasUnsent(envelope.Update)
}

func (q *Queue) addPending(domain string, recipientCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.ensureDestination(domain)
	d.pendingCount += recipientCount
	q.removeIfUnused(d)
}

// addDeferred requires that the recipients are counted as pending.
func (q *Queue) addDeferred(domain string, recipientCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ensureDestination(domain).deferredCount += recipientCount
}

func (q *Queue) setLastDeferral(domain, reason string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d := q.destinations[domain]; d != nil {
		d.lastDeferral = reason
	}
}

// markReady tells the dispatcher of e's destination that e is in tableReady.
func (q *Queue) markReady(e *entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.ensureDestination(e.domain)
	first, isSlotAwaited := cursorSend, e.Class == envelope.Update && d.hasUnsent(envelope.Update)
	if q.tryBuffer(d, e) {
		first++
	}
	for id := first; id < cursorCount; id++ {
		d.rewindCursor(e.Class, id, e.key)
	}
	switch {
	case !d.hasDispatcher && q.startDispatcher != nil:
		q.startDispatcher(d)
	case !isSlotAwaited || len(d.buffers[envelope.Update]) == MaxBatchMessages:
		signalWake(d.wake) // Any other update changes no decision.
	}
}

// Stats is a summary of the queue.
type Stats struct {
	// PendingDeliveries counts the recipients without a final result.
	PendingDeliveries int `json:"pending_deliveries"`
	// PendingForwards counts those of them that a drain has forwarded.
	PendingForwards int `json:"pending_forwards"`
	// Destinations have pending deliveries, and are sorted by most first.
	Destinations []DestinationStats `json:"destinations"`
}

// DestinationStats describes the queue of one domain.
type DestinationStats struct {
	Domain            string `json:"domain"`
	PendingDeliveries int    `json:"pending_deliveries"`
	// DeferredDeliveries counts those of them that wait for a retry because the
	// destination has deferred them.
	DeferredDeliveries int `json:"deferred_deliveries"`
	// LastError says why the domain is unreachable, or else why it last deferred
	// a recipient. FailingSince is set only in the first case.
	LastError    string    `json:"last_error,omitempty"`
	FailingSince time.Time `json:"failing_since,omitzero"`
}

// Stats returns the current summary without reading the store.
func (q *Queue) Stats() Stats {
	var stats Stats
	q.mutex.Lock()
	for _, d := range q.destinations {
		if d.pendingCount > 0 {
			stats.PendingDeliveries += d.pendingCount
			stats.Destinations = append(stats.Destinations, DestinationStats{
				Domain: d.domain, PendingDeliveries: d.pendingCount, DeferredDeliveries: d.deferredCount,
				LastError: cmp.Or(d.lastError, d.lastDeferral), FailingSince: d.failingSince,
			})
		}
	}
	q.mutex.Unlock()
	stats.PendingForwards = stats.PendingDeliveries
	slices.SortFunc(stats.Destinations, func(a, b DestinationStats) int {
		return cmp.Or(cmp.Compare(b.PendingDeliveries, a.PendingDeliveries), cmp.Compare(a.Domain, b.Domain))
	})
	return stats
}
