package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

// relayFailure marks an error of background work that a relay caused. Run
// retries it with backoff, and Sync and Move only log it.
type relayFailure struct{ error }

func (f relayFailure) Unwrap() error { return f.error }

func (c *Client) dropRelayFailure(ctx context.Context, operation string, err error) error {
	if _, isRelayFailure := errors.AsType[relayFailure](err); isRelayFailure {
		c.logFailure(ctx, operation, err)
		return nil
	}
	return err
}

// reconcileAccount takes every step that is pending for the account record, the
// announcements, the drains, the locator and the lookups. A relay that fails is
// no error here: the failure is recorded for GetStatus, and retried.
func (c *Client) reconcileAccount(ctx context.Context) error {
	err := c.reconcileChange(ctx, true, func() error {
		_, err := c.reconcileAnnouncements(ctx, true)
		return err
	})
	_, lookupErr := c.reconcileLookups(ctx)
	// The lookups may have found that the outbox relay lost the announcement.
	_, repeatErr := c.reconcileAnnouncements(ctx, false)
	_, repairErr := c.reconcileRepairs(ctx)
	return errors.Join(err, c.dropRelayFailure(ctx, "look up contacts", lookupErr), repeatErr, c.dropRelayFailure(ctx, "repair updates", repairErr))
}

// reconcileChange calls announceChange while it starts the drains and writes the
// locator, so that an old relay that no longer answers delays no update.
func (c *Client) reconcileChange(ctx context.Context, force bool, announceChange func() error) error {
	var drainErr, locatorErr error
	var workers sync.WaitGroup
	startWorkers := func(force bool) {
		workers.Go(func() { _, drainErr = c.reconcileDrains(ctx, force) })
		workers.Go(func() { _, locatorErr = c.reconcileLocator(ctx, force) })
	}
	before, err := c.readAccount()
	if err != nil {
		return err
	}
	startWorkers(force)
	announceErr := announceChange()
	workers.Wait()
	// The account record may have brought a sibling's change.
	after, err := c.readAccount()
	if err == nil && after.State.Version() != before.State.Version() {
		startWorkers(false)
		workers.Wait()
	}
	return errors.Join(announceErr, err, drainErr, c.dropRelayFailure(ctx, "write locator record", locatorErr))
}

// newAccountTasks returns the tasks with which Run does the work of
// reconcileAccount. Goroutines that they start are added to workers.
func (c *Client) newAccountTasks(workers *sync.WaitGroup) []*task {
	isFirstPass := true
	watcher := &recordWatcher{client: c, workers: workers}
	return []*task{
		c.newTask("announce relay change", func(ctx context.Context) (time.Time, error) {
			// A sibling may have written only copies that are not watched.
			a, err := c.readAccount()
			if err != nil {
				return time.Time{}, err
			}
			force := isFirstPass && a.State.HasSiblings()
			isFirstPass = false
			return c.reconcileAnnouncements(ctx, force)
		}),
		c.newTask("drain addresses", func(ctx context.Context) (time.Time, error) { return c.reconcileDrains(ctx, false) }),
		c.newTask("write locator record", func(ctx context.Context) (time.Time, error) { return c.reconcileLocator(ctx, false) }),
		c.newTask("look up contacts", c.reconcileLookups),
		c.newTask("repair updates", c.reconcileRepairs),
		c.newTask("watch account record", watcher.reconcile),
	}
}
