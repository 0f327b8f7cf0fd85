package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
)

// reconcileAccount takes every step that is pending for the account record, the
// announcements, the drains, the locator and the lookups. A relay that fails is
// no error here: the failure is recorded for GetStatus, and retried.
func (c *Client) reconcileAccount(ctx context.Context) error {
	err := c.ReconcileChange(ctx, true, func() error {
		_, err := c.Moves.ReconcileAnnouncements(ctx, true)
		return err
	})
	_, lookupErr := c.reconcileLookups(ctx)
	// The lookups may have found that the outbox relay lost the announcement.
	_, repeatErr := c.Moves.ReconcileAnnouncements(ctx, false)
	_, repairErr := c.reconcileRepairs(ctx)
	return errors.Join(err, c.DropRelayFailure(ctx, "look up contacts", lookupErr), repeatErr, c.DropRelayFailure(ctx, "repair updates", repairErr))
}

// ReconcileChange calls announceChange while it starts the drains and writes the
// locator, so that an old relay that no longer answers delays no update.
func (c *Client) ReconcileChange(ctx context.Context, force bool, announceChange func() error) error {
	var drainErr, locatorErr error
	var workers sync.WaitGroup
	startWorkers := func(force bool) {
		workers.Go(func() { _, drainErr = c.Drains.ReconcileDrains(ctx, force) })
		workers.Go(func() { _, locatorErr = c.Records.ReconcileLocator(ctx, force) })
	}
	before, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	startWorkers(force)
	announceErr := announceChange()
	workers.Wait()
	// The account record may have brought a sibling's change.
	after, err := c.Records.ReadAccount()
	if err == nil && after.State.Version() != before.State.Version() {
		startWorkers(false)
		workers.Wait()
	}
	return errors.Join(announceErr, err, drainErr, c.DropRelayFailure(ctx, "write locator record", locatorErr))
}

// newAccountTasks returns the tasks with which Run does the work of
// reconcileAccount. Goroutines that they start are added to workers.
func (c *Client) newAccountTasks(workers *sync.WaitGroup) []*profile.Task {
	isFirstPass := true
	watcher := &records.RecordWatcher{Client: c.Records, Workers: workers}
	return []*profile.Task{
		c.NewTask("announce relay change", func(ctx context.Context) (time.Time, error) {
			// A sibling may have written only copies that are not watched.
			a, err := c.Records.ReadAccount()
			if err != nil {
				return time.Time{}, err
			}
			force := isFirstPass && a.State.HasSiblings()
			isFirstPass = false
			return c.Moves.ReconcileAnnouncements(ctx, force)
		}),
		c.NewTask("drain addresses", func(ctx context.Context) (time.Time, error) { return c.Drains.ReconcileDrains(ctx, false) }),
		c.NewTask("write locator record", func(ctx context.Context) (time.Time, error) { return c.Records.ReconcileLocator(ctx, false) }),
		c.NewTask("look up contacts", c.reconcileLookups),
		c.NewTask("repair updates", c.reconcileRepairs),
		c.NewTask("watch account record", watcher.Reconcile),
	}
}
