package engine

import (
	"cmp"
	"context"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/eventlog"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

const (
	defaultEventLimit = 100
	maxEventLimit     = 1000
	// eventPollInterval bounds the delay of an event that another process has logged, in real time.
	// The profile notifies only one process, which calls Run.
	eventPollInterval = 250 * time.Millisecond
)

// EnableEventLog is the method of package client.
func (c *Client) EnableEventLog() error {
	return c.Store.Update(context.Background(), func(tx *store.Tx) error { return eventlog.Enable(tx, c.Clock.Now()) })
}

// WaitForEvents is the method of package client. It reads the log once even if ctx has ended.
func (c *Client) WaitForEvents(ctx context.Context, query types.EventQuery) ([]types.LoggedEvent, error) {
	if query.Limit < 0 || query.Limit > maxEventLimit {
		return nil, profile.NewArgumentError("limit is %d, expected 0 to %d", query.Limit, maxEventLimit)
	}
	for {
		nextEvent := c.WatchEventLog()
		events, err := profile.Read(c.Profile, func(tx *store.Tx) ([]types.LoggedEvent, error) {
			return eventlog.List(tx, query.AfterID, cmp.Or(query.Limit, defaultEventLimit), func(logged types.Message) (types.Message, error) {
				return c.Chat.CompleteMessage(tx, logged)
			})
		})
		if err != nil || len(events) > 0 {
			return events, err
		}
		select {
		case <-nextEvent:
		case <-time.After(eventPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// AcknowledgeEvents is the method of package client.
func (c *Client) AcknowledgeEvents(lastID int64) error {
	return c.Store.Update(context.Background(), func(tx *store.Tx) error { return eventlog.Acknowledge(tx, lastID) })
}
