package ledger

import (
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

// maxCountedGap keeps a clock that jumps ahead from ending a drain.
const maxCountedGap = 8 * 24 * time.Hour

// drainBackoff can be slow, because a new connection to the mailbox ends the wait.
var drainBackoff = clock.Backoff{Initial: 5 * time.Second, Max: time.Hour}

// orderedBackoff replaces it once the request has gone by mail, and needs only confirmation.
var orderedBackoff = clock.Backoff{Initial: 10 * time.Minute, Max: drainBackoff.Max}

// Drain is what one device knows about the drain of an address. Its JSON form is stored.
type Drain struct {
	// Version is the list version of the last request, and At is its time. It stays
	// once the drain has ended, so that the former relay learns of no later change.
	Version uint32    `json:"version"`
	At      time.Time `json:"at"`
	// IsDue is true if the relay may have lost that request.
	IsDue bool `json:"due,omitempty"`
	// Receipt is in the lineage of a relay that has the drain, or has retired the address.
	Receipt api.Position `json:"receipt,omitzero"`
	// LineageAt is when to check Receipt next, or zero before the first check.
	LineageAt time.Time `json:"lineage_at,omitzero"`
	// EndsAt is zero until the relay has confirmed the drain.
	EndsAt time.Time `json:"ends_at,omitzero"`
	// ClosingDate is that of the relay's shutdown, or zero.
	ClosingDate time.Time `json:"closing_date,omitzero"`
	// Forwarding is true if the relay has confirmed that it forwards, and Problem is
	// what it has said goes wrong with that.
	Forwarding bool   `json:"forwarding,omitempty"`
	Problem    string `json:"problem,omitempty"`
	// OrderedVersion is the list version of the last request that the relay has
	// confirmed, or that went by mail.
	OrderedVersion uint32 `json:"ordered_version,omitempty"`
	// IsMailed means that the relay has not confirmed OrderedVersion.
	IsMailed bool `json:"mailed,omitempty"`
	// IsUnstarted marks an overdue drain that no device is known to have started or ordered.
	IsUnstarted bool `json:"unstarted,omitempty"`
	// LapsedVersion, unless 0, is the last list version that the relay has confirmed in a drain
	// that should have ended. If the relay has lost that drain, it gets no targets of a later version.
	LapsedVersion uint32 `json:"lapsed_version,omitempty"`
	// Ended means that the device no longer fetches the address.
	Ended bool `json:"ended,omitempty"`
	// IsFetchOnly means that the domain gets no further request, and counts as one that lacks the API.
	IsFetchOnly bool `json:"fetch_only,omitempty"`
	// Unanswered is how long the relay has failed or has lacked the API. Each gap
	// between two requests counts for at most maxCountedGap.
	Unanswered time.Duration `json:"unanswered,omitempty"`
	// Failure is set if the last request failed.
	Failure DrainFailure `json:"failure,omitzero"`
	// LastFetch has the failed logins of the fetch that follows the end.
	LastFetch FetchFailures `json:"last_fetch,omitzero"`
}

// DrainFailure is an uninterrupted series of failed requests.
type DrainFailure struct {
	Reason string `json:"reason"`
	Count  int    `json:"count,omitempty"`
	// IsRefusal is true if the relay has refused the last order, as it does for a suspended account.
	IsRefusal bool `json:"refusal,omitempty"`
}

// AddressState is what the relay of an address does with its mail.
type AddressState int

// The states of an address.
const (
	AddressDraining AddressState = iota
	// AddressActive is asserted for a current address that a device may have started to drain.
	AddressActive
	// AddressRetired is asserted after the drain, without targets or password.
	AddressRetired
)

// DrainGoal is the state that the relay of an address should have now.
type DrainGoal struct {
	State   AddressState
	Request api.DrainRequest
	// LacksOrderKey is true if the relay has drains, but cannot verify a mailed order of the address.
	LacksOrderKey bool
}

// canOrder reports whether a mailed order can replace the request, which has failed with err. A relay
// that has refused the request would take the order for ordinary mail.
func (g DrainGoal) canOrder(err error) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return !g.LacksOrderKey && (!isRefusal || refusal.Code == api.CodeUnavailable || refusal.Code == api.CodeRateLimited)
}

