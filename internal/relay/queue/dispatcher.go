package queue

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxBatchesInFlight applies to each class of each destination, so chat
	// never waits behind updates and updates never starve.
	maxBatchesInFlight = 4
	// maxBatchEntries is the number of entries per call of the transport.
	maxBatchEntries = 16
	// maxPageEntries is the number of entries per housekeeping transaction.
	maxPageEntries = 256
)

// dispatcher is the goroutine that decides what one destination is sent and
// when. It runs while the destination has ready entries.
type dispatcher struct {
	queue       *Queue
	destination *destination
	finished    chan *batch

	// inFlight has the keys of the entries that a batch owns. Only the
	// dispatcher changes it, between its scans, so a scan cannot return an
	// entry that a batch has already deleted.
	inFlight   map[string]bool
	batchCount [classCount]int
	// isReachable is set by a success. Without it, one batch per class probes.
	isReachable  bool
	failureCount int
	lastFailure  time.Time
	resumeAt     time.Time
}

// batch is one call of the transport.
type batch struct {
	class     envelope.Class
	entries   []*entry
	startedAt time.Time
	// recordedCount entries have their results recorded. The others remain
	// in tableReady because of err.
	recordedCount int
	err           error
}

func (q *Queue) runDispatcher(ctx context.Context, d *destination) {
	p := &dispatcher{
		queue: q, destination: d, inFlight: map[string]bool{},
		finished: make(chan *batch, int(classCount)*maxBatchesInFlight),
	}
	for {
		for len(p.finished) > 0 {
			p.finishBatch(ctx, <-p.finished)
		}
		if !p.queue.options.Clock.Now().Before(p.resumeAt) {
			p.resumeAt = time.Time{}
			p.startBatches(ctx, envelope.Chat)
			p.startBatches(ctx, envelope.Update)
		}
		if len(p.inFlight) == 0 && p.stopIfIdle() {
			return
		}
		if q.options.Clock.WaitUntil(ctx, p.resumeAt, d.wake) != nil {
			break
		}
	}
	for range p.batchCount[envelope.Chat] + p.batchCount[envelope.Update] {
		<-p.finished
	}
}

func (p *dispatcher) stopIfIdle() bool {
	q, d := p.queue, p.destination
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !d.isIdle() {
		return false
	}
	d.hasDispatcher, d.cursors = false, [classCount][cursorCount]store.Key{}
	q.removeIfUnused(d)
	return true
}

func (p *dispatcher) startBatches(ctx context.Context, class envelope.Class) {
	limit := 1
	if p.isReachable {
		limit = maxBatchesInFlight
	}
	for p.batchCount[class] < limit && ctx.Err() == nil {
		entries, err := p.readEntries(ctx, class, cursorSend, maxBatchEntries, time.Time{})
		if err != nil {
			p.queue.logStoreError(ctx, err)
			p.startBackoff()
		}
		if len(entries) == 0 {
			return
		}
		for _, e := range entries {
			p.inFlight[string(e.key)] = true
		}
		p.batchCount[class]++
		b := &batch{class: class, entries: entries, startedAt: p.queue.options.Clock.Now()}
		go func() {
			p.queue.sendBatch(ctx, b)
			p.finished <- b
			signalWake(p.destination.wake)
		}()
	}
}

// readEntries returns up to limit entries that are not in flight, and advances
// the cursor past them. Unless createdBy is zero, it stops at a later entry.
func (p *dispatcher) readEntries(ctx context.Context, class envelope.Class, id cursorID, limit int, createdBy time.Time) ([]*entry, error) {
	q, d := p.queue, p.destination
	q.mutex.Lock()
	lower := d.cursors[class][id]
	d.cursors[class][id] = nil // A commit during the scan rewinds it again.
	q.mutex.Unlock()
	if lower == nil {
		return nil, nil
	}
	var entries []*entry
	var next store.Key
	err := q.options.Store.View(ctx, func(reader store.Reader) error {
		return scanEntries(reader, lower, buildReadyPrefix(d.domain, class).End(), func(e *entry) bool {
			if len(entries) == limit || (!createdBy.IsZero() && e.createdAt.After(createdBy)) {
				next = e.key
				return false
			}
			if !p.inFlight[string(e.key)] {
				entries = append(entries, e)
			}
			return true
		})
	})
	if err != nil {
		entries, next = nil, lower
	}
	p.rewindCursor(class, id, next)
	return entries, err
}

func (p *dispatcher) rewindCursor(class envelope.Class, id cursorID, key store.Key) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.destination.rewindCursor(class, id, key)
}

func (p *dispatcher) finishBatch(ctx context.Context, b *batch) {
	p.batchCount[b.class]--
	for _, e := range b.entries {
		delete(p.inFlight, string(e.key))
	}
	if b.err == nil {
		p.isReachable, p.failureCount, p.resumeAt = true, 0, time.Time{}
		p.setLastError("")
		return
	}
	if ctx.Err() != nil {
		return
	}
	for id := range cursorCount {
		p.rewindCursor(b.class, id, b.entries[b.recordedCount].key)
	}
	if b.recordedCount > 0 {
		p.failureCount = 0
	}
	// Concurrent batches that fail together count as one failure.
	if !b.startedAt.Before(p.lastFailure) || p.resumeAt.IsZero() {
		p.startBackoff()
	}
	reason := dsn.SanitizeText(b.err.Error())
	p.setLastError(reason)
	if err := p.reportUnreachable(ctx, reason, b.startedAt); err != nil {
		p.queue.logStoreError(ctx, err)
	}
}

// startBackoff pauses the destination. The short maximum costs one connection
// attempt per dead domain and class, however much mail is waiting.
func (p *dispatcher) startBackoff() {
	backoff := clock.Backoff{Initial: time.Second, Max: 30 * time.Second}
	p.lastFailure = p.queue.options.Clock.Now()
	p.resumeAt = p.lastFailure.Add(backoff.Delay(p.failureCount))
	p.isReachable = false
	p.failureCount++
}

func (p *dispatcher) setLastError(reason string) {
	q, d := p.queue, p.destination
	q.mutex.Lock()
	startsFailing := reason != "" && d.lastError == ""
	if startsFailing {
		d.failingSince = p.lastFailure
	} else if reason == "" {
		d.failingSince = time.Time{}
	}
	d.lastError = reason
	q.mutex.Unlock()
	if startsFailing {
		q.options.Logger.Debug("destination is unreachable", "domain", d.domain)
	}
}

// reportUnreachable applies a failed probe to the entries that have become
// deferred, delayed or expired since the previous one. Each waiting entry is
// therefore read three times, not once per probe.
func (p *dispatcher) reportUnreachable(ctx context.Context, reason string, probedAt time.Time) error {
	deferral := []envelope.Result{envelope.NewResult(451, "4.4.1 "+reason)}
	minAges := [cursorCount]time.Duration{cursorDelay: DelayThreshold, cursorExpiry: Lifetime}
	for class := range classCount {
		for id := cursorExpiry; id >= cursorDeferral; {
			entries, err := p.readEntries(ctx, class, id, maxPageEntries, probedAt.Add(-minAges[id]))
			if err != nil {
				return err
			}
			if len(entries) == 0 {
				id--
				continue
			}
			err = p.queue.options.Store.Update(ctx, func(tx *store.Tx) error {
				for _, e := range entries {
					if err := p.queue.recordResults(tx, *e, slices.Repeat(deferral, len(e.recipients)), probedAt, false); err != nil {
						return err
					}
				}
				return nil
			})
			if err != nil {
				p.rewindCursor(class, id, entries[0].key)
				return err
			}
		}
	}
	return nil
}
