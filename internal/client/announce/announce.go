package announce

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/timing"
)

const (
	// During the first day of an outage, retries are at most maxRetryDelay apart. Later,
	// timing.MaxCheckInterval shortens longOutageDelay while a contact is pending.
	minRetryDelay   = 5 * time.Second
	maxRetryDelay   = time.Minute
	longOutage      = 24 * time.Hour
	longOutageDelay = time.Hour
)

// Timers are the durations of the protocol. Zero fields take their defaults.
type Timers struct {
	// Hold is the time from the first change of a burst to the release.
	Hold time.Duration
	// FailoverGrace is how long a holder may be overdue before another gets the upload.
	FailoverGrace time.Duration
}

func (t Timers) withDefaults() Timers {
	return Timers{Hold: cmp.Or(t.Hold, timing.Hold), FailoverGrace: cmp.Or(t.FailoverGrace, timing.FailoverGrace)}
}

// Validate returns an error if a relay would refuse the timers.
func (t Timers) Validate() error {
	t = t.withDefaults()
	if t.Hold < 0 || t.Hold > api.MaxHold || t.FailoverGrace < 0 {
		return fmt.Errorf("invalid timers: expected 0 < hold (%v) <= %v and a positive failover grace (%v)", t.Hold, api.MaxHold, t.FailoverGrace)
	}
	return nil
}

// minHold is the hold of a change that is uploaded late, in which concurrent
// uploads find each other. It also separates the release from the first check.
func (t Timers) minHold() time.Duration { return t.Hold / 12 }

// uploadTime is what an upload may take. A device leaves that long to a sibling
// that has just written the account record, and joins no hold that ends sooner.
func (t Timers) uploadTime() time.Duration { return t.Hold / 24 }

// burstWindow bounds the distance between two changes that may share a release.
func (t Timers) burstWindow() time.Duration { return 2 * t.Hold }

func isDue(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// Failure is an uninterrupted series of failed requests.
type Failure struct {
	Since  time.Time `json:"since"`
	Reason string    `json:"reason"`
	// Count bounds the backoff, because a clock that is set forward makes a
	// failure of minutes seem days old.
	Count int `json:"count,omitempty"`
}

func (f Failure) extend(err error, now time.Time) Failure {
	if f.Since.IsZero() || f.Since.After(now) {
		f.Since = now
	}
	f.Reason, f.Count = err.Error(), f.Count+1
	return f
}

// computeRetry backs off exponentially from the start of the failure. That
// start differs between devices, which spreads their retries.
func (f Failure) computeRetry(timers Timers, now time.Time) time.Time {
	outage := now.Sub(f.Since)
	if outage > longOutage && f.Count >= int(longOutage/maxRetryDelay) {
		return now.Add(longOutageDelay)
	}
	return now.Add(min(max(outage/2, min(minRetryDelay, timers.minHold())), maxRetryDelay))
}

// Progress is what one device remembers between reconciliations. Losing it costs
// requests and time, never an update.
type Progress struct {
	// ClockOffset corrects the device's clock to the median of all clocks. The
	// caller adds it to every time that it passes to this package.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
	// Stage is how far StageVersion has come; see [Account.GetStage].
	Stage        Stage  `json:"stage,omitempty"`
	StageVersion uint32 `json:"stage_version,omitempty"`
	// HasOutstandingWork means that the events report StageSaved instead of a later stage.
	HasOutstandingWork bool `json:"has_outstanding_work,omitempty"`
	// OwnChange is the last change of the list that this device has begun to save.
	OwnChange api.ID `json:"own_change,omitempty"`
	// Proposal is that change from before its first request until the state has it. A locator may name its address.
	Proposal *account.Change `json:"proposal,omitempty"`
	// UnverifiedChange is a removal that this device saved while none of its relays answered.
	UnverifiedChange api.ID `json:"unverified_change,omitempty"`
	// Copies has an entry for each relay that keeps the account record.
	Copies map[string]Copy `json:"copies,omitempty"`
	// Locators has an entry for each record relay, and RecordRelaysCheckedAt is
	// when the device last looked for replacements.
	Locators              map[string]Copy `json:"locators,omitempty"`
	RecordRelaysCheckedAt time.Time       `json:"record_relays_checked_at,omitzero"`
	// MailedDigest is that of the last state that went to the siblings by mail.
	MailedDigest string `json:"mailed_digest,omitempty"`
	// SiblingActiveAt is when a sibling's write to the account record arrived.
	SiblingActiveAt time.Time `json:"sibling_active_at,omitzero"`
	// Drains has an entry for each address whose drain this device has handled.
	Drains map[address.Address]ledger.Drain `json:"drains,omitempty"`
}

// Account is the shared state together with one device's progress. The caller
// stores both atomically.
type Account struct {
	State    *account.State
	Progress Progress
}

// Stage says how far the newest change has come.
type Stage string

// The stages, in order.
const (
	// StageUnchanged means that the relay list never changed.
	StageUnchanged Stage = "unchanged"
	// StageSaved means that no relay is known to have the update of some contact.
	StageSaved Stage = "saved"
	// StageQueued means that a relay holds it and needs no device to release it.
	StageQueued Stage = "queued"
	// StageReleased means that a relay is delivering it.
	StageReleased Stage = "released"
	// StageServed means that every reachable contact has received it.
	StageServed Stage = "served"
)

// GetStage returns the stage of the newest change, as of the last reconciliation.
func (a *Account) GetStage() Stage {
	switch required := a.State.RequiredVersion(); {
	case required == 0:
		return StageUnchanged
	case required != a.Progress.StageVersion:
		return StageSaved
	}
	return a.Progress.Stage
}

// CorrectContactAges returns contacts with ages that count from the newest change, on
// which all devices agree whatever their clocks do later. A device whose clock is behind
// that change has dated the contacts up to deviceTime by that clock.
func (a *Account) CorrectContactAges(contacts []Contact, deviceTime time.Time) []Contact {
	lag := a.State.GetLatestListTime().Sub(deviceTime)
	if lag <= 0 {
		return contacts
	}
	contacts = slices.Clone(contacts)
	for index := range contacts {
		for _, dated := range []*time.Time{&contacts[index].LastSeen, &contacts[index].ActiveAt} {
			if !dated.After(deviceTime) {
				*dated = dated.Add(lag)
			}
		}
	}
	return contacts
}

// IsInBurst reports whether a change at now may share its release with an earlier one.
func (a *Account) IsInBurst(timers Timers, now time.Time) bool {
	return len(a.State.ListChangesSince(now.Add(-timers.withDefaults().burstWindow()))) > 0
}

// ComputeKeyRotationID identifies the tag secret and the keys of the release records. A
// change that hides the list replaces them for the first burst after its own uploads
// have expired: until then, its former holders must see that they are superseded.
func (a *Account) ComputeKeyRotationID() string {
	burst := a.State.ListChangesSince(a.State.GetLatestListTime().Add(-2 * timing.Hold))
	for _, change := range slices.Backward(a.State.Changes) {
		if change.Hides() && len(burst) > 0 && burst[0].Time.Time().Sub(change.Time.Time()) > timing.UploadLifetime {
			return string(change.ID)
		}
	}
	return ""
}
