package queue

import (
	"time"

	"example.org/vostok/internal/api"
)

// hasStaleGaps reports whether d runs, and may have gaps that the next batch would fetch.
func (d *destination) hasStaleGaps() bool {
	return d.downAt.IsZero() && d.incarnation != d.gapsIncarnation
}

// noteConnection follows an answer or a request of d.
func (d *destination) noteConnection(now time.Time) {
	if d.downAt.IsZero() && !d.hasStaleGaps() {
		d.connectedAt = now
	}
}

// noteGaps applies an answer.
func (d *destination) noteGaps(reply Reply, requestedIncarnation uint64, now time.Time) {
	if !reply.HasMark {
		d.incarnation = d.gapsIncarnation // Its next answer with a mark shows the difference again.
	} else if reply.Incarnation != requestedIncarnation {
		d.gaps, d.gapsIncarnation, d.gapsReadAt = reply.Gaps, reply.Incarnation, now
	}
	d.noteConnection(now)
}

// GetHistory returns the gaps of another relay, and the time since it was last known to run, or nil.
// That is rounded up to hours, so that it does not show when other users have written there.
func (q *Queue) GetHistory(domain string) (gaps []api.Gap, connectedAgo *api.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, d := q.options.ExpiryClock.Now(), q.destinations[domain]
	if d == nil {
		return nil, nil
	}
	for _, gap := range d.gaps {
		// A closed relay's gaps may be from an earlier run. connectedAt is always from this one.
		age := q.options.ConvertAge(api.Duration(now.Sub(d.gapsReadAt)))
		endAge := age
		if gap.IsLoss { // A step of the wall clock between two runs looks like an outage, so a loss covers both readings.
			endAge = api.Duration(now.Sub(d.gapsReadAt))
		}
		gaps = append(gaps, api.Gap{StartAgo: gap.StartAgo + age, EndAgo: gap.EndAgo + endAge, IsLoss: gap.IsLoss})
	}
	if !d.connectedAt.IsZero() {
		connectedAgo = new(api.Duration(now.Sub(d.connectedAt).Truncate(time.Hour) + time.Hour))
	}
	return gaps, connectedAgo
}
