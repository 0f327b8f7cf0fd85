package engine

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// ErrAlreadyRunning means that another call of Run is using the profile.
var ErrAlreadyRunning = errors.New("the profile is already running")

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
		mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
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
	background.Go(func() { submitErr = c.Outgoing.SubmitOutgoing(ctx) })
	reconcileErr := c.reconcileAccount(ctx)
	final, listErr := fetchNewMailboxes()
	background.Wait()
	// The steps above may have queued more, or found a relay that works.
	if submitErr == nil || !slices.Equal(initial, final) {
		submitErr = c.Outgoing.SubmitOutgoing(ctx)
	}

	_, expiryErr := c.Chat.DeleteExpiredMessages(ctx)
	syncErrors := []error{c.Devices.CheckDeviceLinked(ctx), expiryErr, reconcileErr, listErr, submitErr, ctx.Err()}
	for _, mailbox := range final {
		if mailbox.Draining {
			c.LogFailure(ctx, "fetch draining mailbox", *fetchErrors[mailbox])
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

	submitter := c.NewTask("submit messages", func(ctx context.Context) (time.Time, error) {
		return time.Time{}, c.Outgoing.SubmitOutgoing(ctx)
	})
	workers.Go(func() { submitter.Run(workerContext) })
	tasks := append(c.newAccountTasks(&workers), c.NewTask("delete expired messages", c.Chat.DeleteExpiredMessages))
	for _, task := range tasks {
		workers.Go(func() { task.Run(workerContext) })
	}

	followers := make(map[store.Mailbox]context.CancelFunc)
	err := c.Store.Watch(ctx, func(topics store.Topics) error {
		submitter.Wake()
		if topics == store.TopicOutgoing {
			return nil
		}
		if err := c.Devices.CheckDeviceLinked(ctx); err != nil {
			return err
		}
		mailboxes, err := profile.Read(c.Profile, (*store.Tx).ListMailboxes)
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
			task.Wake()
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
