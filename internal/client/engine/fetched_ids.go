package engine

import (
	"context"
	"time"

	"example.org/vostok/internal/client/fetchedids"
)

// drainAndCopyFetchedIDs starts the drains first. Each ID is then either in the copied index, or forwarded with its mail.
func (c *Client) drainAndCopyFetchedIDs(ctx context.Context, force bool) error {
	_, drainErr := c.Drains.ReconcileDrains(ctx, force)
	_, err := c.reconcileFetchedIDs(ctx)
	c.LogFailure(ctx, "copy fetched IDs", err) // A failure only makes senders repeat mail.
	return drainErr
}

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
