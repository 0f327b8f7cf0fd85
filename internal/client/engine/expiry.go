package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// checkExpiryClock compares the device's clock with the uptime and its relays' clocks, if the profile has disappearing
// messages: once, and again after each step of the clock. A relay's failure is no error.
func (c *Client) checkExpiryClock(ctx context.Context) error {
	return c.checkExpiryClockWithTimeout(ctx, sendRefreshTimeout)
}

// checkExpiryClockWithTimeout is checkExpiryClock with timeout for each relay.
func (c *Client) checkExpiryClockWithTimeout(ctx context.Context, timeout time.Duration) error {
	if last := c.clockCheckedAt.Load(); last != nil && !c.Records.HasClockStepped(new(*last)) {
		return nil
	}
	if err := c.Chat.PostponeUnsentExpiries(ctx); err != nil {
		return err
	}
	ownRelays, err := profile.Read(c.Profile, func(tx *store.Tx) (ledger.OwnRelays, error) {
		if hasTimers, err := tx.HasTimers(); !hasTimers {
			return ledger.OwnRelays{}, err
		}
		return tx.LoadOwnRelays()
	})
	if err != nil {
		return err
	}
	reading, routes, stockCount := c.Clock.Mark(), ownRelays.ListRoutes(""), 0
	var offsets, webOffsets []time.Duration
	for _, route := range routes {
		offset, err := c.Records.MeasureClockOffset(ctx, timeout, func(ctx context.Context) (api.Info, error) {
			return c.API.GetInfo(ctx, route.Domain())
		})
		if errors.Is(err, api.ErrUnsupported) {
			stockCount++
		}
		if dated, ok := errors.AsType[*api.DatedError](err); ok {
			webOffsets = append(webOffsets, c.Records.ComputeOffsetSince(dated.Date, c.Clock.Mark()))
		}
		if err != nil {
			continue
		}
		if offsets = append(offsets, offset); offset == 0 {
			break
		}
	}
	apply := c.Chat.ApplyClockOffset
	if stockCount == len(routes) {
		if offsets, apply = webOffsets, chat.RecordWebClockOffset; len(offsets) == 0 && stockCount > 0 {
			c.clockCheckedAt.Store(&reading) // No relay will ever tell the time.
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	// The device's clock counts as wrong only as far as every relay says so.
	offset := slices.MinFunc(offsets, func(first, second time.Duration) int { return cmp.Compare(first.Abs(), second.Abs()) })
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		tx.OnCommit(func() { c.clockCheckedAt.Store(&reading) })
		return apply(tx, offset)
	})
}

// eraseExpiredMessages checks the clock first if a message has expired by it. It only logs a failure.
func (c *Client) eraseExpiredMessages(ctx context.Context) {
	first, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.Message, error) { return tx.ListExpiringMessages(1) })
	if err == nil && len(first) > 0 && first[0].IsDeleted(c.Clock.Now()) {
		err = c.checkExpiryClockWithTimeout(ctx, refreshLoginTimeout)
	} else if err == nil {
		err = c.Chat.PostponeUnsentExpiries(ctx)
	}
	if err == nil {
		_, err = c.Chat.DeleteExpiredMessages(ctx)
	}
	c.LogFailure(ctx, "delete expired messages", err)
}

// deleteExpiredMessages is the step of Run.
func (c *Client) deleteExpiredMessages(ctx context.Context) (time.Time, error) {
	if err := c.checkExpiryClock(ctx); err != nil {
		return time.Time{}, err
	}
	return c.Chat.DeleteExpiredMessages(ctx)
}
