package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// errNotRecorded is what senders learn of a storage error; the log has the cause.
var errNotRecorded = errors.New("local storage error")

// sendBatch attempts b and records the results in one transaction.
func (q *Queue) sendBatch(ctx context.Context, b *batch) {
	isLocal := b.entries[0].domain == q.options.Domain
	var results [][]envelope.Result
	if !isLocal {
		if err := q.loadPayloads(ctx, b.entries); err != nil {
			q.logStoreError(ctx, err)
			b.err = errNotRecorded
			return
		}
		results, b.err = q.options.Transport.Deliver(ctx, Batch{
			Domain: b.entries[0].domain, Messages: q.buildMessages(b.entries),
			HasBacklog: b.hasBacklog || b.isPipelined, IsRetry: b.isRetry, ReadAt: b.entries[0].readAt,
		})
		if len(results) == len(b.entries) {
			b.err = nil
		}
		if len(results) == 0 {
			return
		}
		crashpoint.Reach("relay.queue.after-send")
	}
	var delay time.Duration
	if b.class == envelope.Update && !b.hasBacklog {
		delay = q.options.Slots.getRecordDelay()
	}
	// Results are recorded during shutdown too, which spares a repeat.
	err := q.options.Store.UpdateWithin(context.WithoutCancel(ctx), delay, func(tx *store.Tx) (err error) {
		if isLocal {
			if results, err = q.deliverLocally(tx, b.entries); err != nil {
				return err
			}
		}
		for index, entryResults := range results {
			if err := q.recordResults(tx, *b.entries[index], entryResults, b.startedAt, true); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		q.logStoreError(ctx, err)
		b.err = errNotRecorded
		return
	}
	b.recordedCount = len(results)
	crashpoint.Reach("relay.queue.after-record")
}

// loadPayloads reads the data of a batch of several messages in one view, because
// each view of a replicated store waits for the other nodes.
func (q *Queue) loadPayloads(ctx context.Context, entries []*entry) error {
	if len(entries) == 1 || !slices.ContainsFunc(entries, (*entry).lacksData) {
		return nil
	}
	return q.options.Store.View(ctx, func(reader store.Reader) (err error) {
		for _, e := range entries {
			if e.lacksData() && err == nil {
				e.Data, err = reader.GetBlob(e.dataID)
			}
		}
		return err
	})
}

func (q *Queue) buildMessages(entries []*entry) []Message {
	messages := make([]Message, len(entries))
	for index, e := range entries {
		messages[index] = Message{
			Envelope: e.Envelope, CreatedAt: e.createdAt, DataID: e.dataID, Size: e.size,
			LoadData: func(ctx context.Context) (data []byte, err error) {
				if !e.lacksData() {
					return e.Data, nil
				}
				err = q.options.Store.View(ctx, func(reader store.Reader) error {
					data, err = reader.GetBlob(e.dataID)
					return err
				})
				return data, err
			},
		}
	}
	return messages
}

func (q *Queue) deliverLocally(tx *store.Tx, entries []*entry) ([][]envelope.Result, error) {
	results := make([][]envelope.Result, len(entries))
	for index, e := range entries {
		message := e.Envelope
		var err error
		if message.Data, err = tx.GetBlob(e.dataID); err != nil {
			return nil, err
		}
		if results[index], err = q.options.Mailboxes.Deliver(tx, message); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// recordResults updates the row of the ready entry e and reports the outcomes.
// Recipients that the destination itself deferred move to tableRetry, so that
// they hold up nobody else there.
func (q *Queue) recordResults(tx *store.Tx, e entry, results []envelope.Result, attemptedAt time.Time, destinationReplied bool) error {
	reportedBefore := e.reported
	outcomes := e.applyResults(results, attemptedAt)
	var err error
	switch {
	case len(e.Recipients) == 0:
		tx.Delete(e.key)
		err = tx.ReleaseBlob(e.dataID, 1)
	case destinationReplied:
		tx.Delete(e.key)
		e.scheduleRetry(q.options.Clock.Now())
		deferral := results[slices.IndexFunc(results, func(result envelope.Result) bool { return result.Status == envelope.Deferred })]
		tx.OnCommit(func() { q.setLastDeferral(e.domain, deferral.String()) })
		err = q.insertEntry(tx, &e)
	case e.reported != reportedBefore:
		tx.Set(e.key, e.encode())
	}
	if err != nil {
		return err
	}
	if finalCount := len(outcomes) - len(e.Recipients); finalCount > 0 {
		tx.OnCommit(func() { q.addPending(e.domain, -finalCount) })
	}
	return q.reportOutcomes(tx, e.origin, outcomes)
}

// runRetries moves entries to tableReady as they become due, until ctx ends.
func (q *Queue) runRetries(ctx context.Context) {
	for {
		next, err := q.promoteDueEntries(ctx)
		if err != nil {
			q.logStoreError(ctx, err)
			next = q.options.Clock.Now().Add(time.Minute)
		}
		if q.options.Clock.WaitUntil(ctx, next, q.wakeRetry) != nil || ctx.Err() != nil {
			return
		}
	}
}

// promoteDueEntries moves one page of entries, and returns when the next entry
// is due, or zero. Only this function deletes from tableRetry.
func (q *Queue) promoteDueEntries(ctx context.Context) (next time.Time, err error) {
	now, prefix := q.options.Clock.Now(), store.NewKey(tableRetry)
	var due []*entry
	err = q.options.Store.View(ctx, func(reader store.Reader) error {
		return scanEntries(reader, prefix, prefix.End(), func(e *entry) bool {
			if len(due) == maxPageEntries || e.retryAt.After(now) {
				next = e.retryAt
				return false
			}
			due = append(due, e)
			return true
		})
	})
	if err != nil || len(due) == 0 {
		return next, err
	}
	return next, q.options.Store.Update(ctx, func(tx *store.Tx) error {
		for _, e := range due {
			tx.Delete(e.key)
			tx.OnCommit(func() { q.addDeferred(e.domain, -len(e.Recipients)) })
			e.retryAt = time.Time{}
			if err := q.insertEntry(tx, e); err != nil {
				return err
			}
		}
		return nil
	})
}
