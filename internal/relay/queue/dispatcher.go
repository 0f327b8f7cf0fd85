package queue

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxChatBatches may be in flight to one destination. Updates have their own
	// slots, so chat never waits behind them and they never starve.
	maxChatBatches = 4
	// maxChatMessages keeps a batch short, since each message needs a signature.
	maxChatMessages = 16
	// maxUpdateMessages bounds the memory of a relay that sends to all its
	// destinations at once. It would cap a drain, whose updates have one
	// recipient each, so maxLargeBatches batches of a backlog may exceed it. Only
	// such a batch may start while another is in flight.
	maxUpdateMessages, maxLargeBatches = 128, 16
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
	// updateSlot, unless zero, is when the next update batch starts. It is not
	// reserved while hasUpdateBacklog.
	updateSlot       time.Time
	hasUpdateBacklog bool
	// updateWindow has the update batches from the oldest in flight to the newest.
	updateWindow []*batch
	// hasUpdateFailed is true from a failed update batch until a retry succeeds.
	hasUpdateFailed bool
}

// batch is one call of the transport.
type batch struct {
	class      envelope.Class
	entries    []*entry
	startedAt  time.Time
	hasBacklog bool
	isRetry    bool
	// isPipelined is true for an update batch that starts while another is in flight.
	isPipelined bool
	// isLarge is true if the batch holds an element of largeBatches.
	isLarge    bool
	isFinished bool
	// recordedCount entries have their results recorded. The others remain
	// in tableReady because of err.
	recordedCount int
	err           error
}

