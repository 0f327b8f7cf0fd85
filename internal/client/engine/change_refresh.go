package engine

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// changeRefresh reads the mailboxes for one change. A current mailbox has the mail of each drain that forwards to it,
// apart from what is in transit. Such a drain is therefore read while the change is saved, and delays only the upload.
type changeRefresh struct {
	client  *Client
	skipped *profile.SkipList
	options changeOptions
	// postponed has the drains that readDuring reads.
	postponed []profile.Address
	// unreadErr is the first result of findUnreadMail.
	unreadErr error
}

// listForwardingDrains returns the draining addresses whose relays work, and have confirmed that they forward to the current list.
func (c *Client) listForwardingDrains() (owners []profile.Address, _ error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return nil, err
	}
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	version := a.State.RequiredVersion()
	for _, mailbox := range a.ListMailboxes() {
		if mailbox.Draining && a.Progress.Drains[mailbox.Address].IsForwardingTo(version) && ownRelays.IsWorking(mailbox.Address) {
			owners = append(owners, mailbox.Address)
		}
	}
	return owners, err
}

// readBeforeSave reads the mailboxes that no earlier call has read, apart from those that it can postpone.
func (r *changeRefresh) readBeforeSave(ctx context.Context) (err error) {
	if r.options.hasFetched {
		return nil
	}
	if r.options.mayPostponeDrains {
		if r.postponed, err = r.client.listForwardingDrains(); err != nil {
			return err
		}
	}
	if err := r.readMailboxes(ctx, r.postponed); err != nil || len(r.postponed) == 0 {
		return err
	}
	ownRelays, err := profile.Read(r.client.Profile, (*store.Tx).LoadOwnRelays)
	if err != nil || r.unreadErr == nil && !ownRelays.HasFailingRoute() {
		return err
	}
	r.postponed = nil
	return r.readMailboxes(ctx, nil)
}

func (r *changeRefresh) readMailboxes(ctx context.Context, excluded []profile.Address) error {
	result, err := r.client.refreshNewMailboxes(ctx, refreshForChange, refreshLoginTimeout, r.skipped, excluded...)
	r.unreadErr = cmp.Or(r.unreadErr, result.unreadErr)
	return err
}

// skipFailingRelays implements changeOptions.onlyRelay.
func (r *changeRefresh) skipFailingRelays() error {
	domain, err := address.ParseRelay(r.options.onlyRelay)
	if err != nil {
		return nil //nolint:nilerr // The change has no target, or its save reports the error.
	}
	ownRelays, err := profile.Read(r.client.Profile, (*store.Tx).LoadOwnRelays)
	r.skipped.Exempt(domain)
	for _, relay := range ownRelays.Relays {
		if relay.IsFailing() {
			r.skipped.Add(relay.Address.Domain())
		}
	}
	return err
}

// readDuring calls save while it reads the postponed mailboxes. Their connections stay open until ctx ends.
func (r *changeRefresh) readDuring(ctx context.Context, save func(context.Context) (*move.SavedChange, error)) (_ *move.SavedChange, err error) {
	if len(r.postponed) == 0 {
		return save(ctx)
	}
	readCtx, cancelRead := context.WithCancel(ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		r.client.LogFailure(readCtx, "fetch draining mailboxes", errors.Join(r.readMailboxes(readCtx, nil), r.skipFailingRelays()))
	})
	defer func() {
		if err != nil {
			cancelRead()
		}
	}()
	return save(ctx)
}
