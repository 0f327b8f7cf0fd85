package ledger

import (
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

// overdueMargin lets a device that is online at the end of a drain ask the relay as usual.
const overdueMargin = 24 * time.Hour

// Removal is the change that has removed an address from the relay list, with what any device knows of its drain.
type Removal struct {
	// At is when the change was saved. It may have been published, and its drain started, much later.
	At time.Time
	// IsOrdered is true if the relay has confirmed the drain, or was mailed the order.
	IsOrdered bool
	// ConfirmedVersion and EndsAt are zero unless the relay has confirmed the drain.
	ConfirmedVersion uint32
	EndsAt           time.Time
}

// IsOverdue reports whether the drain may have ended while the device was away. Its domain
// may have another owner by now, who must get no targets.
func (d Drain) IsOverdue(removal Removal, now time.Time) bool {
	deadline := now.Add(-overdueMargin)
	return !d.Ended && !d.IsFetchOnly && now.Sub(d.At) > maxCountedGap && d.EndsAt.Before(deadline) && removal.EndsAt.Before(deadline) &&
		removal.At.Add(timing.DrainDuration).Before(deadline)
}

// IsWronglyUnstarted reports whether the drain became overdue by a clock that has since been set back. It then
// starts like any other, because a relay that is down gives no proof and needs a mailed order.
func (d Drain) IsWronglyUnstarted(removal Removal, now time.Time) bool {
	return d.IsUnstarted && now.Before(removal.At.Add(timing.DrainDuration))
}

// IsRetirementAssumed reports whether the retirement is due although the relay has never confirmed the
// drain. Only an earlier release stores that state, which ApplyOverdue replaces.
func (d Drain) IsRetirementAssumed() bool {
	return d.Ended && d.IsDue && !d.HasAnswered() && !d.HasTimedOut()
}

// ApplyOverdue stops the requests of a drain for which IsOverdue is true. isVostokRelay says whether its relay
// could prove its identity. Neither a wrong clock nor a late change loses mail: after that proof the relay says
// whether the drain has ended, and without one the device goes on fetching.
func (d *Drain) ApplyOverdue(removal Removal, isVostokRelay bool) {
	if !isVostokRelay {
		d.IsFetchOnly = true
		return
	}
	*d = Drain{
		Version: max(d.Version, uint32(removal.At.Unix())), Receipt: d.Receipt, Forwarding: d.Forwarding, Ended: true, Unanswered: timing.DrainDuration,
		IsUnstarted: !removal.IsOrdered, LapsedVersion: removal.ConfirmedVersion,
		LastFetch: FetchFailures{Count: 1}, // It waits for the answer.
		Failure:   DrainFailure{Reason: "the relay has to prove first that its domain has no other owner"},
	}
}

// HasAnswered reports whether the relay has confirmed the drain, which only a Vostok relay does.
func (d Drain) HasAnswered() bool { return d.Forwarding || d.Receipt != api.Position{} }

// HasOutdatedEnd reports whether a drain that the device no longer fetches has since reached EndsAt.
func (d Drain) HasOutdatedEnd(now time.Time) bool {
	return d.Ended && !d.EndsAt.IsZero() && d.EndsAt.Before(now)
}

// ForgetEnd keeps a change that is dated before EndsAt, but learned after it, from the former relay.
func (d *Drain) ForgetEnd() {
	if d.LineageAt.IsZero() {
		d.LineageAt = d.EndsAt.Add(LineageInterval)
	}
	d.EndsAt = time.Time{}
}

// AbandonProof is for a drain that has timed out at a relay that can give no proof. The last fetch
// then waits for none.
func (d *Drain) AbandonProof() {
	d.Unanswered, d.Failure, d.IsDue, d.IsUnstarted = 0, DrainFailure{}, false, false
}
