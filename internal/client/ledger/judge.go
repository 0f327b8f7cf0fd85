package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
)

// maxAttemptCount submissions to one address take about 30 days.
const maxAttemptCount = 38

const (
	reasonUnreachable    = "the relay is unreachable"
	reasonLostByOwnRelay = "your relay has lost the message"
	reasonUnmarked       = "delivered without a mark"
)

// RepeatBackoff spaces the submissions of one message to one address.
var RepeatBackoff = clock.Backoff{Initial: 5 * time.Minute, Max: 24 * time.Hour}

// KeyState says whether mail can be encrypted to a recipient.
type KeyState int

// The values of KeyState.
const (
	KeyUsable KeyState = iota
	KeyMissing
	KeyUnusable
)

// Recipient is a recipient of one message as the profile knows them now.
type Recipient struct {
	// IsExcluded is true if they are blocked or have left the group, or if the
	// message is deleted or has expired.
	IsExcluded bool
	Key        KeyState
	Addresses  []address.Address
	// ListedAt is the date of their relay list, and MovedAt a time by which they have ordered
	// its drains. Both are zero if they have no list.
	ListedAt, MovedAt time.Time
	// EarlierLists has the lists that it has replaced, oldest first.
	EarlierLists []RelayList
}

// State says whether a message is still owed to a recipient.
type State string

// The values of State. None is final.
const (
	StatePending   State = "pending"
	StateDelivered State = "delivered"
	// StateRefused means that every known address has refused the message.
	StateRefused State = "refused"
	// StateCancelled means that the recipient must no longer get it.
	StateCancelled State = "cancelled"
)

// Verdict is the state of one delivery, with the requests that it calls for.
type Verdict struct {
	State State
	// Reason says why a delivery is not in StateDelivered. It is empty while
	// nothing has gone wrong.
	Reason string
	// SendTo has the addresses to submit to now, preferably through Via.
	SendTo []address.Address
	Via    address.Address
	// NeedsCopy is true if the siblings' copy was lost together with the message.
	NeedsCopy bool
	// NeedsLookup is true if the recipient's relay list may be out of date.
	NeedsLookup bool
	// ReviewAt is when time alone changes the verdict, or zero.
	ReviewAt time.Time
	// Attempts, unless nil, replace those that were judged.
	Attempts []Attempt
}

// Judge compares the attempts of one delivery with the present facts.
func Judge(recipient Recipient, attempts []Attempt, facts Facts, now time.Time) Verdict {
	if updated := facts.applyForwards(recipient, attempts, now); updated != nil {
		verdict := Judge(recipient, updated, facts, now)
		if verdict.Attempts == nil {
			verdict.Attempts = updated
		}
		return verdict
	}
	if slices.ContainsFunc(attempts, func(attempt Attempt) bool { return facts.isDelivered(attempt, now) }) {
		return Verdict{State: StateDelivered}
	}
	switch {
	case recipient.IsExcluded:
		return Verdict{State: StateCancelled, Reason: "the recipient is blocked or has left, or the message was deleted"}
	case recipient.Key == KeyMissing:
		return Verdict{State: StatePending, Reason: "the recipient's key has not arrived"}
	case recipient.Key == KeyUnusable:
		return Verdict{State: StateRefused, Reason: "the recipient's key is revoked, has expired or cannot encrypt"}
	case len(recipient.Addresses) == 0:
		return Verdict{State: StateRefused, Reason: "no address of the recipient is known"}
	}
	// The next answer of the user's relay may show that the message has arrived.
	if slices.ContainsFunc(attempts, func(attempt Attempt) bool {
		return attempt.Outcome == OutcomeSubmitted && !attempt.isRefused() && facts.IsWorking(attempt.Via)
	}) {
		return Verdict{State: StatePending}
	}

	verdict := Verdict{State: StateRefused, NeedsLookup: true}
	for _, to := range recipient.Addresses {
		index := slices.IndexFunc(attempts, func(attempt Attempt) bool { return attempt.To == to })
		if index < 0 {
			verdict.State, verdict.SendTo, verdict.NeedsLookup = StatePending, append(verdict.SendTo, to), false
			continue
		}
		attempt := attempts[index]
		if !attempt.isRefused() {
			verdict.State = StatePending
		}
		verdict.Reason = cmp.Or(verdict.Reason, facts.explainAttempt(attempt))
		// The fault of the user's own relay says nothing about the recipient.
		if attempt.Outcome == OutcomeLost || attempt.Outcome == OutcomeSubmitted && !attempt.isRefused() {
			verdict.NeedsLookup = false
		}
		verdict.NeedsCopy = verdict.NeedsCopy || attempt.Reason == reasonLostByOwnRelay
		via, needsRepeat := facts.planRepeat(attempt)
		if !needsRepeat {
			continue
		}
		if repeatAt := attempt.computeRepeatTime(now); repeatAt.After(now) {
			verdict.ReviewAt = clock.Earliest(verdict.ReviewAt, repeatAt)
		} else {
			verdict.SendTo, verdict.Via = append(verdict.SendTo, to), cmp.Or(verdict.Via, via)
		}
	}
	return verdict
}

