package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// The durations are in real time, except for slowRelayInterval.
const (
	// failingRelayTimeout replaces profile.StragglerTimeout for a relay that failed last time.
	failingRelayTimeout = time.Second
	// slowRelayInterval is how often a failing relay gets the whole timeout instead,
	// in case it is merely slow.
	slowRelayInterval = time.Hour

	// sendRefreshTimeout limits each request that precedes a message, such as a login.
	sendRefreshTimeout = 2 * time.Second
	// changeRefreshTimeout limits the requests that publish the end of an invite link, and a change's wait for a draining mailbox.
	changeRefreshTimeout = 10 * time.Second
	// backgroundRefreshTimeout limits the download of a refresh, whose mailbox then counts as unread.
	backgroundRefreshTimeout = 10 * time.Minute
	// refreshLoginTimeout limits the login of a refresh that precedes no new message.
	refreshLoginTimeout = 5 * time.Second
	// sendRefreshInterval lets a series of messages share one fetch.
	sendRefreshInterval = time.Second
)

var errStraggler = errors.New("no answer in time, while another relay answered")

// Sync does all pending work once: it fetches every mailbox, advances a relay
// change and submits queued messages. A failure in one part stops no other, and
// what failed stays pending. The relay of a draining address may be permanently
// down, so a failure to fetch from it is only logged.
//
// On a device that another has removed, Sync and Run return ErrDeviceRemoved.
func (c *Client) Sync(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.HTTPTransport.CloseIdleConnections()
	fetcher := c.newMailboxFetcher(&profile.SkipList{SkipsStragglers: true})
	ctx = profile.WithSkipList(ctx, fetcher.skipped)
	c.LogFailure(ctx, "verify overdue drains", c.Drains.VerifyOverdueDrains(ctx))
	if err := c.Devices.CheckDeviceLinked(ctx); err != nil {
		// The other devices may have been removed too, which links this one again.
		if c.refreshAccount(ctx) != nil {
			return err
		}
	}
	// Fetching comes first, because it brings the contacts' newest addresses.
	if _, err := fetcher.syncNewMailboxes(ctx); err != nil {
		return err
	}
	unreadErr := fetcher.findUnreadMail()
	readChanges := func(ctx context.Context) error { return cmp.Or(c.checkRemoval(ctx), unreadErr) }
	if err := errors.Join(c.checkExpiryClock(ctx), c.DropRelayFailure(ctx, "admit joiners", c.admitJoiners(ctx, readChanges)), c.Outgoing.Review(ctx)); err != nil {
		return err
	}
	_, moveErr := (&autoMover{Client: c, hasFetched: true}).reconcile(ctx)
	c.LogFailure(ctx, "move automatically", moveErr)
	var queryErr error
	if fetcher.hasReadCurrentMailbox() {
		_, queryErr = c.surveyDeliveries(ctx, outgoing.QueryOptions{IsForced: true})
	}
	if err := errors.Join(c.DropRelayFailure(ctx, "query deliveries", queryErr), c.Chat.RepeatEarlyEdits(ctx)); err != nil {
		return err
	}
	if err := errors.Join(c.checkRemovalBeforeSubmission(ctx), c.Chat.AdoptMemberChanges(ctx)); err != nil {
		return err
	}
	submitErr := unreadErr
	var submitter sync.WaitGroup
	if unreadErr == nil {
		submitter.Go(func() { submitErr = c.Outgoing.SubmitOutgoing(ctx) })
	}
	reconcileErr := c.reconcileAccount(ctx, true)
	fetchedCount := len(fetcher.errors)
	mailboxes, listErr := fetcher.syncNewMailboxes(ctx)
	submitter.Wait()
	linkErr := c.Devices.CheckDeviceLinked(ctx) // It may request a comparison.
	_, siblingErr := c.Siblings.Reconcile(ctx)
	reconcileErr = errors.Join(reconcileErr, c.DropRelayFailure(ctx, "compare with siblings", siblingErr), c.Chat.AdoptMemberChanges(ctx))
	// The lookups may have found new addresses.
	if hasNewMailbox := len(fetcher.errors) > fetchedCount; fetcher.hasReadCurrentMailbox() && (queryErr == nil || hasNewMailbox) {
		_, queryErr = c.Outgoing.QueryDeliveries(ctx, outgoing.QueryOptions{IsSurvey: hasNewMailbox})
		reconcileErr = errors.Join(reconcileErr, c.DropRelayFailure(ctx, "query deliveries", queryErr))
	}
	// The steps above may have queued more, or found a relay that works.
	if unreadErr = fetcher.findUnreadMail(); unreadErr == nil && (submitErr == nil || len(fetcher.errors) > fetchedCount) {
		submitErr = c.Outgoing.SubmitOutgoing(ctx)
	}

	syncErrors := []error{linkErr, c.syncChat(ctx), reconcileErr, listErr, submitErr, ctx.Err()}
	for _, mailbox := range mailboxes {
		if mailbox.Draining {
			if err := *fetcher.errors[mailbox]; err != nil {
				c.LogFailure(ctx, "fetch draining mailbox", fmt.Errorf("%w; if that relay is permanently down, 'vostok address forget %s' stops these attempts", err, mailbox.Address))
			}
		} else {
			syncErrors = append(syncErrors, *fetcher.errors[mailbox])
		}
	}
	if unreadErr == nil && slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool { return !mailbox.Draining && *fetcher.errors[mailbox] == nil }) {
		syncErrors = append(syncErrors, c.Records.AdoptBlocks(ctx))
	}
	return errors.Join(syncErrors...)
}

