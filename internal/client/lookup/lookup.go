// Package lookup decides which contacts a device looks up, and to which of them
// it redirects its own undelivered update.
//
// Start at [Tracker]. The package does no I/O; the caller supplies the time,
// the address book and the reports of the outbox relay.
package lookup

import (
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/cert"
	"example.org/vostok/internal/clock"
)

const (
	// DefaultDelay is how long delivery has to fail before the first lookup.
	DefaultDelay = 5 * time.Minute

	maxInterval = 24 * time.Hour
	// maxAge is how long a relay keeps trying to deliver an update.
	maxAge = 30 * 24 * time.Hour
	// maxCheckLateness is how overdue a check can be without restarting the backoff.
	maxCheckLateness = time.Hour
)

// Contact is what the decisions need to know of a contact.
type Contact struct {
	Fingerprint                cert.Fingerprint
	Version                    uint32
	Addresses, FormerAddresses []address.Address
}

// Tracker is one device's record of the contacts that its mail does not reach.
// The zero value is empty. Losing it costs requests, never an update.
type Tracker struct {
	// Announcement is the served announcement that Targets belong to, and
	// ReleasedAt is about when it was released.
	Announcement api.ID    `json:"announcement,omitempty"`
	ReleasedAt   time.Time `json:"released_at,omitzero"`
	// CheckedAt is when the device last asked for the undelivered addresses.
	CheckedAt time.Time `json:"checked_at,omitzero"`
	// RestartedAt replaces ReleasedAt as the start of the backoff, unless it is zero.
	RestartedAt time.Time `json:"restarted_at,omitzero"`
	// IsChecked is true once the outbox relay has answered.
	IsChecked bool `json:"is_checked,omitempty"`
	// Targets are the contacts whom the announcement itself has not reached.
	Targets map[cert.Fingerprint]Target `json:"targets,omitempty"`
	// LookedUpAt has the time of the last lookup of each failing contact.
	LookedUpAt map[cert.Fingerprint]time.Time `json:"looked_up_at,omitempty"`
}

// Target is a contact without the update.
type Target struct {
	// FailedVersion is the version of the contact's list to which delivery
	// fails. It is 0 if the device knew a newer list already.
	FailedVersion uint32 `json:"failed_version,omitempty"`
	// IsRedirected is true once a relay has the update for a newer list.
	IsRedirected bool `json:"is_redirected,omitempty"`
}

// Follow selects the announcement to follow, or none for an empty id.
// estimatedRelease counts only if it is not after now.
func (t *Tracker) Follow(id api.ID, estimatedRelease, now time.Time) {
	if t.Announcement != id {
		*t = Tracker{Announcement: id, LookedUpAt: t.LookedUpAt}
	}
	if id != "" && (t.ReleasedAt.IsZero() || t.ReleasedAt.After(now)) {
		t.ReleasedAt = clock.Earliest(estimatedRelease, now)
	}
}

// MarkChecked records a request for the undelivered addresses, answered or not.
// A late one restarts the backoff: the clock may have been set forward, which
// would make a failure of minutes count as one of days.
func (t *Tracker) MarkChecked(delay time.Duration, now time.Time) {
	if now.Sub(t.ComputeCheckTime(delay, now)) > maxCheckLateness {
		t.RestartedAt = now.Add(-delay)
	}
	t.CheckedAt = now
}

func (t *Tracker) getBackoffStart(now time.Time) time.Time {
	if t.RestartedAt.IsZero() || t.RestartedAt.After(now) {
		return t.ReleasedAt
	}
	return t.RestartedAt
}

// computeAttemptTime doubles the time since the first failure with each
// attempt. last is the previous attempt, or zero.
func computeAttemptTime(since, last time.Time, delay time.Duration, now time.Time) time.Time {
	switch {
	case last.After(now): // The clock was set back.
		return now
	case since.Sub(now) > delay: // The clock was ahead when the failure began.
		return last.Add(time.Hour)
	case last.Before(since):
		return since.Add(delay)
	}
	return last.Add(min(max(last.Sub(since), delay), maxInterval))
}

// ComputeCheckTime returns when to ask the outbox relay for the undelivered
// addresses, or zero if there is no need.
func (t *Tracker) ComputeCheckTime(delay time.Duration, now time.Time) time.Time {
	start := t.getBackoffStart(now)
	switch {
	case t.Announcement == "" || (t.IsChecked && len(t.ListOpenTargets()) == 0):
		return time.Time{}
	case t.CheckedAt.After(now): // The clock was set back.
		return now
	case t.IsChecked && t.CheckedAt.Sub(t.ReleasedAt) > maxAge:
		return time.Time{}
	case !t.IsChecked && now.Sub(start) < maxInterval && t.CheckedAt.After(start):
		// Nothing can be looked up before the first answer.
		return computeAttemptTime(t.CheckedAt, t.CheckedAt, delay/5, now)
	}
	return computeAttemptTime(start, t.CheckedAt, delay, now)
}

