package queue

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

const reasonPurged = "5.3.0 the operator of the sending relay has removed the message from its queue"

// isBlockedLocked is IsBlocked for a caller who holds q.mutex.
func (q *Queue) isBlockedLocked(domain string) bool {
	if len(q.blocked) == 0 || domain == q.options.Domain {
		return false
	}
	for hasParent := true; hasParent; _, domain, hasParent = strings.Cut(domain, ".") {
		if q.blocked[domain] {
			return true
		}
	}
	return false
}

// IsBlocked reports whether the operator has blocked domain or one that it is below.
func (q *Queue) IsBlocked(domain string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isBlockedLocked(domain)
}

// ListBlocked returns the blocked domains in order.
func (q *Queue) ListBlocked() []string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Sorted(maps.Keys(q.blocked))
}

// SetBlocked starts or ends the refusal of all mail to domain and the domains below it,
// including what is queued.
func (q *Queue) SetBlocked(ctx context.Context, domain string, isBlocked bool) error {
	if domain == q.options.Domain {
		return errors.New("a relay cannot block its own domain")
	}
	err := q.options.Store.Update(ctx, func(tx *store.Tx) error {
		q.saveBlock(tx, domain, isBlocked)
		return q.copies.PutSet(tx, blocksCopyName, domain)
	})
	if err == nil && isBlocked {
		_, err = q.purgeRetries(ctx, q.IsBlocked, envelope.NewResult(550, "5.7.1 "+reasonBlocked))
	}
	return err
}

func (q *Queue) saveBlock(tx *store.Tx, domain string, isBlocked bool) {
	if key := store.NewKey(tableBlocked).AppendString(domain); isBlocked {
		tx.Set(key, []byte{rowVersion})
	} else {
		tx.Delete(key)
	}
	tx.OnCommit(func() {
		now := q.options.ExpiryClock.Now()
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if delete(q.blocked, domain); isBlocked {
			q.blocked[domain] = true
		}
		for _, d := range q.destinations {
			if d.domain == domain || strings.HasSuffix(d.domain, "."+domain) {
				d.pingAt = now // The next attempt starts or ends the outage.
				q.resumeStreams(d, now)
			}
		}
	})
}

// resumeStreams ends the backoff of d. The caller holds q.mutex.
func (q *Queue) resumeStreams(d *destination, now time.Time) {
	for kind := range d.streams {
		d.streams[kind].resumeAt = time.Time{}
	}
	q.schedule(d, now)
}

// Purge refuses all mail that is queued for domain, and tells its senders. It returns the
// number of deliveries once they have left the queue. A batch in flight may still arrive.
// Quarantined mail is refused once it is readable, and is not counted.
func (q *Queue) Purge(ctx context.Context, domain string) (deliveryCount int, err error) {
	// The quarantine comes first, since its entries move to the streams.
	if err := q.purgeQuarantined(ctx, domain); err != nil {
		return 0, err
	}
	// Retries come next, since they move to the streams.
	if deliveryCount, err = q.purgeRetries(ctx, func(other string) bool { return other == domain }, envelope.NewResult(554, reasonPurged)); err != nil {
		return deliveryCount, err
	}
	q.mutex.Lock()
	d, through := q.destinations[domain], q.lastSequence
	if d == nil {
		q.mutex.Unlock()
		return deliveryCount, nil
	}
	for kind := range d.streams {
		s := &d.streams[kind]
		s.refuseThrough, deliveryCount = through, deliveryCount+s.windowCount+s.rows.backlogCount
	}
	q.mutex.Unlock()
	for {
		q.mutex.Lock()
		isDone := true
		for kind := range d.streams {
			isDone = isDone && !d.streams[kind].isBeingPurged()
		}
		q.resumeStreams(d, q.options.ExpiryClock.Now())
		q.mutex.Unlock()
		if isDone {
			return deliveryCount, nil
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			return deliveryCount, ctx.Err()
		}
	}
}

// isBeingPurged reports whether the first pending section is to be refused.
func (s *stream) isBeingPurged() bool {
	if s.hasRows() {
		return s.rows.firstSequence <= s.refuseThrough
	}
	return len(s.sections) > 0 && s.sections[0].getSequence() <= s.refuseThrough
}

// purgeRetries gives result to the deferred mail for each domain that isSelected accepts.
func (q *Queue) purgeRetries(ctx context.Context, isSelected func(domain string) bool, result envelope.Result) (deliveryCount int, err error) {
	table := store.NewKey(tableRetry)
	for lower := table; ; {
		var page retryPage
		err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return scanRows(reader, lower, table.End(), func(key []byte, row *section) (bool, error) {
				return !isSelected(string(row.domain)) || page.addRow(key, row.entry), nil
			})
		})
		if err != nil || len(page.rows) == 0 {
			return deliveryCount, err
		}
		lower = page.keys[len(page.keys)-1].End()
		err = q.commitPage(ctx, func(tx *store.Tx) error {
			for index, row := range page.rows {
				if _, isPresent, err := tx.BypassCache().Get(page.keys[index]); err != nil {
					return err
				} else if !isPresent {
					continue
				}
				message := row.sections[0].toMessage().Unpack(string(row.sections[0].domain))
				results := slices.Repeat([]envelope.Result{result}, len(message.Recipients))
				if err := errors.Join(q.recordResults(tx, row, message, results, row.createdAt), q.deleteRetryRow(tx, page.keys[index], row), row.releaseBody(tx)); err != nil {
					return err
				}
				deliveryCount += len(results)
			}
			tx.OnCommit(func() { q.watchers.notifyEntries(page.rows) })
			return nil
		})
		if err != nil {
			return deliveryCount, err
		}
	}
}
