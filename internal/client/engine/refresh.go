package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/hedge"
	"example.org/vostok/internal/network"
)

// refreshPurpose says what follows a refresh.
type refreshPurpose int

const (
	// refreshForSend precedes a message for which the user waits.
	refreshForSend refreshPurpose = iota
	// refreshForChange precedes a change of the account.
	refreshForChange
	// refreshForQueue precedes the submission of queued work by Run.
	refreshForQueue
)

func (p refreshPurpose) getLoginTimeout() time.Duration {
	if p == refreshForSend {
		return sendRefreshTimeout
	}
	return refreshLoginTimeout
}

// getDrainingTimeout returns how long the download from a draining mailbox may outlast those from the current ones.
func (p refreshPurpose) getDrainingTimeout() time.Duration {
	if p == refreshForChange {
		return changeRefreshTimeout
	}
	return sendRefreshTimeout
}

// errFetchInProgress ends the wait for a fetch after backgroundRefreshTimeout.
var errFetchInProgress = errors.New("the download has not ended")

// refreshResult has at most one field set. Without any, no mailbox is reachable.
type refreshResult struct {
	isComplete bool
	// unreadErr is the result of findUnreadMail.
	unreadErr error
}

// refresh applies the mail that waits, so that what follows acts on the newest addresses, members and blocks.
// Only the logins and the draining mailboxes have a short timeout. It uses the connections of Run that still work, and before a send leaves out the
// mailboxes that fail while another works. A relay's failure is no error, but the removal of this device is.
//
// The connections stay open until ctx ends, and carry the small requests that follow.
func (c *Client) refresh(ctx context.Context, purpose refreshPurpose) (refreshResult, error) {
	if purpose == refreshForSend && c.hasJustRefreshed() {
		return refreshResult{isComplete: true}, c.Devices.CheckDeviceLinked(ctx)
	}
	return c.refreshNewMailboxes(ctx, purpose, purpose.getLoginTimeout(), &profile.SkipList{})
}

func (c *Client) hasJustRefreshed() bool {
	last := c.refreshedAt.Load()
	return last != nil && time.Since(*last) < sendRefreshInterval
}

// refreshNewMailboxes is refresh for the mailboxes that skipped has not visited, other than excluded. It adds the relays that hang to skipped.
func (c *Client) refreshNewMailboxes(
	ctx context.Context, purpose refreshPurpose, loginTimeout time.Duration, skipped *profile.SkipList, excluded ...profile.Address,
) (result refreshResult, err error) {
	if _, err := c.Records.ExpireDrains(ctx); err != nil {
		return result, err
	}
	var ownRelays ledger.OwnRelays
	mailboxes, err := profile.Read(c.Profile, func(tx *store.Tx) (_ []store.Mailbox, err error) {
		if ownRelays, err = tx.LoadOwnRelays(); err != nil {
			return nil, err
		}
		return tx.ListMailboxes()
	})
	if err != nil {
		return result, err
	}
	fetcher := c.newMailboxFetcher(skipped)
	var currentWorkers, drainingWorkers sync.WaitGroup
	var isRunning, hasRead atomic.Bool
	isSend := purpose != refreshForChange
	fetchCtx, cancelFetch := context.WithTimeoutCause(profile.WithSkipList(ctx, skipped), backgroundRefreshTimeout, errFetchInProgress)
	defer cancelFetch()
	drainingCtx, cancelDraining := context.WithCancel(fetchCtx)
	defer cancelDraining()
	// Run goes on connecting by itself, so it waits only briefly for the other logins once it has read a
	// current mailbox.
	stragglerCtx, cancelStragglers := context.WithCancel(fetchCtx)
	stragglerTimer := time.AfterFunc(backgroundRefreshTimeout, cancelStragglers)
	for _, mailbox := range mailboxes {
		_, isFollowed := c.followedMailboxes.Load(mailbox.Address)
		switch {
		case mailbox.Closing || slices.Contains(excluded, mailbox.Address) || !fetcher.skipped.Visit(mailbox.Address):
		case isSend && !isFollowed && !ownRelays.IsWorking(mailbox.Address) && ownRelays.HasWorkingRoute():
			fetcher.skipped.Add(mailbox.Address.Domain())
		default:
			fetchErr := new(error)
			fetcher.errors[mailbox] = fetchErr
			workers, mailboxCtx := &currentWorkers, fetchCtx
			if mailbox.Draining {
				workers, mailboxCtx = &drainingWorkers, drainingCtx
			}
			workers.Go(func() {
				loginCtx := fetchCtx
				if isFollowed || purpose == refreshForQueue {
					loginCtx = stragglerCtx
				}
				switch *fetchErr = c.waitForFollower(mailboxCtx, loginCtx, mailbox.Address, purpose); {
				case *fetchErr == nil:
					isRunning.Store(true)
				case mailboxCtx.Err() != nil:
					return
				default:
					reader, err := fetcher.refreshMailbox(mailboxCtx, loginCtx, mailbox, loginTimeout)
					if *fetchErr = err; err != nil {
						return
					}
					if hasRead.Store(true); reader != nil {
						context.AfterFunc(ctx, reader.Close)
					}
				}
				if !mailbox.Draining {
					stragglerTimer.Reset(failingRelayTimeout)
				}
			})
		}
	}
	currentWorkers.Wait()
	drainingTimer := time.AfterFunc(purpose.getDrainingTimeout(), cancelDraining)
	drainingWorkers.Wait()
	drainingTimer.Stop()
	stragglerTimer.Stop()
	// A change merges the whole record by itself, and Run reads it with each connection.
	if !isRunning.Load() && isSend {
		c.readAccountRecord(profile.WithSkipList(ctx, fetcher.skipped))
	}
	isOnline := isRunning.Load() || hasRead.Load()
	if isOnline {
		c.LogFailure(ctx, "check clock", c.checkExpiryClock(ctx))
	}
	if hasRead.Load() && !isRunning.Load() {
		c.eraseExpiredMessages(ctx)
	}
	result.unreadErr = fetcher.findUnreadMail()
	if result.isComplete = isOnline && result.unreadErr == nil; result.isComplete {
		c.refreshedAt.Store(new(time.Now()))
	}
	return result, errors.Join(c.Devices.CheckDeviceLinked(ctx), c.Chat.AdoptMemberChanges(ctx))
}

