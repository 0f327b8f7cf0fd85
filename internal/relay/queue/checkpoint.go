package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

const (
	// A checkpoint follows checkpointInterval after there is something to save, and then
	// waits up to checkpointDelay for a commit that happens anyway.
	checkpointInterval, checkpointDelay = 2 * time.Second, 25 * time.Second
	// One checkpoint ends at any of these limits.
	maxCheckpointEntries, maxCheckpointRows, maxCheckpointBytes = 4096, 1024, 4 << 20
	// maxCopiedBytes bounds the copies of an entry's data in its rows. Past it they share a blob.
	maxCopiedBytes = 4 << 10
)

var backlogRowCount = counter.New("queue_rows", "Rows that the queue has written for lagging destinations and deferred recipients.")

// checkpoint saves cursors, and removes the finished and the oldest entries from the log. The
// sections of those that are still pending move to tableBacklog.
type checkpoint struct {
	streams map[*stream]*savedStream
	entries []truncatedEntry
	// outages has the changes of tableOutages. A zero time deletes the row.
	outages map[*destination]time.Time
	hasMore bool
}

type savedStream struct {
	position    position
	changeCount uint64
	unreported  []*section
	// added are the new rows, and rows the summary with them.
	added []*entry
	rows  rowSummary
}

type truncatedEntry struct {
	item    *logItem
	pending []*section
}

func (q *Queue) runCheckpoints(ctx context.Context) {
	timeSource := q.options.ExpiryClock
	for {
		q.mutex.Lock()
		isIdle := len(q.dirtyStreams) == 0
		for kind := range q.windows {
			isIdle = isIdle && len(q.windows[kind].items) == 0
		}
		q.mutex.Unlock()
		if isIdle && timeSource.WaitUntil(ctx, time.Time{}, q.wakeCheckpoint) != nil {
			return
		}
		deadline := timeSource.Now().Add(checkpointInterval)
		if timeSource.WaitUntil(ctx, deadline, q.hastenCheckpoint) != nil {
			return
		}
		isCrowded := q.classifyLagging()
		if !q.hasCheckpointWork() {
			continue
		}
		var err error
		if isCrowded || timeSource.Now().Before(deadline) {
			err = q.options.Store.UpdateWithin(ctx, q.options.Slots.getRecordDelay(), q.writeCheckpoint)
		} else {
			err = q.commitLazily(ctx)
		}
		if err != nil {
			q.logStoreError(ctx, err)
			_ = timeSource.Sleep(ctx, checkpointInterval)
		}
	}
}

// commitLazily writes a checkpoint with the next commit of the store. It causes one
// after checkpointDelay, when the checkpoint is hastened, and when ctx ends.
func (q *Queue) commitLazily(ctx context.Context) error {
	timeSource, database := q.options.ExpiryClock, q.options.Store
	waiting, stopWaiting := context.WithCancel(ctx)
	finished := make(chan error, 1)
	go func() {
		finished <- database.UpdateWithin(context.WithoutCancel(ctx), timeSource.ToRealDuration(checkpointDelay), q.writeCheckpoint)
		stopWaiting()
	}()
	_ = timeSource.WaitUntil(waiting, timeSource.Now().Add(checkpointDelay), q.hastenCheckpoint)
	for len(finished) == 0 {
		// This can overtake the checkpoint, which then needs another.
		_ = database.Update(context.WithoutCancel(ctx), func(*store.Tx) error { return nil })
		select {
		case err := <-finished:
			return err
		case <-time.After(10 * time.Millisecond):
		}
	}
	return <-finished
}

func (q *Queue) hasCheckpointWork() bool {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	hasWork := len(q.dirtyStreams) > 0
	for kind := 0; kind < len(q.windows) && !hasWork; kind++ {
		w := &q.windows[kind]
		hasWork = w.countEvicted(now) > 0 || slices.ContainsFunc(w.items, func(item *logItem) bool { return item.entry == nil })
	}
	return hasWork
}

