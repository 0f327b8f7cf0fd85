package queue

import (
	"context"
	"time"

	"example.org/vostok/internal/api"
)

// stateLifetime is how long an answer of a destination stands for a probe in CheckDomain.
const stateLifetime = time.Minute

// noteLineage applies an answer. The caller holds Queue.mutex.
func (d *destination) noteLineage(reply Reply, now time.Time) {
	if d.isForeign = reply.IsForeign; !reply.HasMark || reply.Lineage != nil {
		d.lineage = reply.Lineage
	}
	// Answers from two epochs can overtake each other.
	if d.observedAt = now; reply.Epoch != d.lineage.GetEpoch() {
		d.observedAt, d.pingAt = time.Time{}, now
	}
	d.wakeObservers()
}

// wakeObservers follows an answer or the start of an outage. The caller holds Queue.mutex.
func (d *destination) wakeObservers() {
	if d.observed != nil {
		close(d.observed)
		d.observed = nil
	}
}

// CheckDomain returns the state of another relay's domain, and probes it first unless that is known. The
// result thus does not depend on whether anybody has written there. A domain that has not answered
// when ctx ends is down. The caller must not modify the lineage.
func (q *Queue) CheckDomain(ctx context.Context, domain string) api.DomainReport {
	for {
		report, observed := q.observeDomain(domain)
		if observed == nil {
			return report
		}
		select {
		case <-observed:
		case <-ctx.Done():
			return api.DomainReport{State: api.DomainDown}
		}
	}
}

// GetDomain is CheckDomain without the wait. It returns api.DomainUnknown while the probe runs.
func (q *Queue) GetDomain(domain string) api.DomainReport {
	report, _ := q.observeDomain(domain)
	return report
}

// observeDomain returns the state of domain, or starts a probe and returns a channel that its end closes.
func (q *Queue) observeDomain(domain string) (_ api.DomainReport, observed <-chan struct{}) {
	now := q.options.ExpiryClock.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.admitDestination(domain) {
		return api.DomainReport{}, nil
	}
	d := q.ensureDestination(domain)
	if !d.isMonitored(now) { // Its outage is no longer being probed.
		d.observedAt = time.Time{}
	}
	d.watchedUntil = now.Add(watchDuration)
	switch {
	case !d.downAt.IsZero() && !d.observedAt.IsZero():
		return api.DomainReport{State: api.DomainDown}, nil
	case now.Sub(d.observedAt) >= stateLifetime:
	case d.isForeign:
		return api.DomainReport{State: api.DomainForeign}, nil
	case d.lineage == nil:
		return api.DomainReport{State: api.DomainUnlinked}, nil
	default:
		return api.DomainReport{State: api.DomainUp, Lineage: d.lineage}, nil
	}
	if d.observed == nil {
		d.observed, d.pingAt = make(chan struct{}), now
		q.schedule(d, now)
	}
	return api.DomainReport{}, d.observed
}

// admitDestination reports whether there is room for domain, which may have no mail. Otherwise it
// starts the eviction of idle destinations. The caller holds Queue.mutex.
func (q *Queue) admitDestination(domain string) bool {
	if q.destinations[domain] != nil {
		return true
	}
	if len(q.destinations) < 2*maxDestinations {
		return true
	}
	signalWake(q.wakeCleanUp)
	return false
}

// HasDestination reports whether asking about domain needs no further memory.
func (q *Queue) HasDestination(domain string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.destinations[domain] != nil
}

// ExpireDomainState makes the next CheckDomain probe domain, after another kind of request has
// failed or shown another epoch.
func (q *Queue) ExpireDomainState(domain string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d := q.destinations[domain]; d != nil && d.downAt.IsZero() {
		d.observedAt = time.Time{}
	}
}
