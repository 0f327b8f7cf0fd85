package engine

import (
	"context"
	"time"

	"example.org/vostok/internal/client/fetchedids"
)

// reconcileFetchedIDs copies the fetched indexes of the mailboxes to the device and to new addresses.
func (c *Client) reconcileFetchedIDs(ctx context.Context) (time.Time, error) {
	notices, err := c.ListShutdownNotices()
	if err != nil {
		return time.Time{}, err
	}
	var closingDomains []string
	for _, notice := range notices {
		closingDomains = append(closingDomains, notice.Relay)
	}
	return fetchedids.Reconcile(ctx, c.Profile, closingDomains)
}