// fetchAndAdoptMemberChanges is the step of Run that makes a restored profile call refresh.
func (c *Client) fetchAndAdoptMemberChanges(ctx context.Context) (time.Time, error) {
	if views, err := profile.Read(c.Profile, c.Chat.ListMissedMemberChanges); err != nil || len(views) == 0 {
		return time.Time{}, err
	}
	return time.Time{}, c.readBeforeSending(ctx)
}

// waitForFollower returns nil once Run has stored the mail that waits for owner, which a second connection would
// download again. Only queued work waits for Run to connect, until loginCtx ends.
func (c *Client) waitForFollower(ctx, loginCtx context.Context, owner profile.Address, purpose refreshPurpose) error {
	started, isStarted := c.followers.Load(owner)
	if !isStarted {
		return errNotConnected
	}
	switch f := started.(*follower); {
	case f.isOnline.Load():
		return f.fetchNow(ctx, loginCtx)
	case f.isConnected.Load() || purpose == refreshForQueue:
		return f.connectNow(ctx, loginCtx)
	}
	return errNotConnected
}

// refreshMailbox stores the mail that mailbox has at the login, which ends with loginCtx or after loginTimeout.
// The caller closes the returned connection, which is nil if later mail was in transfer.
func (p *mailboxFetcher) refreshMailbox(ctx, loginCtx context.Context, mailbox store.Mailbox, loginTimeout time.Duration) (*mailboxReader, error) {
	c := p.client
	reader, err := c.fetchMailbox(ctx, mailbox, func(_ context.Context, mailbox store.Mailbox) (*mailboxReader, error) {
		loginCtx, cancelLogin := context.WithTimeout(loginCtx, loginTimeout)
		defer cancelLogin()
		reader, err := p.openMailbox(loginCtx, mailbox)
		c.LogFailure(ctx, "record relay state", c.Outgoing.RecordRelayResult(ctx, mailbox.Address, err))
		if err == nil {
			reader.stopUID = reader.GetLastAssignedUID()
		}
		return reader, err
	})
	if errors.Is(err, errBacklogRead) {
		return nil, nil //nolint:nilnil // The connection is optional.
	}
	if _, isUnread := errors.AsType[unreadError](err); isUnread {
		if c.LogFailure(ctx, "fetch mail", err); ctx.Err() != nil {
			err = unreadError{context.Cause(ctx)}
		}
	}
	return reader, err
}

// errOffline marks the failure of probeSubmission.
var errOffline = errors.New("no relay of yours answers")

// readBeforeSending is refresh for work that is queued already. It returns a profile.RelayFailure while mail is unread, and
// while the device is offline: a submission that began then would succeed, unread, when the network returns.
func (c *Client) readBeforeSending(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, err := c.refresh(ctx, refreshForQueue)
	if err != nil || result.isComplete || result.unreadErr != nil {
		return cmp.Or(err, result.unreadErr)
	}
	return c.refreshIfOnline(ctx, refreshLoginTimeout)
}

// refreshIfOnline follows a refresh that has reached no mailbox, and has the result of readBeforeSending. If a
// submission could start within probeTimeout, then the network has just returned, the link is slow, or only IMAP
// fails, which must stop no mail.
func (c *Client) refreshIfOnline(ctx context.Context, probeTimeout time.Duration) error {
	// A login takes a few times as many round trips as the probe.
	const loginToProbeRatio = 4
	start := time.Now()
	if err := c.probeSubmission(ctx, probeTimeout); err != nil {
		return err
	}
	result, err := c.refreshNewMailboxes(ctx, refreshForQueue, refreshLoginTimeout+loginToProbeRatio*time.Since(start), &profile.SkipList{})
	return cmp.Or(err, result.unreadErr)
}

// probeSubmission returns errOffline, in a profile.RelayFailure, unless a current relay accepts a connection for submission.
func (c *Client) probeSubmission(ctx context.Context, timeout time.Duration) error {
	addresses, err := c.ListAddresses()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err = hedge.Do(ctx, failingRelayTimeout, addresses, func(ctx context.Context, route profile.Address) (struct{}, error) {
		connection, err := c.Network.DialMail(ctx, route.Domain(), network.Submission)
		if err == nil {
			_ = connection.Close() // Nothing was written.
		}
		return struct{}{}, err
	})
	if err != nil {
		return profile.RelayFailure{Err: fmt.Errorf("%w: %w", errOffline, err)}
	}
	return nil
}
