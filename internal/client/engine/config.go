package engine

import (
	"context"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/store"
)

// IsAutoMoveOn does not use the network.
func (c *Client) IsAutoMoveOn() (bool, error) {
	a, err := c.Records.ReadAccount()
	return err == nil && !a.State.AutoMove.IsOff, err
}

// SetAutoMove is the method of package client.
func (c *Client) SetAutoMove(ctx context.Context, isOn bool) (isShared bool, err error) {
	defer c.HTTPTransport.CloseIdleConnections()
	if err := c.refreshAccount(ctx); err != nil {
		return false, err
	}
	if err := c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, now time.Time) error {
		a.State.AutoMove.Set(isOn, account.NewTimestamp(now))
		tx.NotifyWatcher()
		return nil
	}); err != nil {
		return false, err
	}
	c.LogFailure(ctx, "write account record", c.Moves.MergeAccountRecord(ctx))
	a, err := c.Records.ReadAccount()
	if err != nil {
		return false, err
	}
	digest := a.State.Digest()
	for _, known := range a.Progress.Copies {
		isShared = isShared || known.Digest == digest
	}
	return isShared || len(a.State.ListLinkedDevices()) < 2, nil
}
