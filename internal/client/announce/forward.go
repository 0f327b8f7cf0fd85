package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/release"
)

// Forward is a delivery to a relay that has closed, and is all that makes its contact count as reached.
type Forward struct {
	target  Target
	contact taggedContact
	// forwardedAt is when that relay last said that it had forwarded all its mail.
	forwardedAt time.Time
}

// ListForwards returns the Forwards, and the domains about which ListLostForwards needs a report.
func (e *Evidence) ListForwards(book *Book, timers Timers, now time.Time) (forwards []Forward, domains []string) {
	all := e.collectHoldings(&View{}, timers.withDefaults(), now)
	isDelivered := func(target Target) bool { return e.Delivered.Contains(target.getDeliveryTag()) }
	for _, contact := range book.eligible {
		if len(all.forwardedAt) == 0 || contact.hasTarget(func(target Target) bool { return isDelivered(target) && !all.dead[target.Address.Domain()] }) {
			continue
		}
		for _, target := range contact.former {
			if forwardedAt := all.forwardedAt[target.Address.Domain()]; isDelivered(target) && forwardedAt.After(contact.MovedAt) {
				forwards, domains = append(forwards, Forward{target, contact, forwardedAt}), append(domains, listDomains(contact.Addresses)...)
				if !e.Claimed.Contains(target.getDeliveryTag()) {
					domains = append(domains, target.Address.Domain())
				}
			}
		}
	}
	slices.Sort(domains)
	return forwards, slices.Compact(domains)
}

// ListLostForwards returns the targets of those forwards that the closed relay's claim excepts, or
// that every current relay of the contact may have lost. It adds the others to Claimed.
func (e *Evidence) ListLostForwards(a *Account, forwards []Forward, report api.ProgressReport, timers Timers, now time.Time) (lost []Target) {
	dueAt := clock.Earliest(e.HoldEnd, computeDueTime(a.State, timers.withDefaults()))
	var claimed []release.Tag
	for _, forward := range forwards {
		hasCopy := func(current Target) bool {
			return !slices.ContainsFunc(report.Gaps[current.Address.Domain()], func(gap api.Gap) bool {
				start, end := now.Add(-time.Duration(gap.StartAgo)), now.Add(-time.Duration(gap.EndAgo))
				return gap.IsLoss && end.After(dueAt) && end.After(forward.contact.MovedAt) && start.Before(forward.forwardedAt)
			})
		}
		switch claim := report.Destinations[forward.target.Address.Domain()].Claim; {
		case claim != nil && api.HasException(claim.Exceptions, api.FormatUpdateException(forward.target.Address)), !slices.ContainsFunc(forward.contact.current, hasCopy):
			lost = append(lost, forward.target)
		case claim != nil:
			claimed = append(claimed, forward.target.getDeliveryTag())
		}
	}
	e.Claimed = e.Claimed.Union(release.NewTagSet(claimed))
	return lost
}
