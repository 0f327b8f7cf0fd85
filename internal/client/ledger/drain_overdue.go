package ledger

import (
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

// overdueMargin lets a device that is online at the end of a drain ask the relay as usual.
const overdueMargin = 24 * time.Hour

// Removal is the change that has removed an address from the relay list.
type Removal struct {
	At time.Time
	// IsOwn is true if this device has saved the change.
	IsOwn bool
}

// IsOverdue reports whether the drain should have ended while the device was away. Its domain
// may have another owner by now, who must get no targets.
func (d Drain) IsOverdue(removal Removal, now time.Time) bool {
	deadline := now.Add(-overdueMargin)
	return !d.Ended && !d.IsFetchOnly && now.Sub(d.At) > maxCountedGap && d.EndsAt.Before(deadline) && removal.At.Add(timing.DrainDuration).Before(deadline)
}

// ApplyOverdue stops the requests of a drain for which IsOverdue is true. isVostokRelay says whether its relay
// could prove its identity. A wrong clock loses no mail: the drain resumes after that proof, or the device goes on fetching.
func (d *Drain) ApplyOverdue(removal Removal, isVostokRelay bool) {
	switch {
	case !isVostokRelay:
		d.IsFetchOnly = true
	case d.At.IsZero() && !removal.IsOwn:
		// The device has logged in before it learned of the change, so a proof would show nothing. The
		// retirement has no effect on a relay that has the drain, whose version is greater.
		*d = Drain{Version: uint32(removal.At.Unix()), Ended: true, IsDue: true}
	default:
		*d = Drain{
			Version: d.Version, Receipt: d.Receipt, Forwarding: d.Forwarding, Ended: true, Unanswered: timing.DrainDuration,
			LastFetch: FetchFailures{Count: 1}, // It waits for the answer.
			Failure:   DrainFailure{Reason: "the drain should have ended while this device was offline"},
		}
	}
}

// ErrPrematureRetirement stands for the reply to a retirement that only a wrong clock has called for. The drain then resumes.
var ErrPrematureRetirement = errors.New("the drain has not lasted 30 days")

// FindAssumedEnd returns the end of a drain whose retirement rests on the device's clock alone. It
// may not even have started, so other clocks must confirm that this time has passed.
func (d Drain) FindAssumedEnd() (end time.Time, isAssumed bool) {
	return time.Unix(int64(d.Version), 0).Add(timing.DrainDuration), d.Ended && d.IsDue && !d.HasAnswered() && !d.HasTimedOut()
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
func (d *Drain) AbandonProof() { d.Unanswered, d.Failure, d.IsDue = 0, DrainFailure{}, false }
