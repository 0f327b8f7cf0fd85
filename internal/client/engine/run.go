package engine

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/network"
)

// ErrAlreadyRunning means that another call of Run is using the profile.
var ErrAlreadyRunning = errors.New("the profile is already running")

// step is a level-triggered part of Run. It is called after each change of the
// profile that has one of its topics, and at the time that it last returned.
type step struct {
	name      string
	topics    store.Topics
	reconcile func(context.Context) (next time.Time, err error)
}

// Run does the work of Sync continuously, until ctx ends, and then returns nil.
// It retries every network failure, and takes up at once the work that other
// processes leave in the profile.
func (c *Client) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workerContext, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()
	_, err := c.Records.ExpireDrains(ctx)
	c.LogFailure(ctx, "expire drains", err)

	steps := c.listSteps(&workers)
	tasks := make([]*profile.Task, len(steps))
	for index, step := range steps {
		tasks[index] = c.NewTask(step.name, step.reconcile)
		workers.Go(func() { tasks[index].Run(workerContext) })
	}
	followers := make(map[store.Mailbox]*follower)
	watch := c.Store.Watch
	if network.IsInMemory(c.Network) {
		watch = c.Store.WatchLocally
	}
	err = watch(ctx, func(topics store.Topics) error {
		if topics&store.TopicOther != 0 {
			if err := c.Devices.CheckDeviceLinked(ctx); err != nil {
				return err
			}
			if err := c.updateFollowers(workerContext, followers, &workers); err != nil {
				return err
			}
		}
		for index, step := range steps {
			if topics&step.topics != 0 {
				tasks[index].Wake()
			}
		}
		for _, follower := range followers {
			follower.wake(topics)
		}
		return nil
	})
	switch {
	case errors.Is(err, store.ErrLocked):
		return ErrAlreadyRunning
	case ctx.Err() != nil:
		return nil
	}
	return err
}

// isRunning reports whether this Client is in a call of Run.
func (c *Client) isRunning() bool {
	for range c.followers.Range {
		return true
	}
	return false
}

// reconcileSiblings waits until every mailbox that works has been read. It does not wait for a closing
// mailbox, whose last fetch can be postponed indefinitely without a recorded failure.
func (c *Client) reconcileSiblings(ctx context.Context) (time.Time, error) {
	const retryInterval = 10 * time.Second
	if due, err := c.Siblings.GetDueTime(); err != nil || due.IsZero() || due.After(c.Clock.Now()) {
		return due, err
	}
	mailboxes, listErr := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	ownRelays, err := profile.Read(c.Profile, (*store.Tx).LoadOwnRelays)
	isUnread := func(mailbox store.Mailbox) bool {
		_, isFollowed := c.followedMailboxes.Load(mailbox.Address)
		return !isFollowed && !mailbox.Closing && ownRelays.IsWorking(mailbox.Address)
	}
	if err = errors.Join(listErr, err); err != nil || !ownRelays.HasWorkingRoute() || slices.ContainsFunc(mailboxes, isUnread) {
		return c.Clock.Now().Add(retryInterval), err
	}
	return c.Siblings.Reconcile(ctx)
}

// updateFollowers keeps one follower for each mailbox.
func (c *Client) updateFollowers(ctx context.Context, followers map[store.Mailbox]*follower, workers *sync.WaitGroup) error {
	mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
	if err != nil {
		return err
	}
	for key, follower := range followers {
		if !slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool { return getFollowerKey(mailbox) == key }) {
			follower.stop()
			delete(followers, key)
		}
	}
	for _, mailbox := range mailboxes {
		key := getFollowerKey(mailbox)
		if followers[key] == nil {
			followers[key] = c.startFollower(ctx, mailbox, workers)
		}
		followers[key].isDraining.Store(mailbox.Draining)
	}
	return nil
}