func (q *Queue) planCheckpoint() *checkpoint {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	plan := &checkpoint{streams: make(map[*stream]*savedStream, len(q.dirtyStreams)), outages: map[*destination]time.Time{}}
	addStream := func(s *stream) {
		if plan.streams[s] == nil {
			plan.streams[s] = &savedStream{position: s.position, changeCount: s.changeCount, unreported: s.unreported}
		}
	}
	for s := range q.dirtyStreams {
		addStream(s)
		if d := s.destination; !d.getLongOutageStart().Equal(d.savedDownSince) {
			plan.outages[d] = d.getLongOutageStart()
		}
	}
	for kind := range q.windows {
		w := &q.windows[kind]
		evictedCount, entryCount, rowCount, rowBytes := w.countEvicted(now), 0, 0, 0
		for index, item := range w.items {
			if item.entry != nil && index >= evictedCount {
				continue
			} else if entryCount++; entryCount > maxCheckpointEntries || rowCount >= maxCheckpointRows || rowBytes >= maxCheckpointBytes/int(StreamCount) {
				plan.hasMore = true
				break
			}
			truncated := truncatedEntry{item: item}
			for each := range item.iteratePending {
				truncated.pending = append(truncated.pending, each)
				rowCount, rowBytes = rowCount+1, rowBytes+len(each.packed)+len(each.entry.Envelope.Data)
				addStream(each.stream)
			}
			plan.entries = append(plan.entries, truncated)
		}
	}
	return plan
}

// writeCheckpoint must not run again before it has committed or failed.
func (q *Queue) writeCheckpoint(tx *store.Tx) error {
	plan := q.planCheckpoint()
	for s, saved := range plan.streams {
		if err := q.reportDelivered(tx, s, saved.unreported); err != nil {
			return err
		}
	}
	for _, truncated := range plan.entries {
		if err := q.truncateEntry(tx, plan, truncated); err != nil {
			return err
		}
	}
	for s, saved := range plan.streams {
		row, err := updateStreamRow(tx, s.destination.domain, s.kind, func(row *streamRow) error {
			// A settlement of the same commit has saved a later position.
			if row.settleVersion <= saved.position.settleVersion {
				row.position = saved.position
			}
			for _, added := range saved.added {
				if row.rows.lastSequence = added.Ticket.Sequence; row.rows.backlogCount == 0 {
					row.rows.firstSequence, row.rows.firstQueuedAt = added.Ticket.Sequence, added.queuedAt
				}
				row.rows.backlogCount += added.sections[0].count
			}
			return nil
		})
		if saved.rows = row.rows; err != nil {
			return err
		}
	}
	for d, downSince := range plan.outages {
		saveOutage(tx, d.domain, downSince)
	}
	tx.OnCommit(func() { q.applyCheckpoint(plan) })
	return nil
}

func (q *Queue) truncateEntry(tx *store.Tx, plan *checkpoint, truncated truncatedEntry) error {
	if len(truncated.pending) == 0 {
		return deleteLogRow(tx, truncated.item)
	}
	message, sharerCount := truncated.pending[0].entry.Envelope, len(truncated.pending)
	var err error
	switch {
	case message.HasBody():
		err = tx.RetainBlob(message.Body.ID, sharerCount)
	case (sharerCount-1)*len(message.Data) > maxCopiedBytes && tx.CheckSpace() == nil:
		message.Body.ID, err = tx.PutBlob(message.Data, sharerCount)
		message.Body.Size, message.Data = int64(len(message.Data)), nil
	}
	for _, pending := range truncated.pending {
		s, row := pending.stream, pending.buildRow(message, sharerCount)
		tx.Set(buildStreamKey(tableBacklog, s.destination.domain, s.kind).AppendUint64(row.Ticket.Sequence), row.encode())
		plan.streams[s].added = append(plan.streams[s].added, row)
		err = errors.Join(err, addUsage(tx, row.getAccount(), row.charge), q.indexPending(tx, pending))
	}
	backlogRowCount.Add(sharerCount)
	return errors.Join(err, deleteLogRow(tx, truncated.item))
}

func (q *Queue) applyCheckpoint(plan *checkpoint) {
	now := q.options.ExpiryClock.Now()
	var settled []*entry
	q.mutex.Lock()
	for s, saved := range plan.streams {
		if s.changeCount == saved.changeCount && s.settleVersion == saved.position.settleVersion {
			delete(q.dirtyStreams, s)
		}
		for len(s.unreported) > 0 && s.unreported[0].getSequence() <= saved.position.cursor {
			s.unreported = s.unreported[1:]
		}
		if len(s.unreported) == 0 {
			s.unreported = nil
		}
		if s.rows = saved.rows; len(saved.added) > 0 {
			settled = q.dropSections(s, saved.rows.lastSequence, settled)
			q.schedule(s.destination, now)
		}
	}
	for d, downSince := range plan.outages {
		d.savedDownSince = downSince
	}
	q.removeItems(plan.entries)
	q.mutex.Unlock()
	if plan.hasMore {
		signalWake(q.hastenCheckpoint)
	}
	q.watchers.notifyEntries(settled)
}
