package announce

import (
	"slices"
	"time"

	"example.org/vostok/internal/clock"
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

// getLatestDeliveryTime returns a time by which the delivery to target had ended. A device that has first
// seen it after the expiry relies on its holder's last progress, or else on the expiry.
func (e *Evidence) getLatestDeliveryTime(a *Account, target Target, dueAt time.Time) time.Time {
	if !a.HaveUploadsExpired(e.DeliveredAt) {
		return e.DeliveredAt
	}
	latest := a.State.GetLatestListTime().Add(giveUpAfter)
	for _, report := range e.Reports {
		if report.Upload != nil && report.Sent.Contains(target.getDeliveryTag()) {
			latest = clock.Earliest(latest, report.At.Add(-time.Duration(report.Upload.ProgressAgo)))
		}
	}
	if latest.Before(dueAt) {
		return dueAt // The holder's clock has been set forward since.
	}
	return latest
}
