package ledger

import (
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

// LineageInterval is how often a device asks for the lineage of a former relay. Only a disk that is older than
// the whole drain loses the receipt, and each check is a request that the device would not make otherwise.
const LineageInterval = 7 * 24 * time.Hour

// LastFetchBackoff spaces the connections to the mailbox of an ended drain, whose relay may be permanently down.
var LastFetchBackoff = clock.Backoff{Initial: time.Second, Max: 24 * time.Hour}

// MaxLastFetchRefusals attempts under LastFetchBackoff take over 180 days, after which a relay has deleted the mail.
const MaxLastFetchRefusals = 200

// FetchFailures is an uninterrupted series of failed logins, the last of them at At.
type FetchFailures struct {
	Count int       `json:"count"`
	At    time.Time `json:"at"`
}

// ComputeLastFetchTime returns when to log in to the mailbox of the ended drain. After a timeout, a failed
// login waits for an answer to the order: with the password, a later owner of the domain could forge the proof.
func (d Drain) ComputeLastFetchTime(now time.Time) time.Time {
	switch failures := d.LastFetch; {
	case failures.Count > 0 && d.HasTimedOut():
		return now.Add(LastFetchBackoff.Max)
	case failures.Count == 0 || now.Before(failures.At):
		return now
	default:
		return failures.At.Add(LastFetchBackoff.ComputeBound(failures.Count - 1))
	}
}

// NeedsRetirement reports whether the drain has ended, and its relay may accept mail that nobody would fetch.
func (d Drain) NeedsRetirement() bool { return d.HasTimedOut() || d.Ended && d.IsDue }

// GetRetirementGoal returns the order of a drain for which NeedsRetirement is true. One that has timed
// out is still owed. Its order has the version 0, which changes nothing, and only asks for the relay's proof.
func (d Drain) GetRetirementGoal() DrainGoal {
	if d.HasTimedOut() {
		return DrainGoal{State: AddressRetired}
	}
	return DrainGoal{State: AddressRetired, Request: api.DrainRequest{Version: d.Version}}
}

// IsWatched reports whether the lineage of the former relay decides on NeedsRetirement.
func (d Drain) IsWatched() bool {
	return d.Ended && d.Receipt != api.Position{} && !d.NeedsRetirement()
}

// ComputeLineageTime returns when a watched drain needs the lineage of its relay.
func (d Drain) ComputeLineageTime(now time.Time) time.Time {
	dueAt := d.LineageAt
	if dueAt.IsZero() {
		dueAt = d.EndsAt.Add(LineageInterval)
	}
	if dueAt.Before(now) || dueAt.Sub(now) > LineageInterval { // The clock may have been set back.
		return now
	}
	return dueAt
}

// ApplyLineage makes the retirement due if the former relay has lost the receipt. A lineage that does
// not know the receipt's epoch may be older than it, but a needless assertion changes nothing.
func (d *Drain) ApplyLineage(lineage api.Lineage) {
	if d.IsWatched() && len(lineage) > 0 && !lineage.Contains(d.Receipt) {
		d.IsDue, d.Failure = true, DrainFailure{}
	}
}

// computeRetirementTime ignores force unless the relay answers or the drain has yet to start, so that a sync does not wait for a dead host.
func (d Drain) computeRetirementTime(force bool, now time.Time) time.Time {
	if !d.isFailing() || force && (d.Failure.IsRefusal || d.IsUnstarted) || now.Before(d.At) {
		return now
	}
	return d.At.Add(drainBackoff.ComputeBound(d.Failure.Count - 1))
}

// IsAccountUnknown reports whether err, the answer to a posted order, says that the server does not know the account or the request.
func IsAccountUnknown(err error) bool {
	return errors.Is(err, api.ErrUnsupported) || api.HasCode(err, api.CodeNotFound) || api.HasCode(err, api.CodeInvalidRequest)
}

// applyRetirementReply also takes it as final if the server at the domain does not know the account or the request.
// A drain that waits for the proof outlasts a server without the API, which may be the relay's maintenance page.
func (d *Drain) applyRetirementReply(reply DrainReply, now time.Time) {
	err := reply.Err
	if err == nil && d.HasTimedOut() && reply.Phase != DrainFinished {
		resumed := Drain{At: now, Receipt: reply.Status.Position}
		if reply.Phase == DrainAbsent {
			resumed.LapsedVersion = d.LapsedVersion
		}
		*d = resumed
		return
	}
	if d.IsUnstarted && !d.At.IsZero() { // Like any drain, it is given up after 30 days of requests without an answer.
		d.Unanswered += min(max(now.Sub(d.At), 0), maxCountedGap)
		d.IsUnstarted = d.Unanswered < 2*timing.DrainDuration
	}
	if d.At = now; err == nil || IsAccountUnknown(err) && (!d.HasTimedOut() || !errors.Is(err, api.ErrUnsupported)) {
		d.AbandonProof()
		d.Receipt, d.LastFetch = reply.Status.Position, FetchFailures{}
		return
	}
	d.Failure = DrainFailure{Reason: err.Error(), Count: d.Failure.Count + 1, IsRefusal: api.HasCode(err, api.CodeForbidden)}
}