// checkRemovalBeforeSubmission keeps a removed device from sending what it has queued.
func (c *Client) checkRemovalBeforeSubmission(ctx context.Context) error {
	if hasWork, err := profile.Read(c.Profile, (*store.Tx).HasOutgoingWork); err != nil || !hasWork {
		return err
	}
	return c.checkRemoval(ctx)
}

// checkRemoval reads the account record, and returns ErrDeviceRemoved if this device is removed.
func (c *Client) checkRemoval(ctx context.Context) error {
	_, err := c.Records.ExpireDrains(ctx)
	c.LogFailure(ctx, "expire drains", err)
	c.readAccountRecord(ctx)
	return c.Devices.CheckDeviceLinked(ctx)
}

// mailboxFetcher reads mailboxes in parallel, so that one relay that hangs delays the
// whole by at most profile.StragglerTimeout.
type mailboxFetcher struct {
	client  *Client
	errors  map[store.Mailbox]*error
	skipped *profile.SkipList

	// connected is closed at the first login to a current mailbox. The relay of a draining
	// one is no substitute for a slow current relay.
	connected     chan struct{}
	markConnected func()
}

func (c *Client) newMailboxFetcher(skipped *profile.SkipList) *mailboxFetcher {
	p := &mailboxFetcher{client: c, skipped: skipped, errors: make(map[store.Mailbox]*error), connected: make(chan struct{})}
	p.markConnected = sync.OnceFunc(func() { close(p.connected) })
	return p
}

// syncNewMailboxes handles each mailbox that the fetcher has not, and returns all.
func (p *mailboxFetcher) syncNewMailboxes(ctx context.Context) ([]store.Mailbox, error) {
	mailboxes, err := profile.Read(p.client.Profile, (*store.Tx).ListMailboxes)
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, mailbox := range mailboxes {
		if p.errors[mailbox] == nil {
			result := new(error)
			p.errors[mailbox] = result
			workers.Go(func() { *result = p.client.syncMailbox(ctx, mailbox, p.openMailbox) })
		}
	}
	return mailboxes, err
}

// hasReadCurrentMailbox reports whether a login to a current mailbox has succeeded.
func (p *mailboxFetcher) hasReadCurrentMailbox() bool {
	select {
	case <-p.connected:
		return true
	default:
		return false
	}
}