func (d Drain) isFailing() bool { return d.Failure.Reason != "" }

// IsUnsupported reports whether the relay has answered that it has no drains.
func (d Drain) IsUnsupported() bool { return d.Unanswered > 0 && !d.isFailing() }

// IsForwardingTo reports whether the relay has confirmed, without a problem, that it forwards to the list of version.
func (d Drain) IsForwardingTo(version uint32) bool {
	return d.Forwarding && d.OrderedVersion == version && !d.IsMailed && !d.IsDue && !d.isFailing() && d.Problem == ""
}

// NeedsDevice reports whether forwarding would not start, or would go to an outdated
// list, if all devices went offline.
func (d Drain) NeedsDevice(goal DrainGoal) bool {
	return d.IsUnstarted || len(goal.Request.ForwardTo) > 0 && d.OrderedVersion < goal.Request.Version && !d.IsUnsupported() && !d.Ended
}

// ComputeDueTime returns when to send the request of goal, or zero for never. With force,
// a failed request is due at once.
func (d Drain) ComputeDueTime(goal DrainGoal, force bool, now time.Time) time.Time {
	switch {
	case goal.State == AddressRetired:
		return d.computeRetirementTime(force, now)
	case d.Version < goal.Request.Version || d.IsDue || now.Before(d.At) || force && d.isFailing() && (d.OrderedVersion < goal.Request.Version || now.Sub(d.At) >= time.Minute):
		return now
	case d.isFailing() && d.OrderedVersion >= goal.Request.Version && len(goal.Request.ForwardTo) > 0:
		return d.At.Add(orderedBackoff.ComputeBound(d.Failure.Count - 1))
	case d.isFailing():
		return d.At.Add(drainBackoff.ComputeBound(d.Failure.Count - 1))
	case goal.State == AddressActive:
		return time.Time{}
	case d.IsUnsupported():
		return clock.Earliest(d.EndsAt, d.At.Add(maxCountedGap/2))
	}
	return d.EndsAt
}

// MayEndByFailure reports whether the next failure can be the one that ends the drain.
func (d Drain) MayEndByFailure() bool { return d.Unanswered >= timing.DrainDuration-maxCountedGap }

// HasTimedOut reports whether the drain has ended because its relay did not answer.
func (d Drain) HasTimedOut() bool {
	return d.Ended && d.isFailing() && d.Unanswered >= timing.DrainDuration
}

// NeedsOrder reports whether the request of goal, which returned err, has to go by mail. A
// request without targets never does: the mail would show the new address.
func (d Drain) NeedsOrder(goal DrainGoal, err error) bool {
	return err != nil && len(goal.Request.ForwardTo) > 0 && d.NeedsDevice(goal) && !errors.Is(err, api.ErrUnsupported) && goal.canOrder(err)
}

// DrainPhase says how far a drain has come on its relay.
type DrainPhase int

// The values of DrainPhase.
const (
	DrainAbsent DrainPhase = iota
	DrainRunning
	DrainFinished
)

// DrainReply is the outcome of the request of a DrainGoal.
type DrainReply struct {
	Status api.DrainStatus
	Err    error
	// Phase is what a relay that has given its proof does with the address.
	Phase DrainPhase
	// IsOrdered is true if the request has gone by mail instead.
	IsOrdered bool
	// IsDeviceOnline is true if another relay has just answered.
	IsDeviceOnline bool
}

