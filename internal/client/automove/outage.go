package automove

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
)

// FetchOutage asks observers about the relay at domain, and returns the longest outage and the latest
// closing date that any reports. It returns nil if none answers, as when the device is offline. isProbed
// is true if one of them is a partner of that relay.
func FetchOutage(ctx context.Context, client *api.Client, observers []string, domain string) (combined *api.OutageReport, isProbed bool) {
	ctx, cancel := context.WithTimeout(ctx, profile.DirectReadTimeout)
	defer cancel()
	reports := make([]*api.OutageReport, len(observers))
	var hasReport atomic.Bool
	var requests sync.WaitGroup
	for index, observer := range observers {
		requests.Go(func() {
			if report, err := client.GetOutage(ctx, observer, domain); err == nil || api.HasCode(err, api.CodeNotFound) {
				reports[index] = &report
				hasReport.CompareAndSwap(false, err == nil)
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
	return combined, hasReport.Load()
}
