package automove

import (
	"cmp"
	"context"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
)

// FetchOutage asks observers about the relay at domain, and returns the longest outage and the latest
// closing date that any reports. It returns nil if none answers, as when the device is offline.
func FetchOutage(ctx context.Context, client *api.Client, observers []string, domain string) (combined *api.OutageReport) {
	ctx, cancel := context.WithTimeout(ctx, profile.DirectReadTimeout)
	defer cancel()
	reports := make([]*api.OutageReport, len(observers))
	var requests sync.WaitGroup
	for index, observer := range observers {
		requests.Go(func() {
			if report, err := client.GetOutage(ctx, observer, domain); err == nil || api.HasCode(err, api.CodeNotFound) {
				reports[index] = &report
			}
		})
	}
	requests.Wait()
	for _, report := range reports {
		if combined = cmp.Or(combined, report); report != nil {
			if combined.Duration = max(combined.Duration, report.Duration); report.ClosingDate.After(combined.ClosingDate) {
				combined.ClosingDate = report.ClosingDate
			}
		}
	}
	return combined
}