func (q *Queue) runDispatcher(ctx context.Context, d *destination) {
	p := &dispatcher{
		queue: q, destination: d, inFlight: map[string]bool{},
		finished: make(chan *batch, maxChatBatches+MaxUpdateBatches),
	}
	for {
		for len(p.finished) > 0 {
			p.finishBatch(ctx, <-p.finished)
		}
		deadline := p.resumeAt
		if !q.options.Clock.Now().Before(p.resumeAt) {
			p.resumeAt = time.Time{}
			p.startChatBatches(ctx)
			p.startUpdateBatch(ctx)
			if deadline = p.resumeAt; len(p.updateWindow) == 0 {
				deadline = cmp.Or(deadline, p.updateSlot)
			}
		}
		if len(p.inFlight) == 0 && p.stopIfIdle() {
			return
		}
		if q.options.Clock.WaitUntil(ctx, deadline, d.wake) != nil {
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

func (p *dispatcher) startChatBatches(ctx context.Context) {
	limit := 1
	if p.isReachable {
		limit = maxChatBatches
	}
	for p.batchCount[envelope.Chat] < limit && p.hasUnsentChat() {
		if p.startBatch(ctx, envelope.Chat, maxChatMessages) == nil {
			return
		}
	}
}

func (p *dispatcher) hasUnsentChat() bool {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	return p.destination.hasUnsent(envelope.Chat)
}

// startUpdateBatch waits for the slot of the destination, unless a batch is full.
func (p *dispatcher) startUpdateBatch(ctx context.Context) {
	q := p.queue
	q.mutex.Lock()
	hasEntries, bufferedCount := p.destination.hasUnsent(envelope.Update), len(p.destination.buffers[envelope.Update])
	q.mutex.Unlock()
	if !hasEntries {
		return
	}
	isPipelined, isDue := len(p.updateWindow) > 0, p.hasUpdateBacklog || p.failureCount > 0 || bufferedCount >= MaxBatchMessages
	if !isDue {
		// The slot is reserved during the previous batch, so that none is skipped.
		if slots := q.options.Slots; p.updateSlot.IsZero() || p.updateSlot.Sub(q.options.Clock.Now()) > slots.interval { // The clock may have stepped back.
			p.updateSlot = slots.reserveSendTime(p.destination.domain)
		}
		isDue = !q.options.Clock.Now().Before(p.updateSlot)
	}
	if !isDue || isPipelined && (!p.hasUpdateBacklog || p.hasUpdateFailed || !p.isReachable || len(p.updateWindow) == MaxUpdateBatches) {
		return
	}
	maxMessages, isLarge := maxUpdateMessages, false
	// A failing destination could keep a large batch from the others for a whole timeout.
	if (p.hasUpdateBacklog || bufferedCount > maxUpdateMessages) && !p.hasUpdateFailed {
		select {
		case q.largeBatches <- struct{}{}:
			maxMessages, isLarge = MaxBatchMessages, true
		default:
			if isPipelined {
				return
			}
		}
	}
	b := p.startBatch(ctx, envelope.Update, maxMessages)
	p.updateSlot, p.hasUpdateBacklog = time.Time{}, b != nil && b.hasBacklog
	if b != nil {
		b.isLarge, p.updateWindow = isLarge, append(p.updateWindow, b)
	} else if isLarge {
		<-q.largeBatches
	}
	if p.hasUpdateBacklog {
		signalWake(p.destination.wake) // Chat goes before the next batch.
	}
}

func (p *dispatcher) finishUpdateBatch(b *batch) {
	if b.isFinished = true; b.isLarge {
		<-p.queue.largeBatches
	}
	for len(p.updateWindow) > 0 && p.updateWindow[0].isFinished {
		p.updateWindow = slices.Delete(p.updateWindow, 0, 1)
	}
	p.hasUpdateFailed = b.err != nil || p.hasUpdateFailed && !b.isRetry
}

// startBatch returns nil if there is nothing to send.
func (p *dispatcher) startBatch(ctx context.Context, class envelope.Class, maxMessages int) *batch {
	if p.failureCount > 1 {
		maxMessages = 1 // A probe should cost little.
	}
	var messageCount, recipientCount, byteCount int
	entries, hasBacklog, err := p.readEntries(ctx, class, cursorSend, func(e *entry) bool {
		messageCount, recipientCount, byteCount = messageCount+1, recipientCount+len(e.Recipients), byteCount+e.size
		return messageCount == 1 || messageCount <= maxMessages && recipientCount <= MaxBatchRecipients && byteCount <= MaxBatchBytes
	})
	if err != nil {
		p.queue.logStoreError(ctx, err)
		p.startBackoff()
	}
	if len(entries) == 0 {
		return nil
	}
	for _, e := range entries {
		p.inFlight[string(e.key)] = true
	}
	p.batchCount[class]++
	b := &batch{class: class, entries: entries, hasBacklog: hasBacklog, startedAt: p.queue.options.Clock.Now()}
	if class == envelope.Update {
		b.isRetry, b.isPipelined = p.hasUpdateFailed, len(p.updateWindow) > 0
	}
	go func() {
		p.queue.sendBatch(ctx, b)
		p.finished <- b
		signalWake(p.destination.wake)
	}()
	return b
}

// readEntries returns the entries that are not in flight, up to the first that
// admit rejects, and advances the cursor past them.
func (p *dispatcher) readEntries(ctx context.Context, class envelope.Class, id cursorID, admit func(*entry) bool) (entries []*entry, hasMore bool, err error) {
	q, d := p.queue, p.destination
	q.mutex.Lock()
	if id == cursorSend && d.cursors[class][id] == nil {
		defer q.mutex.Unlock()
		entries = q.takeBuffered(d, class, admit)
		return entries, d.hasUnsent(class), nil
	}
	q.spillBuffer(d, class)
	lower := d.cursors[class][id]
	d.isScanning = lower != nil
	d.cursors[class][id] = nil // A commit during the scan rewinds it again.
	q.mutex.Unlock()
	if lower == nil {
		return nil, false, nil
	}
	var next store.Key
	var maxID uint64
	readAt := q.options.Clock.Now()
	err = q.options.Store.View(ctx, func(reader store.Reader) error {
		return scanEntries(reader, lower, buildReadyPrefix(d.domain, class).End(), func(e *entry) bool {
			if p.inFlight[string(e.key)] {
				return true
			}
			if !admit(e) {
				next = e.key
				return false
			}
			e.readAt = readAt
			entries, maxID = append(entries, e), max(maxID, e.id)
			return true
		})
	})
	if err != nil {
		entries, next = nil, lower
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d.rewindCursor(class, id, next)
	d.isScanning, d.maxScannedID = false, max(d.maxScannedID, maxID)
	return entries, next != nil, err
}

func (p *dispatcher) rewindCursor(class envelope.Class, id cursorID, key store.Key) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.destination.rewindCursor(class, id, key)
}

func (p *dispatcher) finishBatch(ctx context.Context, b *batch) {
	p.batchCount[b.class]--
	if b.class == envelope.Update {
		p.finishUpdateBatch(b)
	}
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
	for _, e := range b.entries[b.recordedCount:] {
		for id := range cursorCount {
			p.rewindCursor(b.class, id, e.key)
		}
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
			entryCount := 0
			entries, _, err := p.readEntries(ctx, class, id, func(e *entry) bool {
				entryCount++
				return entryCount <= maxPageEntries && probedAt.Sub(e.createdAt) >= minAges[id]
			})
			if err != nil {
				return err
			}
			if len(entries) == 0 {
				id--
				continue
			}
			err = p.queue.options.Store.Update(ctx, func(tx *store.Tx) error {
				for _, e := range entries {
					if err := p.queue.recordResults(tx, *e, slices.Repeat(deferral, len(e.Recipients)), probedAt, false); err != nil {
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
