package engine

import (
	"context"
	"errors"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/locate"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// Move is the method of package client, which also confirms the drains.
func (c *Client) Move(ctx context.Context, relay string, options types.MoveOptions) (types.ChangeResult, error) {
	change := changeOptions{onlyRelay: relay, mayPostponeDrains: !options.NoForward && !options.RetireLocator}
	return c.changeList(ctx, change, func(ctx context.Context) (*move.SavedChange, error) { return c.Moves.SaveMove(ctx, relay, options) })
}

// AddAddress is the method of package client, which also confirms the drains.
func (c *Client) AddAddress(ctx context.Context, relay string) (types.ChangeResult, error) {
	return c.changeList(ctx, changeOptions{}, func(ctx context.Context) (*move.SavedChange, error) { return c.Moves.SaveAddition(ctx, relay) })
}

// RemoveAddress is the method of package client, which also confirms the drains.
func (c *Client) RemoveAddress(ctx context.Context, text string) (types.ChangeResult, error) {
	return c.changeList(ctx, changeOptions{}, func(ctx context.Context) (*move.SavedChange, error) { return c.Moves.SaveRemoval(ctx, text) })
}

// ExportDevice is the method of package client, which reads before it acts.
func (c *Client) ExportDevice(ctx context.Context, path string) error {
	if err := c.refreshAccount(ctx); err != nil {
		return err
	}
	c.eraseExpiredMessages(ctx)
	return c.Devices.ExportDevice(ctx, path)
}

// RemoveDevice is the method of package client, which reads before it acts.
func (c *Client) RemoveDevice(ctx context.Context, query string) (types.Device, error) {
	if err := c.refreshAccount(ctx); err != nil {
		return types.Device{}, err
	}
	return c.Devices.RemoveDevice(ctx, query)
}

type changeOptions struct {
	// onlyRelay is the target of a move, which then does not try a second way to the other
	// relays whose login fails: they may be overloaded by everyone who is leaving.
	onlyRelay string
	// hasFetched says that the caller has applied the waiting mail.
	hasFetched bool
	// mayPostponeDrains enables changeRefresh.readDuring. A hidden move does not set it, because the
	// contacts at the time of its save decide who gets the new address.
	mayPostponeDrains bool
}

// changeList fetches before save runs, so that the connection to each mailbox also carries
// the requests of the change.
func (c *Client) changeList(ctx context.Context, options changeOptions, save func(context.Context) (*move.SavedChange, error)) (types.ChangeResult, error) {
	skipped := &profile.SkipList{}
	ctx, cancel := context.WithCancel(profile.WithSkipList(ctx, skipped))
	defer cancel()
	defer c.HTTPTransport.CloseIdleConnections()
	refresh := &changeRefresh{client: c, skipped: skipped, options: options}
	if err := c.Moves.WaitForAdmission(ctx, options.onlyRelay); err != nil {
		return types.ChangeResult{}, err
	}
	if err := refresh.readBeforeSave(ctx); err != nil {
		return types.ChangeResult{}, err
	}
	if err := refresh.skipFailingRelays(); err != nil {
		return types.ChangeResult{}, err
	}
	// The account record may name further mailboxes.
	if err := c.Records.ReadAccountRecord(ctx); err != nil {
		return types.ChangeResult{}, err
	}
	if err := refresh.readBeforeSave(ctx); err != nil {
		return types.ChangeResult{}, err
	}
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	if err != nil {
		return types.ChangeResult{}, err
	}
	c.LogFailure(ctx, "renew the pins of the relays", c.renewRelayPins(ctx, ownRelays))
	saved, err := refresh.readDuring(ctx, save)
	if err != nil {
		return types.ChangeResult{}, err
	}
	if created, info := saved.GetSignUp(); created != "" {
		ctx = profile.WithSharedConnection(ctx, *info.Login)
		// The relay may die before this device is online again.
		c.LogFailure(ctx, "store the partner relays", c.Store.Update(ctx, func(tx *store.Tx) error {
			return errors.Join(automove.RecordInfo(tx, created.Domain(), info, c.Clock.Now()), c.Records.PinRelay(tx, created, info, true))
		}))
	}
	err = c.reconcileChange(ctx, func() error {
		if !ownRelays.HasWorkingRoute() {
			c.LogFailure(ctx, "look up contacts", c.lookUpContactsInBurst(ctx))
		}
		return saved.Announce(ctx)
	})
	result := c.confirmResult(ctx, saved.GetResult(ctx, err))
	// The unread mail may have a contact's new address. The updates are uploaded anyway, since the relay may be why the user moves.
	if result.State == types.ChangeStateQueued && refresh.unreadErr != nil {
		result.State, result.Problem = types.ChangeStateSaved, refresh.unreadErr.Error()
	}
	return result, nil
}

// lookUpContactsInBurst replaces the fetch for a change that may continue a sibling's burst. That sibling may have
// uploaded a contact's new address, and its holder sends the older version there unless the newer one has that address too.
func (c *Client) lookUpContactsInBurst(ctx context.Context) error {
	a, err := c.Records.ReadAccount()
	if err != nil || !a.MayContinueSiblingBurst(c.GetTimers()) {
		return err
	}
	if err := c.Store.Update(ctx, locate.RequestAllLookups); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	return c.Lookups.Reconcile(ctx)
}