// ApplyReply records the outcome of a request. Only the relay's answer, or 30 days of
// requests without one, end a drain.
func (d *Drain) ApplyReply(goal DrainGoal, reply DrainReply, now time.Time) {
	if goal.State == AddressRetired {
		d.applyRetirementReply(reply, now)
		return
	}
	if goal.State == AddressDraining && d.NeedsRetirement() { // It became overdue during the request, and waits for the relay's proof.
		return
	}
	previous, err := *d, reply.Err
	d.Version, d.At, d.IsDue, d.Unanswered, d.Failure = goal.Request.Version, now, false, 0, DrainFailure{}
	if err == nil || reply.IsOrdered {
		d.OrderedVersion, d.IsMailed = d.Version, err != nil
	}
	if err != nil && !d.Ended && (previous.Unanswered > 0 || previous.isFailing()) {
		d.Unanswered = previous.Unanswered + min(max(now.Sub(previous.At), 0), maxCountedGap)
	}
	switch {
	case goal.State == AddressActive && (err == nil || errors.Is(err, api.ErrUnsupported) || api.HasCode(err, api.CodeRetired)):
		*d = Drain{Version: d.Version, At: now}
	case err == nil:
		if d.applyStatus(reply.Status, now); !d.Ended { // A forgotten address is not watched.
			d.Receipt = reply.Status.Position
		}
		if d.Ended = d.Ended || reply.Status.EndsIn == 0; len(goal.Request.ForwardTo) > 0 {
			d.LapsedVersion = 0
		}
	case api.HasCode(err, api.CodeRetired):
		d.Ended, d.Unanswered = true, 0
	case errors.Is(err, api.ErrUnsupported):
		// The relay cannot forward, so the device only keeps fetching.
		d.Unanswered = max(d.Unanswered, time.Nanosecond)
		d.EndsAt, d.Ended = now.Add(timing.DrainDuration-d.Unanswered), d.Ended || d.Unanswered >= timing.DrainDuration
	default:
		if !goal.canOrder(err) && (d.IsMailed || !d.HasAnswered()) {
			d.OrderedVersion, d.IsMailed = 0, false
		}
		d.Failure = DrainFailure{Reason: err.Error(), Count: previous.Failure.Count + 1}
		d.Ended = d.Ended || goal.State == AddressDraining && reply.IsDeviceOnline && d.Unanswered >= timing.DrainDuration
	}
}

func (d *Drain) applyStatus(status api.DrainStatus, now time.Time) {
	// The margin keeps the latency of a request from counting as a change.
	if endsAt := now.Add(time.Duration(status.EndsIn)); endsAt.Sub(d.EndsAt).Abs() > time.Minute || !d.EndsAt.After(now) {
		d.EndsAt = endsAt
	}
	d.Forwarding, d.Problem, d.ClosingDate = len(status.ForwardTo) > 0, status.Problem, status.ClosingDate.UTC()
}

// IsAsserted reports whether the request of goal was made, so that a login to the mailbox repeats it.
func (d Drain) IsAsserted(goal DrainGoal) bool {
	return goal.State == AddressDraining && d.Version == goal.Request.Version && !d.Ended && !d.IsUnsupported()
}

// ApplyRepeat records the outcome of the request that a login has repeated. It returns err unless err is
// an answer. If nothing has changed, d stays as it is.
func (d *Drain) ApplyRepeat(goal DrainGoal, status api.DrainStatus, err error, now time.Time) error {
	switch {
	case errors.Is(err, api.ErrUnsupported):
		return nil
	case err != nil && !api.HasCode(err, api.CodeRetired):
		return err
	}
	previous := *d
	d.ApplyReply(goal, DrainReply{Status: status, Err: err}, now)
	if d.At = previous.At; d.Receipt.Epoch == previous.Receipt.Epoch {
		d.Receipt = previous.Receipt
	}
	return nil
}

// StopFetching sets Ended, and ends the assertion of the retirement. A drain that was ordered only by mail is taken to last timing.DrainDuration from now.
func (d *Drain) StopFetching(now time.Time) {
	d.IsDue, d.IsUnstarted, d.Receipt, d.Unanswered = false, false, api.Position{}, 0
	if d.Ended = true; d.EndsAt.IsZero() && d.OrderedVersion != 0 {
		d.EndsAt = now.Add(timing.DrainDuration)
	}
}