// hasArrived reports whether the relay of attempt.To has stored the message, as far as is known.
func (f Facts) hasArrived(attempt Attempt, now time.Time) bool {
	if attempt.Ticket == "" && attempt.Outcome == OutcomeSubmitted {
		// No report has come, and the user's own relay has closed cleanly or would have given up.
		return f.hasRunForReopenWindow(attempt, now) || f.getLastClaimTime(attempt.Via).Sub(attempt.OutcomeAt) >= ReportDelay
	}
	return attempt.isConfirmed()
}

// isDelivered reports whether attempt is evidence that the recipient can fetch the message. A death
// voids the evidence; a move does not. A relay may have died long before anybody tried to reach it.
func (f Facts) isDelivered(attempt Attempt, now time.Time) bool {
	destination, finalAt := f.SummarizeDestination(attempt.To.Domain()), attempt.SubmittedAt.Add(ReopenWindow)
	if attempt.isConfirmed() && attempt.OutcomeAt.After(attempt.SubmittedAt) {
		finalAt = clock.Earliest(attempt.OutcomeAt, finalAt).Add(ReopenWindow) // It may have been queued, or have waited on a sibling, for that long.
	}
	return f.hasArrived(attempt, now) && (!destination.IsDead || destination.ConnectedAt.After(finalAt) && destination.DownSince.After(finalAt))
}

// planRepeat reports whether another submission to the same address could help, and
// through which address it has to go, if that matters.
func (f Facts) planRepeat(attempt Attempt) (via address.Address, needsRepeat bool) {
	switch {
	case attempt.Count >= maxAttemptCount || attempt.isConfirmed():
		return "", false
	case attempt.Outcome == OutcomeRefused:
		return f.planRepeatOfRefusal(attempt)
	case !attempt.IsOpen():
		return "", true
	case !f.IsWorking(attempt.Via):
		return "", f.HasWorkingRoute()
	}
	via = f.findBypass(attempt.Via, attempt.To.Domain())
	return via, via != ""
}

// computeRepeatTime lets the first repeat after a loss go at once.
func (a Attempt) computeRepeatTime(now time.Time) time.Time {
	if a.SubmittedAt.After(now) || a.Count <= 1 && !a.isRefused() {
		return now
	}
	if a.isRefused() {
		return a.SubmittedAt.Add(RepeatBackoff.ComputeBound(a.Count - 1))
	}
	return a.SubmittedAt.Add(lossBackoff.ComputeBound(a.Count - 2))
}

// lossBackoff replaces RepeatBackoff if no relay has refused the message.
var lossBackoff = clock.Backoff{Initial: 5 * time.Second, Max: RepeatBackoff.Max}

func (f Facts) explainAttempt(attempt Attempt) string {
	switch {
	case attempt.isConfirmed():
		return fmt.Sprintf("%s: the relay accepted the message, and has been unreachable since", attempt.To)
	case attempt.Outcome == OutcomeLost:
		return cmp.Or(attempt.Reason, fmt.Sprintf("%s: a relay has lost the message", attempt.To))
	case attempt.IsOpen() && !f.IsWorking(attempt.Via):
		return fmt.Sprintf("your relay %s has the message and does not answer", attempt.Via.Domain())
	}
	return fmt.Sprintf("%s: %s", attempt.To, attempt.Reason)
}
