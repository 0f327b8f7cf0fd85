package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	// cleanUpInterval separates the scans that delete old rows and destinations.
	cleanUpInterval = 12 * time.Hour
	// After a scan the next waits scanPauseFactor times as long, so an account that keeps naming
	// new domains takes a small share of one core.
	scanPauseFactor = 20
	// maxDestinations bounds the idle destinations. Past it, those whose last delivery
	// is oldest are no longer monitored.
	maxDestinations = 16384
)

// runCleanUps deletes what has expired, until ctx ends.
func (q *Queue) runCleanUps(ctx context.Context) {
	timeSource := q.options.ExpiryClock
	for next := timeSource.Now().Add(cleanUpInterval / 12); timeSource.WaitUntil(ctx, next, q.wakeCleanUp) == nil; {
		start := time.Now()
		err := q.evictDestinations(ctx)
		if !timeSource.Now().Before(next) { // A wake-up only asks for room, and must not wait for the scans.
			err = errors.Join(err, q.deleteExpiredReceipts(ctx), q.deleteExpiredDeliveries(ctx), q.deleteExpiredUpdateOwners(ctx))
			next = timeSource.Now().Add(cleanUpInterval)
		}
		if err != nil {
			q.logStoreError(ctx, err)
		}
		select {
		case <-time.After(scanPauseFactor * time.Since(start)):
		case <-ctx.Done():
		}
	}
}

func (q *Queue) deleteExpiredReceipts(ctx context.Context) error {
	now := q.options.ExpiryClock.Now()
	for lower := store.NewKey(tableReceipts); lower != nil; {
		var expired []*trackedMessage
		err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			expired, lower, err = selectReceipts(reader, lower, func(message *trackedMessage) bool { return now.Sub(message.createdAt) > timing.ReceiptLifetime })
			return err
		})
		if err == nil && len(expired) > 0 {
			err = q.commitPage(ctx, func(tx *store.Tx) error { return deleteReceipts(tx, expired) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectReceipts reads one page from lower on, and returns the start of the next, or nil.
func selectReceipts(reader store.Reader, lower store.Key, isSelected func(*trackedMessage) bool) (selected []*trackedMessage, next store.Key, err error) {
	messageCount := 0
	err = scanReceipts(reader, lower, store.NewKey(tableReceipts).End(), func(message *trackedMessage) bool {
		if isSelected(message) {
			selected = append(selected, message)
		}
		if messageCount++; messageCount == maxPageEntries {
			next = message.key.End()
		}
		return next == nil
	})
	return selected, next, err
}

func deleteReceipts(tx *store.Tx, messages []*trackedMessage) error {
	for _, message := range messages {
		if tx.Delete(message.key); message.exceptions == nil {
			continue
		}
		if err := tx.Scan(message.key, message.key.End(), func(key, _ []byte) (bool, error) { tx.Delete(key); return true, nil }); err != nil {
			return err
		}
	}
	return nil
}

// evictDestinations drops the idle destinations that nobody may ask about, and those
// beyond three quarters of maxDestinations.
func (q *Queue) evictDestinations(ctx context.Context) error {
	now := q.options.ExpiryClock.Now()
	var idle []*destination
	q.mutex.Lock()
	for _, d := range q.destinations {
		if q.isIdle(d) {
			idle = append(idle, d)
		}
	}
	slices.SortFunc(idle, func(a, b *destination) int { return a.getDeliveredAt().Compare(b.getDeliveredAt()) })
	excessCount := min(max(len(q.destinations)-maxDestinations*3/4, 0), len(idle))
	evicted := append(idle[:excessCount:excessCount], slices.DeleteFunc(idle[excessCount:], func(d *destination) bool {
		return d.isMonitored(now) || now.Sub(d.getDeliveredAt()) < timing.ReceiptLifetime
	})...)
	q.mutex.Unlock()
	for page := range slices.Chunk(evicted, maxPageEntries) {
		if err := q.commitPage(ctx, func(tx *store.Tx) (err error) {
			for index := 0; index < len(page) && err == nil; index++ {
				err = q.evictDestination(tx, page[index])
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// evictDestination does nothing if d is in use again.
func (q *Queue) evictDestination(tx *store.Tx, d *destination) error {
	q.mutex.Lock()
	isIdle := q.isIdle(d)
	q.mutex.Unlock()
	for kind := range StreamCount {
		row, err := loadStreamRow(tx, d.domain, kind)
		if err != nil || !isIdle || row.rows.backlogCount+row.rows.deferredCount > 0 {
			return err
		}
	}
	for kind := range StreamCount {
		tx.Delete(buildStreamKey(tableStreams, d.domain, kind))
	}
	saveOutage(tx, d.domain, time.Time{})
	tx.OnCommit(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		d.savedDownSince = time.Time{}
		isIdle := q.isIdle(d)
		for kind := range d.streams {
			if delete(q.dirtyStreams, &d.streams[kind]); !isIdle {
				q.markDirty(&d.streams[kind])
			}
		}
		if !isIdle {
			return
		}
		if q.setTimer(d, time.Time{}); d.waiting != nil {
			q.waitingStrangers.Remove(d.waiting)
		}
		delete(q.destinations, d.domain)
	})
	return nil
}
