package announce

import (
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

// drainRenewal is how often a drain is requested again, which repairs it on a
// relay that was restored from a backup.
const drainRenewal = 7 * 24 * time.Hour

// maxCountedGap keeps a clock that jumps ahead from ending a drain.
const maxCountedGap = drainRenewal + 24*time.Hour

// Drain is what one device knows about the drain of an address.
type Drain struct {
	// Version is the list version of the last request, and At is its time.
	Version uint32    `json:"version"`
	At      time.Time `json:"at"`
	// EndsAt is zero until the relay has confirmed the drain.
	EndsAt time.Time `json:"ends_at,omitzero"`
	// Forwarding is true if the relay has confirmed that it forwards.
	Forwarding bool `json:"forwarding,omitempty"`
	// OrderedVersion is the list version of the last request that the relay has
	// confirmed, or that went by mail.
	OrderedVersion uint32 `json:"ordered_version,omitempty"`
	// Ended means that the device no longer fetches the address.
	Ended bool `json:"ended,omitempty"`
	// Unanswered is how long the relay has failed or has lacked the API. Each gap
	// between two requests counts for at most maxCountedGap.
	Unanswered time.Duration `json:"unanswered,omitempty"`
	// Failure is set if the last request failed.
	Failure Failure `json:"failure,omitzero"`
}

// Mailbox is an address that the device fetches.
type Mailbox struct {
	api.Credentials
	Draining bool
}

// ListMailboxes returns the current addresses, then the draining ones, each
// group newest first.
func (a *Account) ListMailboxes() []Mailbox {
	var mailboxes []Mailbox
	for _, current := range a.State.ListAddresses() {
		login, _ := a.State.FindCredentials(current)
		mailboxes = append(mailboxes, Mailbox{Credentials: login})
	}
	for _, removed := range a.State.ListRemovedAddresses() {
		if !a.Progress.Drains[removed].Ended {
			login, _ := a.State.FindCredentials(removed)
			mailboxes = append(mailboxes, Mailbox{Credentials: login, Draining: true})
		}
	}
	return mailboxes
}

// ListTrustedMailboxes is ListMailboxes without the draining addresses whose
// relays must not learn the current list.
func (a *Account) ListTrustedMailboxes() []Mailbox {
	return slices.DeleteFunc(a.ListMailboxes(), func(mailbox Mailbox) bool {
		return mailbox.Draining && a.State.IsUnforwarded(mailbox.Address)
	})
}

// DrainStep is one idempotent request about a drain.
type DrainStep struct {
	Login   api.Credentials
	Request api.DrainRequest
	// Stop asks for DELETE instead of PUT.
	Stop bool
	// MayGiveUp lets a failure end the drain. The caller clears it unless it has
	// just reached another relay, because the device itself may be offline.
	MayGiveUp bool
	// IsOrdered is set by the caller once it has submitted Request as mail.
	IsOrdered bool
}

// NeedsDrainOrder reports whether the request of step, which returned err, has to
// go by mail, so that the drain starts even if the device goes offline. A request
// without targets never does: the mail would show the new address.
func NeedsDrainOrder(a *Account, step DrainStep, err error) bool {
	if err == nil || len(step.Request.ForwardTo) == 0 || errors.Is(err, api.ErrUnsupported) || api.HasCode(err, api.CodeRetired) {
		return false
	}
	return a.Progress.Drains[step.Login.Address].OrderedVersion < step.Request.Version
}

// PlanDrains returns the requests that are due, which may run concurrently, and
// the time at which the next of the others is due, or zero. With force, failed
// requests are due at once.
//
// Every draining address forwards straight to the current list, so that mail
// does not depend on the relays in between.
func PlanDrains(a *Account, timers Timers, force bool, now time.Time) (steps []DrainStep, next time.Time) {
	version := a.State.RequiredVersion()
	for _, mailbox := range a.ListMailboxes() {
		// Merging concurrent changes can bring back an address that a device
		// has started to drain.
		if !mailbox.Draining && !a.State.HasConcurrentChanges() {
			continue
		}
		drain := a.Progress.Drains[mailbox.Address]
		var due time.Time
		switch {
		case drain.Version < version || now.Before(drain.At) || (force && !drain.Failure.Since.IsZero()):
			due = now
		case !drain.Failure.Since.IsZero():
			due = drain.Failure.computeRetry(timers.withDefaults(), drain.At)
		case mailbox.Draining:
			due = clock.Earliest(drain.EndsAt, drain.At.Add(drainRenewal))
		}
		if !isDue(due, now) {
			next = clock.Earliest(next, due)
			continue
		}
		step := DrainStep{Login: mailbox.Credentials, Request: api.DrainRequest{Version: version}, Stop: !mailbox.Draining}
		if mailbox.Draining && !a.State.IsUnforwarded(mailbox.Address) {
			step.Request.ForwardTo = a.State.ListAddresses()
		}
		step.MayGiveUp = mailbox.Draining && drain.Unanswered >= giveUpAfter-maxCountedGap
		steps = append(steps, step)
	}
	return steps, next
}

// ApplyDrain records the outcome of step. Only the relay's answer, or 30 days
// of requests without one, end a drain.
func ApplyDrain(a *Account, step DrainStep, status api.DrainStatus, err error, now time.Time) {
	previous := a.Progress.Drains[step.Login.Address]
	drain := Drain{Version: step.Request.Version, At: now, EndsAt: previous.EndsAt, Forwarding: previous.Forwarding, OrderedVersion: previous.OrderedVersion}
	if err == nil || step.IsOrdered {
		drain.OrderedVersion = step.Request.Version
	}
	if err != nil && (previous.Unanswered > 0 || !previous.Failure.Since.IsZero()) {
		drain.Unanswered = previous.Unanswered + min(max(now.Sub(previous.At), 0), maxCountedGap)
	}
	switch {
	case step.Stop && (err == nil || errors.Is(err, api.ErrUnsupported) || api.HasCode(err, api.CodeRetired)):
		drain = Drain{Version: drain.Version, At: now}
	case err == nil:
		drain.EndsAt = now.Add(time.Duration(status.EndsIn))
		drain.Forwarding = len(status.ForwardTo) > 0
		drain.Ended = status.EndsIn == 0
	case api.HasCode(err, api.CodeRetired):
		drain.Ended = true
	case errors.Is(err, api.ErrUnsupported):
		// The relay cannot forward, so the device only keeps fetching.
		drain.Unanswered = max(drain.Unanswered, time.Nanosecond)
		drain.EndsAt = now.Add(giveUpAfter - drain.Unanswered)
		drain.Ended = drain.Unanswered >= giveUpAfter
	default:
		drain.Failure = previous.Failure.extend(err, now)
		drain.Ended = step.MayGiveUp && drain.Unanswered >= giveUpAfter
	}
	if a.Progress.Drains == nil {
		a.Progress.Drains = make(map[address.Address]Drain)
	}
	a.Progress.Drains[step.Login.Address] = drain
}
