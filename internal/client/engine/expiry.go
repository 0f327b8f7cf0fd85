package engine

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// checkExpiryClock compares the device's clock with a relay's, if the profile has disappearing
// messages: once, and again after each step of the clock. A relay's failure is no error.
func (c *Client) checkExpiryClock(ctx context.Context) error {
	if last := c.clockCheckedAt.Load(); last != nil && !c.Records.HasClockStepped(new(*last)) {
		return nil
	}
	facts, err := profile.Read(c.Profile, func(tx *store.Tx) (ledger.Facts, error) {
		if _, hasTimers, err := tx.GetLastTimerChange(); !hasTimers {
			return ledger.Facts{}, err
		}
		return tx.LoadFacts()
	})
	if err != nil {
		return err
	}
	mark, routes, stockCount := c.Clock.Mark(), facts.ListRoutes(""), 0
	for _, route := range routes {
		offset, err := c.Records.MeasureClockOffset(ctx, sendRefreshTimeout, func(ctx context.Context) (api.Info, error) {
			return c.API.GetInfo(ctx, route.Domain())
		})
		if errors.Is(err, api.ErrUnsupported) {
			if stockCount++; stockCount == len(routes) {
				c.clockCheckedAt.Store(&mark) // No relay will ever tell the time.
			}
		}
		if err != nil {
			continue
		}
		return c.Store.Update(ctx, func(tx *store.Tx) error {
			tx.OnCommit(func() { c.clockCheckedAt.Store(&mark) })
			return c.Chat.ApplyClockOffset(tx, offset)
		})
	}
	return nil
}

// deleteExpiredMessages is the step of Run.
func (c *Client) deleteExpiredMessages(ctx context.Context) (time.Time, error) {
	if err := c.checkExpiryClock(ctx); err != nil {
		return time.Time{}, err
	}
	return c.Chat.DeleteExpiredMessages(ctx)
}
