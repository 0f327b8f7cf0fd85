package client

import (
	"context"

	"example.org/vostok/internal/client/eventlog"
)

var (
	// ErrEventLogDisabled means that EnableEventLog was not called for the profile.
	ErrEventLogDisabled = eventlog.ErrDisabled
	// ErrEventNotFound means that an ID is after the last event, or that later events were acknowledged or not logged.
	ErrEventNotFound = eventlog.ErrNotFound
)

// EnableEventLog makes every process that changes the profile store the event of the change with it,
// until DisableEventLog. A program can then resume after a crash, and miss none. Repeating the call has no effect.
//
// Beyond 100,000 unacknowledged events, an EventsDropped replaces the oldest.
// The log omits the events that describe no stored change: AutoMovePlanned, ChangeProposed,
// CopySkipped, MailboxOnline, MessageDownloaded and MessageFetched. A linked device starts without a log.
func (c *Client) EnableEventLog() error {
	return c.device.EnableEventLog()
}

// DisableEventLog ends the event log, and deletes the events in it.
func (c *Client) DisableEventLog() error {
	return c.device.Store.Update(context.Background(), eventlog.Disable)
}

// WaitForEvents returns the logged events that query selects, oldest first. If there are none, it waits
// for one until ctx ends. It fetches no mail: Run or Sync does that, in any process.
func (c *Client) WaitForEvents(ctx context.Context, query EventQuery) ([]LoggedEvent, error) {
	return c.device.WaitForEvents(ctx, query)
}

// AcknowledgeEvents deletes the logged events up to and including the one with lastID.
func (c *Client) AcknowledgeEvents(lastID int64) error {
	return c.device.AcknowledgeEvents(lastID)
}
