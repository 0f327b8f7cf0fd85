package chat

import (
	"context"
	"time"

	"example.org/vostok/internal/client/store"
)

// WaitBeforeDeparture returns at most a second later, once the user's last message to the group id is a second old. Delta Chat
// dates its entry of a sender by their message, in seconds, and ignores a removal that is no later or that is in its future.
func (c *Service) WaitBeforeDeparture(ctx context.Context, id string) error {
	var sentAt time.Time
	err := c.Store.View(ctx, func(tx *store.Tx) error {
		const recentMessageCount = 100
		return tx.ScanMessages(store.MessageFilter{Group: id, Limit: recentMessageCount}, func(row store.Message) error {
			if row.Outgoing && row.SentAt.After(sentAt) {
				sentAt = row.SentAt
			}
			return nil
		})
	})
	if age := c.Clock.Now().Sub(sentAt); err == nil && age.Abs() < time.Second {
		return c.Clock.Sleep(ctx, time.Second-max(age, 0))
	}
	return err
}
