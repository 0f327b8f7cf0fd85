package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/fetchedids"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// reconcileAccount takes every step that is pending for the account record, the
// announcements, the drains, the locator and the lookups. A relay that fails is
// no error here: the failure is recorded for GetStatus, and retried. hasFetched
// says that the caller has applied the waiting mail.
func (c *Client) reconcileAccount(ctx context.Context, hasFetched bool) error {
	err := c.reconcileChange(ctx, func() error {
		_, err := c.announceChange(ctx, move.Request{IsForced: true, HasFetched: hasFetched})
		return err
	})
	lookupErr := c.Lookups.Reconcile(ctx)
	// The lookups may have found new addresses.
	_, repeatErr := c.announceChange(ctx, move.Request{HasFetched: hasFetched})
	return errors.Join(err, c.DropRelayFailure(ctx, "look up contacts", lookupErr), repeatErr)
}

// announceChange calls ReconcileAnnouncements, and fetches mail first if that asks for it.
func (c *Client) announceChange(ctx context.Context, request move.Request) (time.Time, error) {
	next, err := c.Moves.ReconcileAnnouncements(ctx, request)
	if !errors.Is(err, move.ErrNeedsFetch) {
		return next, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if _, err := c.refresh(ctx, refreshForChange); err != nil {
		return time.Time{}, err
	}
	request.HasFetched = true
	return c.Moves.ReconcileAnnouncements(ctx, request)
}

// reconcileChange calls upload while it starts the drains and writes the
// locator, so that an old relay that no longer answers delays no update. It ignores
// their backoffs, which may be from before the change.
func (c *Client) reconcileChange(ctx context.Context, upload func() error) error {
	c.LogFailure(ctx, "upload fetched IDs", fetchedids.UploadCopiesOfFailedRelays(ctx, c.Profile))
	var drainErr, locatorErr error
	var workers sync.WaitGroup
	startWorkers := func(force bool) {
		workers.Go(func() { drainErr = c.drainAndCopyFetchedIDs(ctx, force) })
		workers.Go(func() { _, locatorErr = c.Records.ReconcileLocator(ctx, force) })
	}
	before, err := c.Records.ReadAccount()
	startWorkers(true)
	announceErr := upload()
	if workers.Wait(); err != nil {
		return err
	}
	// The account record may have brought a sibling's change.
	after, err := c.Records.ReadAccount()
	if err == nil && after.State.Version() != before.State.Version() {
		startWorkers(false)
		workers.Wait()
	}
	return errors.Join(announceErr, err, drainErr, c.DropRelayFailure(ctx, "write locator record", locatorErr))
}

// readBeforeUpload lets a waiting block or address take effect before updates leave the device.
func (c *Client) readBeforeUpload(ctx context.Context) error {
	if a, err := c.Records.ReadAccount(); err != nil || a.GetStage() != announce.StageSaved {
		return err
	}
	// A draining relay can hold the updates while no current one answers.
	return c.DropRelayFailure(ctx, "fetch mail", c.readBeforeSending(ctx))
}

// limitFailingRelays is for the steps of Run that hold a lock which a command needs too. It makes each call wait only
// once, and briefly, for a relay of the user that is failing. The follower of its mailbox finds out if it is merely slow.
func (c *Client) limitFailingRelays(reconcile func(context.Context) (time.Time, error)) func(context.Context) (time.Time, error) {
	return func(ctx context.Context) (time.Time, error) {
		ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
		if err != nil {
			return time.Time{}, err
		}
		skipped := &profile.SkipList{}
		for _, relay := range ownRelays.Relays {
			if relay.IsFailing() {
				skipped.AddUnlessConnected(relay.Address.Domain())
			} else {
				skipped.Exempt(relay.Address.Domain())
			}
		}
		return reconcile(profile.WithSkipList(ctx, skipped))
	}
}

// listSteps returns the steps with which Run does the work of Sync, apart from that
// on each mailbox. Goroutines that they start are added to workers.
func (c *Client) listSteps(workers *sync.WaitGroup) []step {
	isFirstCall := true
	watcher := &records.RecordWatcher{Client: c.Records, Workers: workers}
	withoutForce := func(reconcile func(context.Context, bool) (time.Time, error)) func(context.Context) (time.Time, error) {
		return func(ctx context.Context) (time.Time, error) { return reconcile(ctx, false) }
	}
	return []step{
		{"submit messages", store.TopicOutgoing, c.submitMessages},
		{"query deliveries", store.TopicQuery, c.newQueryScheduler().reconcile},
		{"announce relay change", store.TopicOther | store.TopicContact, c.limitFailingRelays(func(ctx context.Context) (time.Time, error) {
			if err := c.readBeforeUpload(ctx); err != nil {
				return time.Time{}, err
			}
			// A sibling may have written only copies that are not watched, and a restored
			// profile lacks its own later changes.
			force := c.hasRestoredRelay.Swap(false) || isFirstCall
			isFirstCall = false
			return c.announceChange(ctx, move.Request{IsForced: force})
		})},
		{"move automatically", store.TopicOther, (&autoMover{Client: c}).reconcile},
		{"drain addresses", store.TopicOther, c.limitFailingRelays(withoutForce(c.Drains.ReconcileDrains))},
		{"write locator record", store.TopicOther, c.limitFailingRelays(withoutForce(c.Records.ReconcileLocator))},
		{"look up contacts", store.TopicOther | store.TopicLookup, c.limitFailingRelays(c.Lookups.NewWatcher(workers).Reconcile)},
		{"copy fetched IDs", store.TopicOther | store.TopicSiblings, c.reconcileFetchedIDs},
		{"delete expired messages", store.TopicChat, c.deleteExpiredMessages},
		{"verify kept mail", store.TopicChat, c.retryUnverifiedMail},
		{"answer invitations", store.TopicChat, c.submitHandshakes},
		{"report messages", store.TopicChat, c.newMessageReporter()},
		{"compare with siblings", store.TopicOther | store.TopicSiblings, c.reconcileSiblings},
		{"adopt blocks", store.TopicOther | store.TopicContact, c.fetchAndAdoptBlocks},
		{"adopt changes of members", store.TopicOther, c.fetchAndAdoptMemberChanges},
		{"watch account record", store.TopicOther, watcher.Reconcile},
	}
}
