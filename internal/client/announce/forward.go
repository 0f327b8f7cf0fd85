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

// listFormerTargetDomains returns the relays that may have got the forward, and that the contact has left since.
func (f Forward) listFormerTargetDomains() (domains []string) {
	for _, former := range f.contact.former {
		if domain := former.Address.Domain(); domain != f.target.Address.Domain() && f.contact.MovedAt.After(f.forwardedAt) {
			domains = append(domains, domain)
		}
	}
	return domains
}

// isInsideGap reports whether one of gaps has the whole period in which the forward, due at dueAt and after movedAt, arrived.
// A relay that is down confirms nothing, so that gap is a loss, although the closed relay's mark cannot show it.
func (f Forward) isInsideGap(gaps []api.Gap, dueAt, movedAt, now time.Time) bool {
	earliest := slices.MaxFunc([]time.Time{dueAt.Add(-dueTimeMargin), movedAt}, time.Time.Compare)
	return earliest.Before(f.forwardedAt) && slices.ContainsFunc(gaps, func(gap api.Gap) bool {
		return now.Sub(earliest) < time.Duration(gap.StartAgo) && now.Sub(f.forwardedAt) > time.Duration(gap.EndAgo)
	})
}

// isForwarded reports whether a closing relay has passed on the delivery to the former address target. It forwards only
// for the users who have left by forwardedAt, but a change after the upload's expiry is no sign that the forward was lost.
func (e *Evidence) isForwarded(contact taggedContact, target Target, forwardedAt time.Time) bool {
	isSettled := e.Claimed.Contains(target.getDeliveryTag()) && contact.MovedAt.Sub(time.Unix(int64(e.Version), 0)) > giveUpAfter
	return e.Delivered.Contains(target.getDeliveryTag()) && (isSettled || forwardedAt.After(contact.MovedAt))
}

// ListForwards returns the Forwards, and the domains about which ListLostForwards needs a report.
func (e *Evidence) ListForwards(book *Book, timers Timers, now time.Time) (forwards []Forward, domains []string) {
	all := e.collectHoldings(&View{}, timers.withDefaults(), now)
	isDelivered := func(target Target) bool { return e.Delivered.Contains(target.getDeliveryTag()) }
	for _, contact := range book.eligible {
		if len(all.forwardedAt)+len(e.Claimed) == 0 || contact.hasTarget(func(target Target) bool { return isDelivered(target) && !all.dead[target.Address.Domain()] }) {
			continue
		}
		for _, target := range contact.former {
			if forwardedAt := all.forwardedAt[target.Address.Domain()]; e.isForwarded(contact, target, forwardedAt) {
				forwards, domains = append(forwards, Forward{target, contact, forwardedAt}), append(domains, listDomains(contact.Addresses)...)
				domains = append(domains, forwards[len(forwards)-1].listFormerTargetDomains()...)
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
// that every current relay of the contact may have lost, or whose target may have died. It adds the others to Claimed.
func (e *Evidence) ListLostForwards(a *Account, forwards []Forward, report api.ProgressReport, timers Timers, now time.Time) (lost []Target) {
	dueAt := clock.Earliest(e.HoldEnd, computeDueTime(a.State, timers.withDefaults()))
	var claimed []release.Tag
	hasDied := func(domain string) bool {
		return isDead(report.Destinations[domain]) && report.Destinations[domain].ForwardedAllAgo == nil
	}
	for _, forward := range forwards {
		hasLossAfter := func(domain string, earliestArrival time.Time) bool {
			return slices.ContainsFunc(report.Gaps[domain], func(gap api.Gap) bool {
				start, end := now.Add(-time.Duration(gap.StartAgo)), now.Add(-time.Duration(gap.EndAgo))
				return gap.IsLoss && end.After(dueAt) && end.After(earliestArrival) && start.Before(forward.forwardedAt)
			})
		}
		hasCopy := func(current Target) bool {
			domain := current.Address.Domain()
			return !hasLossAfter(domain, forward.contact.MovedAt) && !forward.isInsideGap(report.Gaps[domain], dueAt, forward.contact.MovedAt, now)
		}
		hasLostCopy := func(former string) bool {
			return hasDied(former) || hasLossAfter(former, dueAt) || forward.isInsideGap(report.Gaps[former], dueAt, time.Time{}, now)
		}
		switch claim := report.Destinations[forward.target.Address.Domain()].Claim; {
		case claim != nil && api.HasException(claim.Exceptions, api.FormatUpdateException(forward.target.Address)), !slices.ContainsFunc(forward.contact.current, hasCopy),
			slices.ContainsFunc(forward.listFormerTargetDomains(), hasLostCopy):
			lost = append(lost, forward.target)
		case claim != nil:
			claimed = append(claimed, forward.target.getDeliveryTag())
		}
	}
	e.Claimed = e.Claimed.Union(release.NewTagSet(claimed))
	return lost
}

// UpdateUnreadable replaces Unreadable. That reopens nothing, because a relay may return with its mail.
// A relay about which report knows nothing keeps its state.
func (e *Evidence) UpdateUnreadable(forwards []Forward, report api.ProgressReport) {
	var tags []release.Tag
	for _, forward := range forwards {
		tag := forward.target.getDeliveryTag()
		if !slices.ContainsFunc(forward.contact.current, func(current Target) bool {
			destination := report.Destinations[current.Address.Domain()]
			if e.Unreadable.Contains(tag) {
				return destination.IsConnected && destination.DownFor == nil
			}
			return !isDead(destination)
		}) {
			tags = append(tags, tag)
		}
	}
	e.Unreadable = release.NewTagSet(tags)
}

// UpdateAwaitsProbe replaces AwaitsProbe. The first request about a domain only starts its probe, and
// an outage takes deathThreshold to count.
func (e *Evidence) UpdateAwaitsProbe(forwards []Forward, report api.ProgressReport) {
	isUndecided := func(domain string) bool {
		destination := report.Destinations[domain]
		if destination.DownFor != nil {
			return !isDead(destination)
		}
		// A relay rounds the time since its last contact up to hours.
		return !destination.IsConnected || destination.ConnectedAgo != nil && time.Duration(*destination.ConnectedAgo) > time.Hour
	}
	e.AwaitsProbe = slices.ContainsFunc(forwards, func(forward Forward) bool { return slices.ContainsFunc(forward.listFormerTargetDomains(), isUndecided) })
}

func isDead(destination api.Destination) bool {
	return destination.DownFor != nil && time.Duration(*destination.DownFor) >= deathThreshold
}
