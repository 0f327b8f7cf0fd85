package queue

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// A stream is sent in order, so the forwards of updates for which it has no room wait outside it. They are rows of
// tableRetry without a time, and each is appended to the log once, when its stream has room.

var waitingForwardCount = counter.New("waiting_forwards", "Forwards of updates that waited outside their destination's stream, because that was full.")

// buildWaitingPrefix returns the end of the rows of tableRetry that have a time. A domain and an ID follow it.
func buildWaitingPrefix() store.Key { return store.NewKey(tableRetry).AppendUint64(math.MaxUint64) }

// splitWaitingForwards separates the groups of a message that have to wait. While earlier forwards are waiting, a later
// one passes them only if the stream would otherwise run empty.
func (q *Queue) splitWaitingForwards(message envelope.Envelope, terms Terms, groups []domainGroup) (direct, waiting []domainGroup) {
	if terms.getProducer() != producerDrains || selectStream(message.Class, message.GetSize()) != StreamUpdate {
		return groups, nil
	}
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	direct = slices.DeleteFunc(groups, func(group domainGroup) bool {
		d := q.destinations[group.domain]
		if d == nil || d.domain == q.options.Domain {
			return false
		}
		s := &d.streams[StreamUpdate]
		if room := s.computeRoom(producerDrains, now); room > s.getTurnBytes(producerDrains)/2 || room > 0 && s.nextForwardKey == nil {
			return false
		}
		waiting = append(waiting, group)
		return true
	})
	return direct, waiting
}

// admitWaitingForwards is admit for the result of splitWaitingForwards.
func (q *Queue) admitWaitingForwards(tx *store.Tx, charged account, groups []domainGroup) error {
	if len(groups) == 0 {
		return nil
	}
	sections := make([]section, len(groups))
	for index, group := range groups {
		sections[index].domain = []byte(group.domain)
	}
	return q.admit(tx, charged, sections)
}

// storeWaitingForwards writes the rows for groups of message, whose entries have the header template.
func (q *Queue) storeWaitingForwards(tx *store.Tx, template header, message envelope.Envelope, groups []domainGroup) error {
	for _, group := range groups {
		prefix := buildWaitingPrefix().AppendString(group.domain)
		for indexes := range slices.Chunk(group.indexes, MaxMessageRecipients) {
			row, err := buildRetryRow(tx, &entry{header: template}, message, indexes)
			if err != nil {
				return err
			}
			rows, err := writeRowWithPrefix(tx, prefix, row)
			if err != nil {
				return err
			}
			tx.OnCommit(func() {
				now := q.options.ExpiryClock.Now()
				q.mutex.Lock()
				defer q.mutex.Unlock()
				s := &q.ensureDestination(group.domain).streams[StreamUpdate]
				if s.rows = rows; s.nextForwardKey == nil {
					s.nextForwardKey = prefix
					q.offerRoom(s.destination, now)
				}
				waitingForwardCount.Add(len(indexes))
			})
		}
	}
	return nil
}

// findWaitingForward returns the first key of domain from lower on, or nil.
func findWaitingForward(reader store.Reader, domain string, lower store.Key) (first store.Key, err error) {
	err = reader.Scan(lower, buildWaitingPrefix().AppendString(domain).End(), func(key, _ []byte) (bool, error) {
		first = slices.Clone(key)
		return false, nil
	})
	return first, err
}

// loadWaitingForwards finds the streams that have some.
func (q *Queue) loadWaitingForwards(reader store.Reader) (err error) {
	for _, d := range q.destinations {
		if s := &d.streams[StreamUpdate]; s.rows.deferredCount > 0 && err == nil {
			if s.nextForwardKey, err = findWaitingForward(reader, d.domain, buildWaitingPrefix().AppendString(d.domain)); s.nextForwardKey != nil {
				q.forwardTurns[s] = true
			}
		}
	}
	return err
}

// runForwardTurns appends the waiting forwards of the streams in q.forwardTurns, a page of each in turn, until ctx ends.
func (q *Queue) runForwardTurns(ctx context.Context) {
	for ctx.Err() == nil {
		q.mutex.Lock()
		streams := slices.Collect(maps.Keys(q.forwardTurns))
		q.mutex.Unlock()
		if len(streams) == 0 {
			_ = q.options.ExpiryClock.WaitUntil(ctx, time.Time{}, q.wakeForwards) // It fails when ctx ends.
		}
		for _, s := range streams {
			if err := q.appendWaitingForwards(ctx, s); err != nil {
				q.logStoreError(ctx, err)
				_ = q.options.ExpiryClock.Sleep(ctx, checkpointInterval)
			}
		}
	}
}

// appendWaitingForwards moves one page to the log, or else ends the turn of s.
func (q *Queue) appendWaitingForwards(ctx context.Context, s *stream) error {
	if err := q.WaitForRoom(ctx); err != nil {
		return err
	}
	now, domain := q.options.ExpiryClock.Now(), s.destination.domain
	q.mutex.Lock()
	lower, room := s.nextForwardKey, s.computeRoom(producerDrains, now)
	if lower == nil || room == 0 {
		delete(q.forwardTurns, s)
		q.mutex.Unlock()
		return nil
	}
	q.mutex.Unlock()
	var page retryPage
	if err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		return scanRows(reader, lower, buildWaitingPrefix().AppendString(domain).End(), func(key []byte, row *section) (bool, error) {
			room -= int64(row.countBytes())
			return page.addRow(key, row.entry) && room > 0, nil
		})
	}); err != nil {
		return err
	}
	return q.commitPage(ctx, func(tx *store.Tx) error {
		if err := q.appendRetryPage(tx, page, now); err != nil {
			return err
		}
		next, err := findWaitingForward(tx, domain, lower)
		tx.OnCommit(func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			s.nextForwardKey = next
		})
		return err
	})
}
