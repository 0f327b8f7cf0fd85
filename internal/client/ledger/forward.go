package ledger

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

// Claim is the latest api.ForwardClaim of a closing relay, or the zero value.
type Claim struct {
	ID         int64
	At         time.Time
	Exceptions string
}

// getLastClaimTime returns when the relay last said what it had forwarded, or zero.
func (d Destination) getLastClaimTime() time.Time {
	if d.Claim.At.After(d.ForwardedAllAt) {
		return d.Claim.At
	}
	return d.ForwardedAllAt
}

// getForwardedAt returns a time at which a closing relay had forwarded all chat for to, or zero.
func (f Facts) getForwardedAt(to address.Address) time.Time {
	destination := f.SummarizeDestination(to.Domain())
	if api.HasException(destination.Claim.Exceptions, to) {
		return time.Time{}
	}
	return destination.getLastClaimTime()
}

// applyForwards moves the evidence of the attempts that a closing relay has forwarded to the
// recipient's present addresses, as attempts without a ticket. It returns all attempts after
// that, or nil if none was forwarded.
func (f Facts) applyForwards(recipient Recipient, attempts []Attempt, now time.Time) (updated []Attempt) {
	for index, attempt := range attempts {
		// What a closing relay says covers only the mail that it had, and the users who had moved, by then.
		forwardedAt := f.getForwardedAt(attempt.To)
		if !forwardedAt.After(attempt.getLatestArrival()) || !forwardedAt.After(recipient.MovedAt) ||
			slices.Contains(recipient.Addresses, attempt.To) || len(recipient.Addresses) == 0 || !f.hasArrived(attempt, now) {
			continue
		}
		if updated == nil {
			updated = slices.Clone(attempts)
		}
		updated[index].SetOutcome(OutcomeForwarded, "", now)
		for _, to := range recipient.Addresses {
			if !slices.ContainsFunc(updated, func(other Attempt) bool { return other.To == to }) {
				forward := NewAttempt(Attempt{}, to, attempt.To, "", attempt.SubmittedAt)
				forward.SetOutcome(OutcomeAssumed, "", forwardedAt)
				updated = append(updated, forward)
			}
		}
	}
	return updated
}
