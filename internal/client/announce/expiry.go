package announce

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/api"
)

// ListDomainsAfterExpiry returns the domains with deliveries whose death an expired upload no
// longer shows. A device asks once about all of them, and then about those that stay unreachable.
func (e *Evidence) ListDomainsAfterExpiry(a *Account, book *Book, now time.Time) (domains []string) {
	if !a.HaveUploadsExpired(now) {
		return nil
	}
	isFirstObservation := !a.HaveUploadsExpired(e.ObservedAt)
	for _, target := range book.selectTargets(e.Delivered.Subtract(e.Assumed)) {
		if _, isDown := e.Outages[target.Address.Domain()]; isDown || isFirstObservation {
			domains = append(domains, target.Address.Domain())
		}
	}
	slices.Sort(domains)
	return slices.Compact(domains)
}

// getDeliveryTime returns the time after which a closing relay must have forwarded all its mail for
// the deliveries to count. After the expiry, DeliveredAt may be only the time of the device's return.
func (e *Evidence) getDeliveryTime(now time.Time) time.Time {
	if changedAt := time.Unix(int64(e.Version), 0); now.Sub(changedAt) > giveUpAfter {
		return changedAt
	}
	return e.DeliveredAt
}

// estimateDeliveryTime returns by when the relay with gaps had its first delivery. A device that has first
// seen that after the expiry assumes reachDeadline from dueAt, or from the end of that relay's downtime.
func (e *Evidence) estimateDeliveryTime(a *Account, dueAt time.Time, gaps []api.Gap, now time.Time) time.Time {
	const reachDeadline = 30 * time.Minute
	if !a.HaveUploadsExpired(e.DeliveredAt) {
		return e.DeliveredAt
	}
	latest := dueAt.Add(reachDeadline)
	for _, gap := range slices.SortedFunc(slices.Values(gaps), func(first, second api.Gap) int { return cmp.Compare(second.StartAgo, first.StartAgo) }) {
		if end := now.Add(reachDeadline - time.Duration(gap.EndAgo)); now.Sub(latest) < time.Duration(gap.StartAgo) && end.After(latest) {
			latest = end
		}
	}
	return latest
}
