package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// drainingBackoff replaces profile.RetryBackoff for a draining mailbox, whose relay
// may be permanently down.
var drainingBackoff = clock.Backoff{Initial: time.Second, Max: 10 * time.Minute}

// outageFailureCount reconnections outlast the restart of a relay.
const outageFailureCount = 6

var (
	errOverdueDrain = errors.New("a drain should have ended while this device was offline")
	errNotConnected = errors.New("the mailbox has no working connection")
)

// follower does the work of Run on one mailbox: it stores mail as it arrives,
// and acknowledges it.
type follower struct {
	client  *Client
	mailbox store.Mailbox
	stop    context.CancelFunc

	acknowledger, drainRepeater *profile.Task
	// lastFetch is the only task of a closing mailbox.
	lastFetch *profile.Task

	// isDraining can change while the connection lasts. mailbox.Draining is not set.
	isDraining atomic.Bool
	// isOnline is true while a connection that has read the mailbox to its end lasts. wasOnline stays true.
	isOnline, wasOnline atomic.Bool
	unacknowledgedSize  atomic.Int64
	// isScheduled is true while the acknowledger is going to run within
	// acknowledgementInterval anyway, so that new mail need not wake it.
	isScheduled atomic.Bool

	// reader is the last connection, and nextFetch the next fetch to start on it.
	reader    atomic.Pointer[mailboxReader]
	nextFetch atomic.Pointer[fetchRound]
	// currentFetch is the last fetch that has started.
	currentFetch atomic.Pointer[fetchRound]
	// firstFetch is the current or next attempt to go online, and isConnected is true from its login
	// to the end of the connection. A value in reconnects ends the backoff.
	firstFetch  atomic.Pointer[fetchRound]
	isConnected atomic.Bool
	reconnects  chan struct{}
}

// fetchRound is one fetch of a follower.
type fetchRound struct {
	isAwaited atomic.Bool
	// done is closed after err is set.
	done chan struct{}
	err  error
}

func newFetchRound() *fetchRound { return &fetchRound{done: make(chan struct{})} }

func (r *fetchRound) setResult(err error) {
	r.err = err
	close(r.done)
}

// wait returns the result of a round whose relay has answered. It ends early with ctx, or once abort is closed.
func (r *fetchRound) wait(ctx context.Context, abort <-chan struct{}) error {
	select {
	case <-r.done:
		return r.err
	case <-abort:
		return errNotConnected
	case <-ctx.Done():
		return unreadError{context.Cause(ctx)}
	}
}

// startFollower adds its goroutines to workers. They end with ctx, or at stop.
func (c *Client) startFollower(ctx context.Context, mailbox store.Mailbox, workers *sync.WaitGroup) *follower {
	f := &follower{client: c, mailbox: getFollowerKey(mailbox), reconnects: make(chan struct{}, 1)}
	f.isDraining.Store(mailbox.Draining)
	f.nextFetch.Store(newFetchRound())
	f.firstFetch.Store(newFetchRound())
	ctx, f.stop = context.WithCancel(ctx)
	startTask := func(name string, step func(context.Context) (time.Time, error)) *profile.Task {
		task := c.NewTask(name, step)
		task.Backoff = f.getBackoff()
		workers.Go(func() { task.Run(ctx) })
		return task
	}
	if mailbox.Closing {
		f.lastFetch = startTask("fetch closing mailbox", func(ctx context.Context) (time.Time, error) {
			return c.syncClosingMailbox(ctx, mailbox, c.openMailbox)
		})
		f.lastFetch.Wake()
		return f
	}
	f.drainRepeater = startTask("repeat drain", func(ctx context.Context) (time.Time, error) {
		if !f.isOnline.Load() || !f.isDraining.Load() {
			return time.Time{}, nil
		}
		return time.Time{}, c.repeatDrain(ctx, mailbox.Address)
	})
	f.acknowledger = startTask("acknowledge mail", f.acknowledgeMail)
	c.followers.Store(mailbox.Address, f)
	workers.Go(func() {
		defer c.followers.CompareAndDelete(mailbox.Address, f)
		f.followMailbox(ctx)
	})
	return f
}

// getFollowerKey lets a connection outlast the removal of its address.
func getFollowerKey(mailbox store.Mailbox) store.Mailbox {
	mailbox.Draining = false
	return mailbox
}

func (f *follower) getBackoff() clock.Backoff {
	switch {
	case f.mailbox.Closing:
		return ledger.LastFetchBackoff
	case f.isDraining.Load():
		return drainingBackoff
	}
	return profile.RetryBackoff
}

func (f *follower) wake(topics store.Topics) {
	if f.mailbox.Closing {
		if topics&store.TopicOther != 0 { // The relay may have answered again.
			f.lastFetch.Wake()
		}
		return
	}
	// The devices to link may have changed.
	if topics&store.TopicOther != 0 {
		f.acknowledger.Wake()
	}
}

