package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// ErrAlreadyRunning means that another call of Run is using the profile.
var ErrAlreadyRunning = errors.New("the profile is already running")

// retryBackoff spaces the attempts of failed network work.
var retryBackoff = clock.Backoff{Initial: time.Second, Max: time.Minute}

// Sync does all pending work once: it fetches every mailbox, advances a relay
// change and submits queued messages. A failure in one part stops no other, and
// what failed stays pending. The relay of a draining address may be gone for
// good, so a failure to fetch from it is only logged.
//
// On a device that another has removed, Sync and Run return ErrDeviceRemoved.
func (c *Client) Sync(ctx context.Context) error {
	var background sync.WaitGroup
	defer background.Wait()
	fetchErrors := make(map[store.Mailbox]*error)
	// fetchNewMailboxes waits only for the current ones.
	fetchNewMailboxes := func() ([]store.Mailbox, error) {
		mailboxes, err := readProfile(c, (*store.Tx).ListMailboxes)
		var foreground sync.WaitGroup
		for _, mailbox := range mailboxes {
			if fetchErrors[mailbox] != nil {
				continue
			}
			workers, fetchErr := &foreground, new(error)
			if mailbox.Draining {
				workers = &background
			}
			fetchErrors[mailbox] = fetchErr
			workers.Go(func() { *fetchErr = c.syncMailbox(ctx, mailbox) })
		}
		foreground.Wait()
		return mailboxes, err
	}

	// Fetching comes first, because it brings the contacts' newest addresses.
	initial, err := fetchNewMailboxes()
	if err != nil {
		return err
	}
	var submitErr error
	background.Go(func() { submitErr = c.submitOutgoing(ctx) })
	reconcileErr := c.reconcileAccount(ctx)
	final, listErr := fetchNewMailboxes()
	background.Wait()
	// The steps above may have queued more, or found a relay that works.
	if submitErr == nil || !slices.Equal(initial, final) {
		submitErr = c.submitOutgoing(ctx)
	}

	syncErrors := []error{c.checkDeviceLinked(ctx), reconcileErr, listErr, submitErr, ctx.Err()}
	for _, mailbox := range final {
		if mailbox.Draining {
			c.logFailure(ctx, "fetch draining mailbox", *fetchErrors[mailbox])
		} else {
			syncErrors = append(syncErrors, *fetchErrors[mailbox])
		}
	}
	return errors.Join(syncErrors...)
}

// Run does the work of Sync continuously, until ctx ends, and then returns nil.
// It retries every network failure. While nothing happens it sends nothing, and
// it takes up at once the work that other processes leave in the profile.
func (c *Client) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workerContext, stopWorkers := context.WithCancel(ctx)
	defer stopWorkers()

	submitter := c.newTask("submit messages", func(ctx context.Context) (time.Time, error) {
		return time.Time{}, c.submitOutgoing(ctx)
	})
	workers.Go(func() { submitter.run(workerContext) })
	tasks := c.newAccountTasks(&workers)
	for _, task := range tasks {
		workers.Go(func() { task.run(workerContext) })
	}

	followers := make(map[store.Mailbox]context.CancelFunc)
	err := c.store.Watch(ctx, func(topics store.Topics) error {
		submitter.wake()
		if topics == store.TopicOutgoing {
			return nil
		}
		if err := c.checkDeviceLinked(ctx); err != nil {
			return err
		}
		mailboxes, err := readProfile(c, (*store.Tx).ListMailboxes)
		if err != nil {
			return err
		}
		for mailbox, stop := range followers {
			if !slices.Contains(mailboxes, mailbox) {
				stop()
				delete(followers, mailbox)
			}
		}
		for _, mailbox := range mailboxes {
			if followers[mailbox] == nil {
				followerContext, stop := context.WithCancel(workerContext)
				followers[mailbox] = stop
				workers.Go(func() { c.followMailbox(followerContext, mailbox) })
			}
		}
		for _, task := range tasks {
			task.wake()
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

// task repeats an idempotent step: when it is woken, at the time that the last
// step asked for, and with backoff after a failure.
type task struct {
	client *Client
	name   string
	// step returns the time of its next call, or zero for none.
	step    func(context.Context) (time.Time, error)
	backoff clock.Backoff
	wakeups chan struct{}
}

func (c *Client) newTask(name string, step func(context.Context) (time.Time, error)) *task {
	return &task{client: c, name: name, step: step, backoff: retryBackoff, wakeups: make(chan struct{}, 1)}
}

// wake makes run call the step once more. It does not block.
func (t *task) wake() {
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

// run returns when ctx ends. The first step waits for a wake.
func (t *task) run(ctx context.Context) {
	var startedAt, next time.Time
	for failureCount := 0; t.client.clock.WaitUntilFrom(ctx, startedAt, next, t.wakeups) == nil; {
		var err error
		startedAt = t.client.clock.Now()
		if next, err = t.step(ctx); err == nil {
			failureCount = 0
			continue
		}
		t.client.logFailure(ctx, t.name, err)
		next = clock.Earliest(next, t.client.clock.Now().Add(t.backoff.Delay(failureCount)))
		failureCount++
	}
}

// logFailure logs err, unless it is nil or the end of ctx caused it.
func (c *Client) logFailure(ctx context.Context, operation string, err error) {
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("operation failed and will be retried", "operation", operation, "error", err)
	}
}
