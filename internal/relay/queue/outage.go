package queue

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const reasonBlocked = "the operator of the sending relay has blocked this domain"

// getLongOutageStart returns zero unless a long outage affects mail that d has confirmed.
func (d *destination) getLongOutageStart() time.Time {
	if !d.isOutageLong || d.getDeliveredAt().IsZero() {
		return d.loadedDownSince
	}
	return d.downSince
}

// saveOutage deletes the row of domain if downSince is zero.
func saveOutage(tx *store.Tx, domain string, downSince time.Time) {
	if key := store.NewKey(tableOutages).AppendString(domain); downSince.IsZero() {
		tx.Delete(key)
	} else {
		tx.Set(key, store.NewEncoder(rowVersion).PutTime(downSince).Bytes())
	}
}

// dropLoadedOutage follows an answer or a request of d. The caller holds q.mutex.
func (q *Queue) dropLoadedOutage(d *destination) {
	if !d.loadedDownSince.IsZero() {
		d.loadedDownSince = time.Time{}
		q.markDirty(&d.streams[StreamChat])
	}
}

// loadOutages probes the domains with a long outage at once, and the first failure resumes
// it. The backoff and dnsOutageLimit start again, since the row may be from an old backup.
func (q *Queue) loadOutages(reader store.Reader, now time.Time) error {
	return scanTable(reader, tableOutages, func(key *store.KeyDecoder, value []byte) error {
		row, d := store.NewDecoder(value, rowVersion), q.ensureDestination(key.ReadString())
		if d.savedDownSince = row.ReadTime(); d.isMonitored(now) {
			d.loadedDownSince, d.pingAt = d.savedDownSince, now
		}
		return row.Finish()
	})
}

// markDownWithResults starts or continues an outage in which mail still gets a result, although not
// from the relay that confirmed earlier mail. The caller holds q.mutex.
func (q *Queue) markDownWithResults(d *destination, reason string, now time.Time) {
	q.markDown(d, reason, now)
	d.isConnected, d.pingAt = true, now.Add(d.computeBackoffLimit(now))
}

// applyFailure follows an attempt of s that has failed with err. The caller holds q.mutex.
func (q *Queue) applyFailure(s *stream, err error, reason string, now time.Time) {
	d := s.destination
	if s.stallAt = (time.Time{}); errors.Is(err, ErrDestinationBusy) && !q.isBlockedLocked(d.domain) {
		busyReplyCount.Add(1)
		q.markUp(d, now)
		d.isConnected, d.lastDeferral = true, reason
		return
	}
	q.markDown(d, reason, now)
	// Anything in front of a dead relay can turn a connection away in the same manner.
	d.isConnected, d.mayBeBusy = false, errors.Is(err, network.ErrOverloaded)
}

// computeBackoffLimit returns the longest pause before the next attempt after a failure.
func (d *destination) computeBackoffLimit(now time.Time) time.Duration {
	if d.downAt.IsZero() {
		return minBackoffLimit
	}
	return min(max(minBackoffLimit, now.Sub(d.downAt)/outageBackoffDivisor), timing.MaxReconnectDelay)
}

// updateOutage applies an answer. It ends an outage only if it comes from the server that has
// the confirmed mail. The caller holds q.mutex.
func (q *Queue) updateOutage(d *destination, reply Reply, now time.Time) {
	switch d.hasAnswered = !reply.IsUnknownDomain; {
	case q.isBlockedLocked(d.domain):
		q.markDownWithResults(d, reasonBlocked, now)
	case reply.IsUnknownDomain:
		q.markDownWithResults(d, "the domain does not exist or accepts no mail", now)
	case reply.IsForeign && slices.ContainsFunc(d.listStreams(), (*stream).hasMark):
		// It may be a backup MX host, so the marks count as lost only after timing.OutageThreshold.
		q.markDownWithResults(d, "another mail server answers instead of the relay", now)
		for _, s := range d.listStreams() {
			s.needsProbe = s.needsProbe || d.isOutageLong && s.hasMark()
		}
	default:
		q.markUp(d, now)
		d.isConnected, d.pingAt = true, computePingTime(now)
	}
}

func (d *destination) listStreams() []*stream {
	streams := make([]*stream, StreamCount)
	for kind := range streams {
		streams[kind] = &d.streams[kind]
	}
	return streams
}

func (s *stream) hasMark() bool { return s.markSequence > 0 }

// dropMark records the loss of all mail that the stream's mark has confirmed, once a foreign
// server has replaced the relay. The next answer of that server then ends the outage.
func (a *attempt) dropMark(ctx context.Context) error {
	a.queue.mutex.Lock()
	isReplaced := a.stream.hasMark() && a.stream.destination.isOutageLong
	a.queue.mutex.Unlock()
	if !isReplaced {
		return nil
	}
	return a.recordLoss(ctx, Ticket{}, 0)
}

// recordLoss records that the destination shows mark, and has lost the confirmed
// sequences above keptSequence.
func (a *attempt) recordLoss(ctx context.Context, mark Ticket, keptSequence uint64) error {
	q, lost := a.queue, loss{after: keptSequence, through: a.start.markSequence, detectedAt: a.startedAt}
	if err := a.settle(ctx, settlement{change: func(p *position) {
		p.mark, p.markSequence, p.losses = mark, keptSequence, addLoss(p.losses, lost)
	}}); err != nil {
		return err
	}
	for _, notify := range q.watchers.forLosses {
		notify()
	}
	lossCount.Add(1)
	q.options.Logger.Warn("another relay has lost mail that it had confirmed", "domain", a.domain)
	return nil
}

// hasLost reports whether the destination has lost a sequence in [first, last].
func (p *position) hasLost(first, last uint64) bool {
	return slices.ContainsFunc(p.losses, func(each loss) bool { return each.after < last && first <= each.through })
}

// HasLost reports whether domain has lost mail with a sequence in [firstSequence, lastSequence].
func (q *Queue) HasLost(domain string, firstSequence, lastSequence uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	d := q.destinations[domain]
	return d != nil && slices.ContainsFunc(d.listStreams(), func(s *stream) bool { return s.hasLost(firstSequence, lastSequence) })
}
