// Package announce decides what a device does next to tell the contacts about
// its relay list and to drain its removed addresses.
//
// Start at [Pass]. The loop is level-triggered: it compares the account state
// with what the relays report and returns one idempotent step at a time, so any
// device can finish the work of another and no crash loses a step. The package
// does no I/O; the caller supplies time, randomness and results.
// docs/protocol.md states the rules.
package announce

import (
	"cmp"
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
)

// Default values of Timers.
const (
	DefaultHold          = 12 * time.Minute
	DefaultFailoverGrace = 4 * time.Minute
)

const (
	// giveUpAfter is how long a relay can be unreachable before the device
	// stops cancelling an announcement or draining an address there.
	giveUpAfter = 30 * 24 * time.Hour

	// During the first day of an outage, retries are at most maxRetryDelay
	// apart, which is below the time that a returning relay waits for
	// cancellations.
	minRetryDelay   = 5 * time.Second
	maxRetryDelay   = time.Minute
	longOutage      = 24 * time.Hour
	longOutageDelay = time.Hour
)

// Timers are the durations of the protocol. Zero fields take their defaults.
type Timers struct {
	// Hold is the time from the last change of a burst to the release.
	Hold time.Duration
	// MaxHold limits the time from the first change of a burst to the release.
	// Its default is 5/3 of Hold.
	MaxHold time.Duration
	// FailoverGrace is how long after the release deadline an unreachable
	// outbox relay is still trusted to have delivered.
	FailoverGrace time.Duration
}

func (t Timers) withDefaults() Timers {
	t.Hold = cmp.Or(t.Hold, DefaultHold)
	t.MaxHold = cmp.Or(t.MaxHold, t.Hold*5/3)
	t.FailoverGrace = cmp.Or(t.FailoverGrace, DefaultFailoverGrace)
	return t
}

// Validate returns an error if a relay would refuse the timers.
func (t Timers) Validate() error {
	t = t.withDefaults()
	if t.Hold < 0 || t.Hold > t.MaxHold || t.MaxHold > api.MaxHold || t.FailoverGrace < 0 {
		return fmt.Errorf("invalid timers: expected 0 < hold (%v) <= maximum hold (%v) <= %v and a positive failover grace (%v)",
			t.Hold, t.MaxHold, api.MaxHold, t.FailoverGrace)
	}
	return nil
}

// minHold is the hold of an overdue announcement. It lets devices that upload
// concurrently cancel all but one.
func (t Timers) minHold() time.Duration { return t.Hold / 12 }

// takeoverDelay is how long a device leaves the work to a sibling that has just
// written the account record. Otherwise all would build and upload the chunks.
func (t Timers) takeoverDelay() time.Duration { return t.Hold / 24 }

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

// Progress is what one device remembers between passes. Losing it costs
// requests and time, never an update.
type Progress struct {
	// ClockOffset corrects the device's clock to the median of all clocks. The
	// caller adds it to every time that it passes to this package.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
	// Checked describes the last pass that ran to its end.
	Checked Checkpoint `json:"checked,omitzero"`
	// Recipients is this device's eligible set, as last merged into an announcement.
	Recipients MergedRecipients `json:"recipients,omitzero"`
	// Report is the last status of the announcement that carries the newest list.
	Report Report `json:"report,omitzero"`
	// Failures has an entry for each announcement whose outbox relay fails.
	Failures map[api.ID]Failure `json:"failures,omitempty"`
	// NoOutbox is set while no relay is reachable that could hold an announcement.
	NoOutbox Failure `json:"no_outbox,omitzero"`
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
	Drains map[address.Address]Drain `json:"drains,omitempty"`
}

// Checkpoint lets a pass end without a request when nothing is due.
type Checkpoint struct {
	At time.Time `json:"at"`
	// Subject identifies the version and the announcements that were checked.
	Subject string `json:"subject"`
	// Next is the time of the next request, or zero.
	Next time.Time `json:"next,omitzero"`
	// FailoverAt is when the device turns to another relay, or zero.
	FailoverAt time.Time `json:"failover_at,omitzero"`
	// NextRecipients is when to compare the eligible set again, or zero.
	NextRecipients time.Time `json:"next_recipients,omitzero"`
}

// MergedRecipients is the digest of an eligible set that an announcement includes.
type MergedRecipients struct {
	ID     api.ID `json:"id"`
	Digest []byte `json:"digest"`
}

// Report is a status that an outbox relay returned.
type Report struct {
	ID     api.ID                 `json:"id"`
	At     time.Time              `json:"at"`
	Status api.AnnouncementStatus `json:"status"`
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
	// StageSaved means that no relay is known to have the change.
	StageSaved Stage = "saved"
	// StageQueued means that a relay holds it and needs no device to release it.
	StageQueued Stage = "queued"
	// StageReleased means that a relay is delivering it.
	StageReleased Stage = "released"
	// StageServed means that every reachable contact has received it.
	StageServed Stage = "served"
)

// FindCarrier returns the stage of the newest change and the announcement that
// has brought it furthest. The announcement is the zero value if there is none.
func FindCarrier(state *account.State) (Stage, account.Announcement) {
	required := state.RequiredVersion()
	if required == 0 {
		return StageUnchanged, account.Announcement{}
	}
	stage, carrier := StageSaved, account.Announcement{}
	for _, entry := range state.Announcements {
		switch {
		case entry.ReleasedVersion >= required && entry.IsServed():
			return StageServed, entry
		case entry.ReleasedVersion >= required && !entry.Closed:
			stage, carrier = StageReleased, entry
		case entry.IsOpen() && entry.HeldVersion >= required && entry.Holder == "" && stage != StageReleased:
			stage, carrier = StageQueued, entry
		case entry.IsOpen() && stage == StageSaved:
			carrier = entry
		}
	}
	return stage, carrier
}

// FindLastServed returns the served announcement with the newest list, which
// need not be the current one. Its ID is empty if there is none.
func FindLastServed(state *account.State) (last account.Announcement) {
	if stage, carrier := FindCarrier(state); stage == StageServed {
		return carrier
	}
	for _, entry := range state.Announcements {
		if entry.IsServed() && entry.ReleasedVersion > last.ReleasedVersion {
			last = entry
		}
	}
	return last
}