// ApplyUndelivered updates Targets from the addresses that the outbox relay has
// not delivered to. eligible are the contacts that the announcement was for.
func (t *Tracker) ApplyUndelivered(recipients []api.UndeliveredRecipient, eligible []Contact) {
	undelivered := make(map[address.Address]bool, len(recipients))
	for _, recipient := range recipients {
		undelivered[recipient.Address] = true
	}
	isUndelivered := func(mailbox address.Address) bool { return undelivered[mailbox] }
	isNotUndelivered := func(mailbox address.Address) bool { return !undelivered[mailbox] }

	targets := make(map[cert.Fingerprint]Target)
	for _, contact := range eligible {
		previous, wasTarget := t.Targets[contact.Fingerprint]
		switch {
		case previous.IsRedirected:
			targets[contact.Fingerprint] = previous
		case !slices.ContainsFunc(contact.Addresses, isNotUndelivered):
			targets[contact.Fingerprint] = Target{FailedVersion: contact.Version}
		case slices.ContainsFunc(contact.FormerAddresses, isUndelivered):
			targets[contact.Fingerprint] = Target{}
		case wasTarget && contact.Version > previous.FailedVersion && slices.ContainsFunc(contact.Addresses, isUndelivered):
			// The contact has added an address and kept the failing one.
			targets[contact.Fingerprint] = previous
		}
	}
	t.Targets, t.IsChecked = targets, true
}

// ListOpenTargets returns the targets that are not redirected, sorted.
func (t *Tracker) ListOpenTargets() []cert.Fingerprint {
	var open []cert.Fingerprint
	for fingerprint, target := range t.Targets {
		if !target.IsRedirected {
			open = append(open, fingerprint)
		}
	}
	slices.Sort(open)
	return open
}

// NeedsRedirect reports whether contact lacks the update and has a list to
// which it was never sent.
func (t *Tracker) NeedsRedirect(contact Contact) bool {
	target, found := t.Targets[contact.Fingerprint]
	return found && !target.IsRedirected && contact.Version > target.FailedVersion
}

// MarkRedirected records that a relay has accepted the redirected update.
func (t *Tracker) MarkRedirected(fingerprint cert.Fingerprint) {
	if _, found := t.Targets[fingerprint]; found {
		t.Targets[fingerprint] = Target{IsRedirected: true}
	}
}

// PlanLookups returns the contacts to look up now, sorted, and when the next
// of the others is due, or zero. failingChats maps a contact to the time since
// which chat to all its addresses has been failing.
func (t *Tracker) PlanLookups(failingChats map[cert.Fingerprint]time.Time, delay time.Duration, now time.Time) (due []cert.Fingerprint, next time.Time) {
	attemptTimes := make(map[cert.Fingerprint]time.Time)
	addCandidate := func(fingerprint cert.Fingerprint, since, backoffStart time.Time) {
		if last := t.LookedUpAt[fingerprint]; last.Sub(since) <= maxAge || last.After(now) {
			attemptTimes[fingerprint] = clock.Earliest(attemptTimes[fingerprint], computeAttemptTime(backoffStart, last, delay, now))
		}
	}
	for fingerprint, since := range failingChats {
		addCandidate(fingerprint, since, since)
	}
	for _, fingerprint := range t.ListOpenTargets() {
		addCandidate(fingerprint, t.ReleasedAt, t.getBackoffStart(now))
	}
	maps.DeleteFunc(t.LookedUpAt, func(fingerprint cert.Fingerprint, _ time.Time) bool {
		_, isFailing := failingChats[fingerprint]
		target, isTarget := t.Targets[fingerprint]
		return !isFailing && (!isTarget || target.IsRedirected)
	})
	for fingerprint, at := range attemptTimes {
		if at.After(now) {
			next = clock.Earliest(next, at)
		} else {
			due = append(due, fingerprint)
		}
	}
	slices.Sort(due)
	return due, next
}

// MarkLookedUp records a lookup that got an answer, with or without a newer list.
func (t *Tracker) MarkLookedUp(fingerprint cert.Fingerprint, now time.Time) {
	if t.LookedUpAt == nil {
		t.LookedUpAt = make(map[cert.Fingerprint]time.Time)
	}
	t.LookedUpAt[fingerprint] = now
}
