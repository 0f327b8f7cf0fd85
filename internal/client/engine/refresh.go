package engine

import (
	"context"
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

func (p refreshPurpose) getTimeout() time.Duration {
	return [...]time.Duration{refreshForSend: sendRefreshTimeout, refreshForChange: changeRefreshTimeout, refreshForQueue: backgroundRefreshTimeout}[p]
}

// refresh applies the mail that waits, so that what follows acts on the newest
// addresses. It uses the connections of Run that still work, and before a send leaves out the mailboxes that
// fail while another works. A relay's failure is no error, but the removal of this device is.
//
// The connections stay open until ctx ends, and carry the small requests that follow.
func (c *Client) refresh(ctx context.Context, purpose refreshPurpose) error {
	if purpose == refreshForSend && c.hasJustRefreshed() {
		return c.Devices.CheckDeviceLinked(ctx)
	}
	return c.refreshNewMailboxes(ctx, purpose, &profile.SkipList{})
}

func (c *Client) hasJustRefreshed() bool {
	last := c.refreshedAt.Load()
	return last != nil && time.Since(*last) < sendRefreshInterval
}

// refreshNewMailboxes is refresh for the mailboxes that skipped has not visited. It adds the relays that hang to skipped.
func (c *Client) refreshNewMailboxes(ctx context.Context, purpose refreshPurpose, skipped *profile.SkipList) error {
	if _, err := c.Records.ExpireDrains(ctx); err != nil {
		return err
	}
	var ownRelays ledger.OwnRelays
	mailboxes, err := profile.Read(c.Profile, func(tx *store.Tx) (_ []store.Mailbox, err error) {
		if ownRelays, err = tx.LoadOwnRelays(); err != nil {
			return nil, err
		}
		return tx.ListMailboxes()
	})
	if err != nil {
		return err
	}
	fetcher := c.newMailboxFetcher(skipped)
	var workers sync.WaitGroup
	var isRunning, hasRead atomic.Bool
	isSend, timeout := purpose != refreshForChange, purpose.getTimeout()
	// Run goes on fetching by itself, so it waits only briefly for the rest once it has read a
	// current mailbox.
	stragglerCtx, cancelStragglers := context.WithCancel(ctx)
	stragglerTimer := time.AfterFunc(backgroundRefreshTimeout, cancelStragglers)
	for _, mailbox := range mailboxes {
		followed, isFollowed := c.followedMailboxes.Load(mailbox.Address)
		switch {
		case mailbox.Closing || !fetcher.skipped.Visit(mailbox.Address):
		case isSend && !isFollowed && !ownRelays.IsWorking(mailbox.Address) && ownRelays.HasWorkingRoute():
			fetcher.skipped.Add(mailbox.Address.Domain())
		default:
			workers.Go(func() {
				mailboxCtx := ctx
				if isFollowed || purpose == refreshForQueue {
					mailboxCtx = stragglerCtx
				}
				switch {
				case isFollowed && followed.(*follower).fetchNow(mailboxCtx, timeout),
					!isFollowed && purpose == refreshForQueue && c.waitForFollower(mailboxCtx, mailbox.Address):
					isRunning.Store(true)
				case fetcher.refreshMailbox(mailboxCtx, mailbox, timeout):
					hasRead.Store(true)
				default:
					return
				}
				if !mailbox.Draining {
					stragglerTimer.Reset(failingRelayTimeout)
				}
			})
		}
	}
	workers.Wait()
	stragglerTimer.Stop()
	// A change merges the whole record by itself, and Run reads it with each connection.
	if !isRunning.Load() && isSend {
		c.readAccountRecord(profile.WithSkipList(ctx, fetcher.skipped))
	}
	if isRunning.Load() || hasRead.Load() {
		c.LogFailure(ctx, "check clock", c.checkExpiryClock(ctx))
		if !isRunning.Load() {
			_, err := c.Chat.DeleteExpiredMessages(ctx)
			c.LogFailure(ctx, "delete expired messages", err)
		}
		c.refreshedAt.Store(new(time.Now()))
	}
	return c.Devices.CheckDeviceLinked(ctx)
}

// waitForFollower reports whether Run has connected to the mailbox of owner and read its backlog,
// which a second connection would download again.
func (c *Client) waitForFollower(ctx context.Context, owner profile.Address) bool {
	ctx, cancel := context.WithTimeout(ctx, backgroundRefreshTimeout)
	defer cancel()
	started, isStarted := c.followers.Load(owner)
	return isStarted && started.(*follower).connectNow(ctx)
}

// refreshMailbox reports whether it has read mailbox to its end within timeout. The connection
// then stays open until ctx ends.
func (p *mailboxFetcher) refreshMailbox(ctx context.Context, mailbox store.Mailbox, timeout time.Duration) bool {
	c := p.client
	fetchCtx, cancelFetch := context.WithTimeout(profile.WithSkipList(ctx, p.skipped), timeout)
	defer cancelFetch()
	loginCtx, cancelLogin := context.WithTimeout(fetchCtx, refreshLoginTimeout)
	defer cancelLogin()
	reader, err := p.openMailbox(loginCtx, mailbox)
	c.LogFailure(ctx, "record relay state", c.Outgoing.RecordRelayResult(ctx, mailbox.Address, err))
	if err != nil {
		return false
	}
	if _, err = c.fetchNewMail(fetchCtx, reader); err != nil {
		c.LogFailure(fetchCtx, "fetch mail", err)
		reader.Close()
		return false
	}
	context.AfterFunc(ctx, reader.Close)
	return true
}

// readBeforeSending is refresh for work that is queued already. It fails while the device is
// offline: a submission that began then would succeed, unread, when the network returns.
func (c *Client) readBeforeSending(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	previous := c.refreshedAt.Load()
	if err := c.refresh(ctx, refreshForQueue); err != nil || c.refreshedAt.Load() != previous {
		return err
	}
	if err := c.probeSubmission(ctx); err != nil {
		return err
	}
	// Either the network has just returned, or only IMAP fails, which must stop no mail.
	return c.refresh(ctx, refreshForQueue)
}

// probeSubmission fails unless a current relay accepts a connection for submission.
func (c *Client) probeSubmission(ctx context.Context) error {
	addresses, err := c.ListAddresses()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshLoginTimeout)
	defer cancel()
	_, err = hedge.Do(ctx, failingRelayTimeout, addresses, func(ctx context.Context, route profile.Address) (struct{}, error) {
		connection, err := c.Network.DialMail(ctx, route.Domain(), network.Submission)
		if err == nil {
			_ = connection.Close() // Nothing was written.
		}
		return struct{}{}, err
	})
	if err != nil {
		return profile.RelayFailure{Err: err}
	}
	return nil
}