func (f *follower) acknowledgeMail(ctx context.Context) (time.Time, error) {
	if f.isScheduled.Store(false); !f.isOnline.Load() {
		return time.Time{}, nil
	}
	interval := acknowledgementInterval
	if f.unacknowledgedSize.Load() >= acknowledgementSize {
		f.unacknowledgedSize.Store(0)
		interval = 0
	}
	next, err := f.client.acknowledgeMail(f.reader.Load().PinRequests(ctx), f.mailbox, interval)
	f.isScheduled.Store(err != nil || (!next.IsZero() && next.Sub(f.client.Clock.Now()) <= acknowledgementInterval))
	return next, err
}

// followMailbox reconnects until ctx ends.
func (f *follower) followMailbox(ctx context.Context) {
	c := f.client
	for failureCount := 0; ; failureCount++ {
		err := f.followSession(ctx)
		if f.isOnline.Swap(false) {
			c.followedMailboxes.CompareAndDelete(f.mailbox.Address, f)
			failureCount = 0
		} else {
			err = errors.Join(err, c.recordFetchFailure(ctx, f.mailbox.Address, err))
			f.firstFetch.Swap(newFetchRound()).setResult(err)
		}
		// An outage can last for the whole drain, so only its start is logged: the
		// lost connection, and the first attempt to restore it.
		if failureCount < 2 {
			c.LogFailure(ctx, "fetch mail", fmt.Errorf("%s: %w", f.mailbox.Address.Domain(), err))
		}
		isOutage := failureCount == outageFailureCount
		if !f.wasOnline.Load() {
			isOutage = failureCount == 0
		}
		if isOutage && !f.isDraining.Load() && ctx.Err() == nil {
			if advice, _ := c.DescribeUnreachableRelay(); advice != "" { // A profile that cannot be read is logged above.
				c.Logger.Warn(advice)
			}
		}
		if c.Clock.WaitUntil(ctx, c.Clock.Now().Add(f.getBackoff().Delay(failureCount)), f.reconnects) != nil {
			return
		}
	}
}

// followSession follows the mailbox on one connection until that fails.
func (f *follower) followSession(ctx context.Context) error {
	c := f.client
	if f.isDraining.Load() { // The machine may have been suspended for the whole drain.
		if hasChanged, err := c.Records.ExpireDrains(ctx); err != nil || hasChanged {
			return cmp.Or(err, errOverdueDrain)
		}
	}
	c.verifyRestoredLinks(ctx)
	reader, err := c.openMailbox(ctx, f.mailbox)
	if err != nil {
		return err
	}
	defer reader.Close()
	f.reader.Store(reader)
	f.isConnected.Store(true)
	defer f.isConnected.Store(false)
	for {
		round := f.nextFetch.Swap(newFetchRound())
		f.currentFetch.Store(round)
		size, err := c.fetchNewMail(ctx, reader)
		if round.setResult(err); err != nil {
			return err
		}
		if !f.isOnline.Load() {
			if err := f.goOnline(ctx); err != nil {
				return err
			}
		}
		c.LogFailure(ctx, "ask for the shutdown notice", c.recoverNotice(ctx, f.mailbox.Address))
		if f.unacknowledgedSize.Add(size) >= acknowledgementSize || !f.isScheduled.Load() {
			f.acknowledger.Wake()
		}
		// The fetch may have consumed the wake-up of fetchNow.
		if f.nextFetch.Load().isAwaited.Load() {
			continue
		}
		if err := reader.WaitForMail(ctx); err != nil {
			return err
		}
	}
}

// connectNow ends the backoff, and returns nil once the follower has gone online. Only the login
// has a timeout, and also ends with loginCtx.
func (f *follower) connectNow(ctx, loginCtx context.Context) error {
	round := f.firstFetch.Load()
	if f.isOnline.Load() {
		return nil
	}
	select {
	case f.reconnects <- struct{}{}:
	default:
	}
	select {
	case <-round.done:
		return round.err
	case <-loginCtx.Done():
	case <-time.After(refreshLoginTimeout):
	}
	if !f.isConnected.Load() {
		return errNotConnected
	}
	return round.wait(ctx, nil)
}

// fetchNow returns nil once the mail that preceded the call is stored. It first tests the connection, until loginCtx
// ends: after a suspension or a change of network, a connection is dead long before it fails.
func (f *follower) fetchNow(ctx, loginCtx context.Context) error {
	pingCtx, cancelPing := context.WithTimeout(loginCtx, sendRefreshTimeout)
	defer cancelPing()
	reader := f.reader.Load()
	if err := reader.Ping(pingCtx); err != nil {
		return err
	}
	round := f.nextFetch.Load()
	round.isAwaited.Store(true)
	reader.Wake()
	return round.wait(ctx, reader.Done())
}

func (f *follower) goOnline(ctx context.Context) error {
	c := f.client
	if err := c.Outgoing.RecordRelayResult(ctx, f.mailbox.Address, nil); err != nil {
		return err
	}
	c.readAccountRecord(ctx)
	f.isOnline.Store(true)
	f.wasOnline.Store(true)
	c.followedMailboxes.Store(f.mailbox.Address, f)
	f.firstFetch.Swap(newFetchRound()).setResult(nil)
	f.drainRepeater.Wake()
	f.acknowledger.Wake()
	c.Emit(types.MailboxOnline{Mailbox: f.mailbox.Address})
	return c.requestSurvey(ctx)
}
