package ledger

import (
	"slices"
	"time"
)

// applyForwards moves the evidence of the attempts that a closing relay has forwarded to the
// recipient's present addresses, as attempts without a ticket. It returns all attempts after
// that, or nil if none was forwarded.
func (f Facts) applyForwards(recipient Recipient, attempts []Attempt, now time.Time) (updated []Attempt) {
	for index, attempt := range attempts {
		// What a closing relay says covers only the mail that it had, and the users who had moved, by then.
		forwardedAt := f.SummarizeDestination(attempt.To.Domain()).ForwardedAllAt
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
