package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/store"
)

// syncChat is the part of Sync that follows the fetch and concerns the content of chats.
func (c *Client) syncChat(ctx context.Context) error {
	_, expiryErr := c.Chat.DeleteExpiredMessages(ctx)
	_, handshakeErr := c.Chat.SubmitHandshakes(ctx)
	return errors.Join(expiryErr, handshakeErr)
}

// newMessageReporter returns the step of Run that reports the messages which other processes
// store from now on.
func (c *Client) newMessageReporter() func(context.Context) (time.Time, error) {
	c.LogFailure(context.Background(), "follow other processes", c.Chat.FollowOtherProcesses(context.Background()))
	return func(ctx context.Context) (time.Time, error) {
		return time.Time{}, c.Store.Update(ctx, func(tx *store.Tx) error { return c.Chat.ReportForeignMessages(tx, nil) })
	}
}
