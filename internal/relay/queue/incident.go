package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// cleanUpInterval separates the scans that delete old receipts and destinations.
	cleanUpInterval = 12 * time.Hour
	// After a scan of the receipts the next waits scanPauseFactor times as long, so a
	// peer that keeps losing mail takes a small share of one core.
	scanPauseFactor = 20
	// maxDestinations bounds the idle destinations. Past it, those whose last delivery
	// is oldest are no longer monitored.
	maxDestinations = 16384
)

// updateTrouble adds d to q.troubled or removes it. The caller holds q.mutex.
func (q *Queue) updateTrouble(d *destination, now time.Time) {
	isTroubled := d.isOutageLong
	for kind := range d.streams {
		isTroubled = isTroubled || slices.ContainsFunc(d.streams[kind].losses, func(each loss) bool { return now.Sub(each.detectedAt) < receiptLifetime })
	}
	if isTroubled {
		q.troubled[d.domain] = d
	} else {
		delete(q.troubled, d.domain)
	}
}

// reportIncident tells the owners whom a loss or a long outage of d concerns. The caller
// holds q.mutex.
func (q *Queue) reportIncident(d *destination, now time.Time) {
	if q.updateTrouble(d, now); !d.getDeliveredAt().IsZero() {
		q.incidents[d.domain] = true
		signalWake(q.wakeReceipts)
	}
}

// isAffected reports whether message has a lost domain, or one in a long outage, among
// those in domains. A nil map stands for all.
func (q *Queue) isAffected(message *trackedMessage, domains map[string]bool) (isAffected bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	message.visitDomains(message.sequence, func(domain string, lastSequence uint64) {
		if d := q.troubled[domain]; d != nil && (domains == nil || domains[domain]) {
			isAffected = isAffected || d.isOutageLong || d.streams[message.kind].hasLost(message.sequence, message.getLastSequence(domain, lastSequence))
		}
	})
	return isAffected
}

// ListAffected returns the tickets of owner that have a lost domain, or one that has been
// down for OutageThreshold. It reads nothing while no destination is in either state.
func (q *Queue) ListAffected(reader store.Reader, owner address.Address) (tickets []Ticket, err error) {
	q.mutex.Lock()
	hasTrouble := len(q.troubled) > 0
	q.mutex.Unlock()
	if !hasTrouble {
		return nil, nil
	}
	prefix := store.NewKey(tableReceipts).AppendString(owner.String())
	err = scanReceipts(reader, prefix, prefix.End(), func(message *trackedMessage) bool {
		if q.isAffected(message, nil) {
			tickets = append(tickets, Ticket{message.epoch, message.sequence})
		}
		return true
	})
	return tickets, err
}

// runReceiptScans notifies the owners whom an incident concerns, and deletes what has
// expired, until ctx ends.
func (q *Queue) runReceiptScans(ctx context.Context) {
	timeSource := q.options.ExpiryClock
	for next := timeSource.Now().Add(cleanUpInterval / 12); timeSource.WaitUntil(ctx, next, q.wakeReceipts) == nil; {
		q.mutex.Lock()
		incidents := q.incidents
		q.incidents = map[string]bool{}
		q.mutex.Unlock()
		start := time.Now()
		if err := q.scanAllReceipts(ctx, incidents); err != nil {
			q.logStoreError(ctx, err)
		}
		if err := errors.Join(q.deleteExpiredDeliveries(ctx), q.evictDestinations(ctx)); err != nil {
			q.logStoreError(ctx, err)
		}
		next = timeSource.Now().Add(cleanUpInterval)
		select {
		case <-time.After(scanPauseFactor * time.Since(start)):
		case <-ctx.Done():
		}
	}
}

func (q *Queue) scanAllReceipts(ctx context.Context, incidents map[string]bool) error {
	now, table := q.options.ExpiryClock.Now(), store.NewKey(tableReceipts)
	for lower := table; lower != nil; {
		var page, expired []*trackedMessage
		err := q.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
			return scanReceipts(reader, lower, table.End(), func(message *trackedMessage) bool {
				page = append(page, message)
				return len(page) < maxPageEntries
			})
		})
		if lower = nil; err != nil {
			return err
		} else if len(page) == maxPageEntries {
			lower = page[len(page)-1].key.End()
		}
		for _, message := range page {
			if now.Sub(message.createdAt) > receiptLifetime {
				expired = append(expired, message)
			} else if len(incidents) > 0 && q.isAffected(message, incidents) {
				q.watchers.notify(message.owner, Ticket{message.epoch, message.sequence})
			}
		}
		if err := q.deleteReceipts(ctx, expired); err != nil {
			return err
		}
	}
	return nil
}

func (q *Queue) deleteReceipts(ctx context.Context, messages []*trackedMessage) error {
	if len(messages) == 0 {
		return nil
	}
	return q.commitPage(ctx, func(tx *store.Tx) error {
		for _, message := range messages {
			if tx.Delete(message.key); message.exceptions == nil {
				continue
			}
			if err := tx.Scan(message.key, message.key.End(), func(key, _ []byte) (bool, error) { tx.Delete(key); return true, nil }); err != nil {
				return err
			}
		}
		return nil
	})
}

// evictDestinations drops the idle destinations that nobody may ask about, and those
// beyond three quarters of maxDestinations.
func (q *Queue) evictDestinations(ctx context.Context) error {
	now := q.options.ExpiryClock.Now()
	var idle []*destination
	q.mutex.Lock()
	for _, d := range q.destinations {
		if q.updateTrouble(d, now); q.isIdle(d) {
			idle = append(idle, d)
		}
	}
	slices.SortFunc(idle, func(a, b *destination) int { return a.getDeliveredAt().Compare(b.getDeliveredAt()) })
	excessCount := min(max(len(q.destinations)-maxDestinations*3/4, 0), len(idle))
	evicted := append(idle[:excessCount:excessCount], slices.DeleteFunc(idle[excessCount:], func(d *destination) bool {
		// A device that seldom syncs learns at one sync what the previous one has made the relay find out.
		// Without a closed relay's last statement, it would send all its mail for that relay again.
		return now.Sub(d.watchedUntil) < receiptLifetime || now.Sub(d.getDeliveredAt()) < receiptLifetime || !d.forwardedAt.IsZero() || !q.claims[d.domain].takenAt.IsZero()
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
		if err != nil || !isIdle || row.rows.backlog.recipients+row.rows.deferred.recipients > 0 {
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
		delete(q.troubled, d.domain)
	})
	return nil
}
