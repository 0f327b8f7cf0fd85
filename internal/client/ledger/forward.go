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

// getLastClaimTime returns when the relay of sender last said what it had forwarded, or zero. That is also
// the result if it had undelivered chat from sender then.
func (f Facts) getLastClaimTime(sender address.Address) time.Time {
	d := f.SummarizeDestination(sender.Domain())
	for _, key := range [][]byte{f.DrainOrderKeys[sender], nil} { // The relay may lack the key.
		if api.HasException(d.Claim.Exceptions, api.FormatSenderException(sender, key, d.Claim.ID)) {
			return time.Time{}
		}
	}
	if d.Claim.At.After(d.ForwardedAllAt) {
		return d.Claim.At
	}
	return d.ForwardedAllAt
}

// getForwardedAt returns a time at which a closing relay had forwarded all chat for to, or zero.
func (f Facts) getForwardedAt(to address.Address, movedAt time.Time) time.Time {
	destination := f.SummarizeDestination(to.Domain())
	switch {
	case destination.Claim.At.IsZero() && destination.ForwardedAllAt.After(movedAt):
		return destination.ForwardedAllAt // Earlier releases make no claim, and ignore an address without a drain.
	case api.HasException(destination.Claim.Exceptions, to):
		return time.Time{}
	}
	return destination.Claim.At
}

// RelayList has the addresses of a recipient from the time At on.
type RelayList struct {
	Addresses []address.Address
	At        time.Time
}

// findTargets returns where the drain of former forwarded at forwardedAt, and when the recipient
// had left that address. It returns no targets if they had not, or have returned to it.
func (r Recipient) findTargets(former address.Address, forwardedAt time.Time) (targets []address.Address, leftAt time.Time) {
	if slices.Contains(r.Addresses, former) {
		return nil, leftAt
	}
	for _, list := range append(slices.Clip(r.EarlierLists), RelayList{r.Addresses, r.ListedAt}) {
		switch {
		case !list.At.Before(forwardedAt):
		case slices.Contains(list.Addresses, former):
			targets = nil
		case len(targets) == 0:
			targets, leftAt = list.Addresses, list.At
		default:
			targets = list.Addresses
		}
	}
	return targets, leftAt
}

// applyForwards moves the evidence of the attempts that a closing relay has forwarded to the
// recipient's new addresses, as attempts without a ticket. It returns all attempts after
// that, or nil if none was forwarded.
func (f Facts) applyForwards(recipient Recipient, attempts []Attempt, now time.Time) (updated []Attempt) {
	for index, attempt := range attempts {
		// What a closing relay says covers only the mail that it had, and the users who had moved, by then.
		forwardedAt := f.getForwardedAt(attempt.To, recipient.MovedAt)
		if !forwardedAt.After(attempt.getLatestArrival()) || !f.hasArrived(attempt, now) {
			continue
		}
		targets, earliestArrival := recipient.findTargets(attempt.To, forwardedAt)
		if len(targets) == 0 {
			continue
		}
		if attempt.SubmittedAt.After(earliestArrival) {
			earliestArrival = attempt.SubmittedAt
		}
		if updated == nil {
			updated = slices.Clone(attempts)
		}
		updated[index].SetOutcome(OutcomeForwarded, "", now)
		for _, to := range targets {
			if !slices.ContainsFunc(updated, func(other Attempt) bool { return other.To == to }) {
				forward := NewAttempt(Attempt{}, to, attempt.To, "", earliestArrival)
				forward.SetOutcome(OutcomeAssumed, "", forwardedAt)
				updated = append(updated, forward)
			}
		}
	}
	return updated
}

// ApplyClaim follows ApplyProgress. It dates a delivery before claim if progress shows that claim covers it.
func (a *Attempt) ApplyClaim(progress api.MessageProgress, claim Claim) {
	if id, found := progress.ClaimIDs[a.To.Domain()]; found && id == claim.ID && a.Outcome == OutcomeDelivered && !claim.At.IsZero() && !a.OutcomeAt.Before(claim.At) {
		a.OutcomeAt = claim.At.Add(-latencyMargin)
	}
}
