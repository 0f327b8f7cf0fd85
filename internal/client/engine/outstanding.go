package engine

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/drains"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// outstandingWork is a part of a change, other than its updates, that needs a device online.
type outstandingWork struct {
	problem string
	// retry ignores the backoff if force is set.
	retry func(ctx context.Context, force bool) error
	// mayNeverFinish is true if the work depends on a relay that the user has left.
	mayNeverFinish bool
}

// listOutstandingWork returns what keeps the newest change in ChangeStateSaved, whatever the stage of its updates.
func (c *Client) listOutstandingWork(a *announce.Account) (work []outstandingWork) {
	if a.State.RequiredVersion() == 0 {
		return nil
	}
	if problem := drains.DescribeUnstarted(a); problem != "" {
		work = append(work, outstandingWork{problem, func(ctx context.Context, force bool) error {
			_, err := c.Drains.ReconcileDrains(ctx, force)
			return err
		}, true})
	}
	// A stock relay forwards no write of a record.
	canWriteLocator := slices.ContainsFunc(a.ListHolderCandidates(), func(mailbox announce.Mailbox) bool {
		known := a.Progress.Copies[mailbox.Address.Domain()]
		return !known.IsUnsupported && (!mailbox.Draining || known.Failure.Since.IsZero())
	})
	if problem := a.DescribeMissingLocator(); problem != "" && canWriteLocator {
		work = append(work, outstandingWork{problem, func(ctx context.Context, force bool) error {
			_, err := c.Records.ReconcileLocator(ctx, force)
			return c.DropRelayFailure(ctx, "write locator record", err)
		}, false})
	}
	return work
}

// retryOutstandingWork returns the work that remains. A relay's failure is no error.
func (c *Client) retryOutstandingWork(ctx context.Context, force bool) ([]outstandingWork, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return nil, err
	}
	work := c.listOutstandingWork(a)
	if len(work) == 0 {
		return nil, nil
	}
	retryErrors := make([]error, len(work))
	var workers sync.WaitGroup
	for index, item := range work {
		workers.Go(func() { retryErrors[index] = item.retry(ctx, force) })
	}
	workers.Wait()
	if a, err = c.Records.ReadAccount(); err != nil {
		return nil, err
	}
	return c.listOutstandingWork(a), errors.Join(retryErrors...)
}

// confirmResult makes the result of a change say that the device may go offline only if no work is
// outstanding, and no message has waited for a relay that works. It repeats a failed request once.
func (c *Client) confirmResult(ctx context.Context, result types.ChangeResult) types.ChangeResult {
	if result.State != types.ChangeStateQueued {
		return result
	}
	switch work, err := c.retryOutstandingWork(ctx, true); {
	case len(work) > 0:
		result.State, result.Problem = types.ChangeStateSaved, work[0].problem
	case err != nil:
		result.State, result.Problem = types.ChangeStateSaved, err.Error()
	default:
		if err := c.submitWaitingMessages(ctx); err != nil {
			result.State, result.Problem = types.ChangeStateSaved, err.Error()
		}
	}
	return result
}

// submitWaitingMessages returns an error if a message stays without its first submission. It leaves that to Run.
func (c *Client) submitWaitingMessages(ctx context.Context) error {
	isWaiting, err := profile.Read(c.Profile, (*store.Tx).HasNewMessages)
	if err != nil || !isWaiting || c.isRunning() {
		return err
	}
	if err := c.send(ctx, func(context.Context) error { return nil }); err != nil {
		return err
	}
	if isWaiting, err = profile.Read(c.Profile, (*store.Tx).HasNewMessages); isWaiting {
		return errors.New("some of your messages have not left this device")
	}
	return err
}

// confirmSiblingRequests retries the outstanding work of a change in stage, which a sibling may have
// done. The account record does not say so in time, so only a relay's answer does.
func (c *Client) confirmSiblingRequests(ctx context.Context, stage announce.Stage) {
	if stage == announce.StageUnchanged || stage == announce.StageSaved || ctx.Err() != nil {
		return
	}
	a, err := c.Records.ReadAccount()
	if err != nil {
		return
	}
	if linked := a.State.ListLinkedDevices(); len(linked) > 1 && slices.Contains(linked, c.GetDeviceID()) {
		_, _ = c.retryOutstandingWork(ctx, false) // The status names the work that remains.
	}
}
