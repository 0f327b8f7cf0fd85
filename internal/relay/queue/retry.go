package queue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// computeRetryTime returns when to try a deferred entry again.
func (q *Queue) computeRetryTime(e *entry) time.Time {
	retryAt := q.options.ExpiryClock.Now().Add(clock.Backoff{Initial: 5 * time.Second, Max: 10 * time.Minute}.Delay(e.retryCount - 1))
	if e.reported != deferralDelayed {
		retryAt = clock.Earliest(retryAt, e.createdAt.Add(DelayThreshold))
	}
	return retryAt
}

// insertRetry stores a copy of e for the recipients of message at indexes.
func (q *Queue) insertRetry(tx *store.Tx, e *entry, message envelope.Envelope, indexes []int, retryAt time.Time, reason string) error {
	domain := message.Recipients[0].Domain()
	row, err := buildRetryRow(tx, e, message, indexes)
	if err != nil {
		return err
	}
	rows, err := writeRetryRow(tx, row, retryAt)
	tx.OnCommit(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		d := q.ensureDestination(domain)
		d.streams[row.getStream()].rows, d.lastDeferral = rows, cmp.Or(reason, d.lastDeferral)
		if q.retryWakeAt.IsZero() || retryAt.Before(q.retryWakeAt) {
			signalWake(q.wakeRetries)
		}
	})
	return err
}

// buildRetryRow returns a copy of e for the recipients of message at indexes, with a reference to its Body.
func buildRetryRow(tx *store.Tx, e *entry, message envelope.Envelope, indexes []int) (*entry, error) {
	e.sectionSequence = cmp.Or(e.sectionSequence, e.Ticket.Sequence)
	if err := e.storeData(tx, 1); err != nil {
		return nil, err
	}
	deferred := section{entry: e, domain: []byte(message.Recipients[indexes[0]].Domain()), count: len(indexes), packed: PackRecipients(nil, message, indexes)}
	return deferred.buildRow(e.Envelope, 1), nil
}

// writeRetryRow stores row, which already has a reference to its Body.
func writeRetryRow(tx *store.Tx, row *entry, retryAt time.Time) (rowSummary, error) {
	return writeRowWithPrefix(tx, store.NewKey(tableRetry).AppendTime(retryAt), row)
}

// writeRowWithPrefix is writeRetryRow for a key that starts with prefix.
func writeRowWithPrefix(tx *store.Tx, prefix store.Key, row *entry) (rowSummary, error) {
	id, err := tx.NextID(tableRetry)
	if err != nil {
		return rowSummary{}, err
	}
	backlogRowCount.Add(1)
	tx.Set(prefix.AppendUint64(id), row.encode())
	return countRetryRow(tx, row, 1)
}

// countRetryRow adds row to the counts of its stream and its owner, or with a sign of -1
// removes it.
func countRetryRow(tx *store.Tx, row *entry, sign int) (rowSummary, error) {
	updated, err := updateStreamRow(tx, string(row.sections[0].domain), row.getStream(), func(stored *streamRow) error {
		stored.rows.deferredCount += sign * row.sections[0].count
		return addUsage(tx, row.getAccount(), int64(sign)*row.charge)
	})
	return updated.rows, err
}

// deleteRetryRow leaves the row's reference to its Body to the caller.
func (q *Queue) deleteRetryRow(tx *store.Tx, key store.Key, row *entry) error {
	tx.Delete(key)
	rows, err := countRetryRow(tx, row, -1)
	tx.OnCommit(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.ensureDestination(string(row.sections[0].domain)).streams[row.getStream()].rows = rows
	})
	return err
}

// runRetries appends the rows of tableRetry to the log as they become due, until ctx ends.
func (q *Queue) runRetries(ctx context.Context) {
	for {
		q.setRetryWakeTime(time.Time{})
		next, err := q.appendDueRetries(ctx)
		if err != nil {
			q.logStoreError(ctx, err)
			next = q.options.ExpiryClock.Now().Add(time.Minute)
		}
		if q.setRetryWakeTime(next); q.options.ExpiryClock.WaitUntil(ctx, next, q.wakeRetries) != nil || ctx.Err() != nil {
			return
		}
	}
}

func (q *Queue) setRetryWakeTime(wakeAt time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.retryWakeAt = wakeAt
}

// retryPage is rows of tableRetry with their keys.
type retryPage struct {
	keys      []store.Key
	rows      []*entry
	byteCount int64
}

// addRow reports whether the page has room for another.
func (p *retryPage) addRow(key []byte, row *entry) bool {
	p.keys, p.rows, p.byteCount = append(p.keys, slices.Clone(key)), append(p.rows, row), p.byteCount+row.memoryBytes
	return len(p.rows) < maxPageEntries && p.byteCount < maxPageBytes
}

// appendDueRetries moves one page, and returns when the next row is due, or zero.
func (q *Queue) appendDueRetries(ctx context.Context) (next time.Time, err error) {
	now, prefix := q.options.ExpiryClock.Now(), store.NewKey(tableRetry)
	var page retryPage
	err = q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return scanRows(reader, prefix, buildWaitingPrefix(), func(key []byte, row *section) (bool, error) {
			if next = store.NewKeyDecoder(key).ReadTime(); next.After(now) {
				return false, nil
			}
			q.mutex.Lock()
			isFull := q.windows[row.entry.getStream()].byteCount > q.windows[row.entry.getStream()].maxBytes
			q.mutex.Unlock()
			if next = now; isFull {
				next = now.Add(time.Second)
			}
			return !isFull && page.addRow(key, row.entry), nil
		})
	})
	if err != nil || len(page.rows) == 0 {
		return next, err
	}
	return next, q.commitPage(ctx, func(tx *store.Tx) error { return q.appendRetryPage(tx, page, now) })
}

// appendRetryPage moves the rows of page to the log.
func (q *Queue) appendRetryPage(tx *store.Tx, page retryPage, now time.Time) error {
	for index, row := range page.rows {
		_, isPresent, err := tx.BypassCache().Get(page.keys[index])
		if err != nil || !isPresent { // The operator has purged it.
			return err
		}
		appended := *row
		appended.queuedAt = now
		if appended.Ticket, err = q.allocateTickets(tx, 1); err != nil {
			return err
		}
		pending := row.sections[0]
		pending.entry = &appended
		// The entry enters its window first, so that no count drops to zero in between.
		if err := errors.Join(q.appendToLog(tx, &appended), q.deleteRetryRow(tx, page.keys[index], row), q.indexPending(tx, &pending)); err != nil {
			return err
		}
	}
	return nil
}