// openMailbox gives up on a straggler, and adds its relay to the skip list.
func (p *mailboxFetcher) openMailbox(ctx context.Context, mailbox store.Mailbox) (*mailboxReader, error) {
	p.client.verifyRestoredLinks(ctx)
	timeout, err := p.client.selectStragglerTimeout(ctx, mailbox.Address)
	if err != nil {
		return nil, err
	}
	dialCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if timeout == 0 { // The skip list would limit the relay's proof of its identity.
		dialCtx = profile.WithSkipList(dialCtx, &profile.SkipList{})
	} else {
		go func() {
			select {
			case <-p.connected:
			case <-dialCtx.Done():
			}
			select {
			case <-time.After(timeout):
				cancel(errStraggler)
			case <-dialCtx.Done():
			}
		}()
	}
	reader, err := p.client.openMailbox(dialCtx, mailbox)
	switch {
	case err == nil:
		p.skipped.Exempt(mailbox.Address.Domain())
		if !mailbox.Draining {
			p.markConnected()
		}
	case errors.Is(context.Cause(dialCtx), errStraggler):
		p.skipped.Add(mailbox.Address.Domain())
		err = errStraggler
	case errors.Is(err, context.DeadlineExceeded):
		p.skipped.Add(mailbox.Address.Domain())
	case errors.Is(err, fetch.ErrLoginRefused), !mailbox.Draining && p.skipped.SkipsStragglers:
		p.skipped.Exempt(mailbox.Address.Domain())
	}
	return reader, err
}

// selectStragglerTimeout returns 0, for none, once per slowRelayInterval while the relay of
// owner fails.
func (c *Client) selectStragglerTimeout(ctx context.Context, owner profile.Address) (time.Duration, error) {
	state, err := profile.Read(c.Profile, func(tx *store.Tx) (store.RelayState, error) { return tx.GetRelayState(owner) })
	now := c.Clock.Now()
	switch {
	case err != nil || state.FailingSince.IsZero():
		return profile.StragglerTimeout, err
	case min(now.Sub(state.FailingSince).Abs(), now.Sub(state.WaitedAt).Abs()) < slowRelayInterval:
		return failingRelayTimeout, nil
	}
	return 0, c.Store.Update(ctx, func(tx *store.Tx) error {
		state, err := tx.GetRelayState(owner)
		state.WaitedAt = now
		return errors.Join(err, tx.PutRelayState(owner, state))
	})
}

// readAccountRecord is readSiblingChanges within sendRefreshTimeout. It only logs a failure.
func (c *Client) readAccountRecord(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, sendRefreshTimeout)
	defer cancel()
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	if err == nil {
		err = c.readSiblingChanges(ctx, ownRelays)
	}
	c.LogFailure(ctx, "read account record", err)
}

// readSiblingChanges merges one copy of the account record, so that no relay that hangs
// can delay it. Siblings write to all copies. An only device reads too, because a restore
// adds a sibling without its knowledge.
func (c *Client) readSiblingChanges(ctx context.Context, ownRelays ledger.OwnRelays) error {
	a, err := c.Records.ReadAccount()
	if err != nil || !ownRelays.HasWorkingRoute() {
		return err
	}
	results, err := c.Records.NewRecordProxy().MergeCopies(ctx, a, []string{ownRelays.ListRoutes("")[0].Domain()})
	if err != nil {
		return err
	}
	return c.applyCopies(ctx, results)
}

func (c *Client) applyCopies(ctx context.Context, results []announce.CopyResult) error {
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, stored *announce.Account, now time.Time) error {
		before := stored.State.Digest()
		if announce.ApplyCopies(stored, results, now); stored.State.Digest() != before {
			tx.NotifyWatcher()
		}
		return nil
	})
}

// refreshAccount precedes a change of the devices.
func (c *Client) refreshAccount(ctx context.Context) error {
	if err := c.Moves.MergeAccountRecord(ctx); err != nil {
		return err
	}
	return c.Devices.CheckDeviceLinked(ctx)
}
