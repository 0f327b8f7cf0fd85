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
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
)

const (
	// DefaultDelay is how long delivery has to fail before the first lookup.
	DefaultDelay = 5 * time.Minute

	maxInterval = 24 * time.Hour
	// maxAnsweredCount attempts take at least 30 days, which is how long a relay
	// keeps trying to deliver an update.
	maxAnsweredCount = 40
	// maxUnansweredCount attempts in a row take about a day. Further ones count
	// as answered, so that a relay that is gone for good ends the schedule.
	maxUnansweredCount = 288
)

// Attempts is the backoff of one repeated request. It counts the attempts instead
// of measuring the age of the failure, so a wrong clock can neither lengthen an
// interval nor end the schedule.
type Attempts struct {
	// LastAt is zero before the first attempt.
	LastAt        time.Time `json:"last_at,omitzero"`
	AnsweredCount int       `json:"answered_count,omitempty"`
	// UnansweredCount counts the attempts since the last answered one.
	UnansweredCount int `json:"unanswered_count,omitempty"`
}

func (a *Attempts) add(isAnswered bool, now time.Time) {
	a.LastAt = now
	if a.UnansweredCount++; isAnswered {
		a.UnansweredCount = 0
	}
	if !a.isRetrying() {
		a.AnsweredCount++
	}
}

func (a Attempts) isRetrying() bool {
	return a.UnansweredCount > 0 && a.UnansweredCount <= maxUnansweredCount
}

// computeNext returns the time of the next attempt for a failure that began at
// since, or zero if there is none.
func (a Attempts) computeNext(since time.Time, delay time.Duration, now time.Time) time.Time {
	switch {
	case a.AnsweredCount >= maxAnsweredCount:
		return time.Time{}
	case a.LastAt.After(now) || a.LastAt.IsZero() && since.Sub(now) > delay: // The clock was set back.
		return now
	case a.LastAt.IsZero():
		return since.Add(delay)
	case a.isRetrying():
		return a.LastAt.Add(clock.Backoff{Initial: delay / 5, Max: delay}.ComputeBound(a.UnansweredCount - 1))
	}
	return a.LastAt.Add(clock.Backoff{Initial: delay, Max: maxInterval}.ComputeBound(a.AnsweredCount - 1))
}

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
	// Checks are the requests for the undelivered addresses.
	Checks Attempts `json:"checks,omitzero"`
	// IsChecked is true once the outbox relay has answered.
	IsChecked bool `json:"is_checked,omitempty"`
	// Targets are the contacts whom the announcement itself has not reached.
	Targets map[cert.Fingerprint]Target `json:"targets,omitempty"`
	// Lookups has an entry for each failing contact that was looked up.
	Lookups map[cert.Fingerprint]Attempts `json:"lookups,omitempty"`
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
		*t = Tracker{Announcement: id, Lookups: t.Lookups}
	}
	if id != "" && (t.ReleasedAt.IsZero() || t.ReleasedAt.After(now)) {
		t.ReleasedAt = clock.Earliest(estimatedRelease, now)
	}
}

// MarkChecked records a request for the undelivered addresses.
func (t *Tracker) MarkChecked(isAnswered bool, now time.Time) { t.Checks.add(isAnswered, now) }

// ComputeCheckTime returns when to ask the outbox relay for the undelivered
// addresses, or zero if there is no need.
func (t *Tracker) ComputeCheckTime(delay time.Duration, now time.Time) time.Time {
	if t.Announcement == "" || (t.IsChecked && len(t.ListOpenTargets()) == 0) {
		return time.Time{}
	}
	return t.Checks.computeNext(t.ReleasedAt, delay, now)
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
	// The latest failure of a contact decides its schedule.
	failures := make(map[cert.Fingerprint]time.Time, len(failingChats))
	maps.Copy(failures, failingChats)
	for _, fingerprint := range t.ListOpenTargets() {
		if t.ReleasedAt.After(failures[fingerprint]) {
			failures[fingerprint] = t.ReleasedAt
		}
	}
	maps.DeleteFunc(t.Lookups, func(fingerprint cert.Fingerprint, _ Attempts) bool {
		_, isFailing := failures[fingerprint]
		return !isFailing
	})
	for fingerprint, since := range failures {
		attempts := t.Lookups[fingerprint]
		if attempts.LastAt.Before(since) && !since.After(now) {
			// A new failure restarts the backoff.
			attempts = Attempts{}
			delete(t.Lookups, fingerprint)
		}
		at := attempts.computeNext(since, delay, now)
		if !at.IsZero() && !at.After(now) {
			due = append(due, fingerprint)
		} else {
			next = clock.Earliest(next, at)
		}
	}
	slices.Sort(due)
	return due, next
}

// MarkLookedUp records a lookup. isAnswered is false if none of the contact's
// record relays answered.
func (t *Tracker) MarkLookedUp(fingerprint cert.Fingerprint, isAnswered bool, now time.Time) {
	if t.Lookups == nil {
		t.Lookups = make(map[cert.Fingerprint]Attempts)
	}
	attempts := t.Lookups[fingerprint]
	attempts.add(isAnswered, now)
	t.Lookups[fingerprint] = attempts
}
