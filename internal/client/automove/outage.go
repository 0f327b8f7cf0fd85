package automove

import (
	"cmp"
	"context"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
)

// FetchOutage asks observers about the relay at domain, and returns the longest outage that one
// reports. It returns nil if none answers, as when the device is offline.
func FetchOutage(ctx context.Context, client *api.Client, observers []string, domain string) (longest *api.OutageReport) {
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
		if longest = cmp.Or(longest, report); report != nil && report.Duration > longest.Duration {
			longest = report
		}
	}
	return longest
}
