// Package ledger decides what a device still owes: each chat message to each
// recipient, a drain to each removed address, a lookup for each contact that
// mail does not reach, and its history to its siblings.
//
// Start at [Judge]. The package does no I/O. The profile stores only attempts and
// what relays have said; every decision is recomputed from them and from the present
// contacts and addresses, so no result is final. docs/ledger.md states the rules.
package ledger

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/dsn"
)

// ReportDelay is the time within which a relay sends a report (RFC 3464) about a
// message that it cannot deliver.
const ReportDelay = 10 * time.Minute

// Outcome is the latest evidence about an attempt.
type Outcome string

// The values of Outcome.
const (
	// OutcomeSubmitted means that only the user's own relay is known to have the message.
	OutcomeSubmitted Outcome = "submitted"
	// OutcomeDelayed means that this relay has trouble delivering it, and keeps trying.
	OutcomeDelayed Outcome = "delayed"
	// OutcomeDelivered means that the recipient's relay has stored it.
	OutcomeDelivered Outcome = "delivered"
	// OutcomeAssumed replaces OutcomeDelivered for an attempt without a ticket, about
	// which the user's relay has reported nothing.
	OutcomeAssumed Outcome = "assumed"
	// OutcomeRefused means that a relay has refused it, and none keeps trying.
	OutcomeRefused Outcome = "refused"
	// OutcomeLost means that a relay had it and no longer does.
	OutcomeLost Outcome = "lost"
	// OutcomeForwarded means that a closing relay has passed it on. The attempts at the
	// recipient's new addresses are the evidence from then on.
	OutcomeForwarded Outcome = "forwarded"
)

// Attempt is the latest submission of one message to one address.
type Attempt struct {
	To address.Address
	// Via is the user's address that it went through or, for a forward, the recipient's old one.
	Via address.Address
	// Ticket is empty if the relay of Via issues none, or if a sibling submitted.
	Ticket      api.Ticket
	SubmittedAt time.Time
	Outcome     Outcome
	// OutcomeAt is when the device learned Outcome, or an earlier time by which that held.
	OutcomeAt time.Time
	// Reason explains a delay or a refusal. With OutcomeSubmitted it is the
	// refusal that the attempt repeats, if any. With OutcomeDelivered it can be reasonUnmarked.
	Reason string
	// Count is the number of submissions to To, this one included.
	Count int
}

// NewAttempt returns the attempt that follows previous, which is the zero value
// for the first submission to an address.
func NewAttempt(previous Attempt, to, via address.Address, ticket api.Ticket, now time.Time) Attempt {
	attempt := Attempt{To: to, Via: via, Ticket: ticket, SubmittedAt: now, Outcome: OutcomeSubmitted, OutcomeAt: now, Count: previous.Count + 1}
	if previous.Outcome == OutcomeRefused {
		attempt.Reason = previous.Reason
	}
	return attempt
}

// IsOpen reports whether the message waits on the relay of Via.
func (a Attempt) IsOpen() bool { return a.Outcome == OutcomeSubmitted || a.Outcome == OutcomeDelayed }

func (a Attempt) isConfirmed() bool {
	return a.Outcome == OutcomeDelivered || a.Outcome == OutcomeAssumed
}

// getLatestArrival returns the time by which a message that has arrived was stored.
func (a Attempt) getLatestArrival() time.Time {
	if a.Outcome == OutcomeSubmitted {
		return a.OutcomeAt.Add(ReportDelay)
	}
	return a.OutcomeAt
}

func (a Attempt) isRefused() bool {
	return a.Outcome == OutcomeRefused || a.Outcome == OutcomeSubmitted && a.Reason != ""
}

// SetOutcome records new evidence. reason may come from another party.
func (a *Attempt) SetOutcome(outcome Outcome, reason string, now time.Time) {
	if a.Outcome != outcome {
		a.Outcome, a.OutcomeAt = outcome, now
	}
	a.Reason = dsn.SanitizeText(reason)
}

// isOlder is also true after the clock was set back by that much.
func isOlder(instant time.Time, age time.Duration, now time.Time) bool {
	return now.Sub(instant).Abs() >= age
}

// ApplyProgress records what the relay of Via has answered about Ticket and about
// the domain of To. A message that is still queued after maxLatency is delayed.
func (a *Attempt) ApplyProgress(progress api.MessageProgress, destination api.Destination, maxLatency time.Duration, now time.Time) {
	domain := a.To.Domain()
	exception, hasException := progress.Exceptions[a.To]
	switch {
	case progress.IsUnknown:
		a.SetOutcome(OutcomeLost, reasonLostByOwnRelay, now)
	case slices.Contains(progress.Lost, domain):
		a.SetOutcome(OutcomeLost, "", now)
	case exception.IsRefused:
		a.SetOutcome(OutcomeRefused, cmp.Or(exception.Reason, "refused"), now)
	case hasException:
		a.SetOutcome(OutcomeDelayed, exception.Reason, now)
	case !slices.Contains(progress.Pending, domain):
		if destination.ForwardedAllAgo != nil && slices.Contains(progress.Forwarded, domain) {
			now = now.Add(-time.Duration(*destination.ForwardedAllAgo) - 2*latencyMargin)
		}
		if a.SetOutcome(OutcomeDelivered, "", now); slices.Contains(progress.Unmarked, domain) {
			a.Reason = reasonUnmarked
		}
	case destination.DownFor != nil:
		a.SetOutcome(OutcomeDelayed, reasonUnreachable, now)
	case isOlder(a.SubmittedAt, maxLatency, now):
		a.SetOutcome(OutcomeDelayed, "waiting in the queue of "+a.Via.Domain(), now)
	}
}

// ApplyReport records a delivery status notification. It does not say which submission it is about,
// so a mark for a repeat is better evidence. A stock relay gives none, and bounces after its acceptance.
func (a *Attempt) ApplyReport(recipient dsn.Recipient, now time.Time) {
	reason := cmp.Or(recipient.Diagnostic, recipient.Status, "no reason given")
	switch {
	case recipient.Action == dsn.Failed && (a.Ticket == "" || a.Count == 1 || a.IsOpen() || a.Reason == reasonUnmarked):
		a.SetOutcome(OutcomeRefused, reason, now)
	case recipient.Action == dsn.Delayed && a.Ticket == "" && a.Outcome != OutcomeRefused:
		a.SetOutcome(OutcomeDelayed, reason, now)
	}
}

// ApplySilence records that the mailbox of Via has just been read to its end. It
// concerns only attempts without a ticket. destination is as the relay of Via sees
// the domain of To. No report tells the end of a delay, so once that domain is connected, a
// delayed message is submitted again, for a ticket.
func (a *Attempt) ApplySilence(destination api.Destination, now time.Time) {
	switch {
	case a.Ticket != "" || !isOlder(a.OutcomeAt, ReportDelay, now):
	case a.Outcome == OutcomeSubmitted:
		a.SetOutcome(OutcomeAssumed, "", a.getLatestArrival())
	case a.Outcome == OutcomeDelayed && destination.IsConnected:
		a.SetOutcome(OutcomeLost, a.Reason, now)
	}
}
