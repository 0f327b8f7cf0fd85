package engine

import (
	"cmp"
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// publicationTimeout limits PublishContactChanges, in real time.
const publicationTimeout = 30 * time.Second

// PublishContactChanges is the method of package client.
func (c *Client) PublishContactChanges(ctx context.Context) error {
	// This adds the messages that the changes have cancelled to the account state.
	if err := c.Outgoing.Review(ctx); err != nil {
		return err
	}
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, publicationTimeout)
	defer cancel()
	defer c.HTTPTransport.CloseIdleConnections()
	hasSiblings := len(a.State.ListLinkedDevices()) > 1
	if hasSiblings {
		if err := c.readBeforeExclusion(ctx); err != nil {
			return err
		}
	}
	if a.NeedsAccountRecord() {
		_, reconcileErr := c.announceChange(ctx, move.Request{})
		view, err := c.Moves.GetProgress(ctx, false)
		if err = cmp.Or(reconcileErr, err); err != nil {
			return err
		} else if view.Stage == announce.StageSaved && !view.IsHeldByDevice {
			return errors.New(cmp.Or(view.Problem, "a relay that holds your updates has not confirmed the change"))
		}
	}
	if !hasSiblings {
		return nil
	}
	if err := c.readBeforeSending(ctx); err != nil {
		return err
	}
	return c.submitQueued(ctx)
}

// readBeforeExclusion precedes the publication of a block or deletion. A sibling may have uploaded
// an address of that contact which this device learns only from the waiting mail.
func (c *Client) readBeforeExclusion(ctx context.Context) error {
	if err := c.Moves.MergeAccountRecord(ctx); err != nil {
		return err
	}
	a, err := c.Records.ReadAccount()
	if err != nil || a.State.RequiredVersion() == 0 {
		return err
	}
	result, err := c.refresh(ctx, refreshForChange)
	return cmp.Or(err, result.unreadErr)
}

// fetchAndAdoptBlocks is the step of Run that calls AdoptBlocks, once it has read the waiting mail.
func (c *Client) fetchAndAdoptBlocks(ctx context.Context) (time.Time, error) {
	if changed, err := profile.Read(c.Profile, records.ListUnadoptedBlocks); err != nil || len(changed) == 0 {
		return time.Time{}, err
	}
	mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	hasReadCurrent := false
	for _, mailbox := range mailboxes {
		if followed, isFollowed := c.followedMailboxes.Load(mailbox.Address); isFollowed && followed.(*follower).fetchNow(ctx, ctx) == nil {
			hasReadCurrent = hasReadCurrent || !mailbox.Draining
		}
	}
	if err != nil || !hasReadCurrent {
		return c.Clock.Now().Add(refreshLoginTimeout), err
	}
	return time.Time{}, c.Records.AdoptBlocks(ctx)
}

// BlockAfterRefresh is the method of package client.
func (c *Client) BlockAfterRefresh(ctx context.Context, fingerprint profile.Fingerprint) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasSiblings, err := profile.Read(c.Profile, c.Records.HasLinkedSiblings)
	if hasSiblings {
		_, err = c.refresh(ctx, refreshForChange)
	}
	c.LogFailure(ctx, "fetch before a block", err)
	return c.Block(fingerprint)
}
