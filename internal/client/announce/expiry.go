package announce

import (
	"slices"
	"time"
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
