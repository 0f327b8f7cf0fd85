package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/drains"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

const (
	// statusRequestTimeout and minStatusInterval are in real time.
	statusRequestTimeout = 5 * time.Second
	minStatusInterval    = 250 * time.Millisecond
	maxStatusInterval    = 10 * time.Second
)

// GetStatus returns the status. It asks the relays for the progress, and if that
// fails, it reports the failure in Status.Problem and counts every contact as pending
// that is not known to be reached.
func (c *Client) GetStatus(ctx context.Context) (types.Status, error) {
	if _, err := c.Records.ExpireDrains(ctx); err != nil {
		return types.Status{}, err
	}
	requestCtx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	var inspected inspection
	var inspectErr error
	var inspector sync.WaitGroup
	inspector.Go(func() { inspected, inspectErr = c.inspectRelays(ctx, requestCtx) })
	var secondAddressRelays []string
	inspector.Go(func() { secondAddressRelays = c.fetchSecondAddressRelays(requestCtx) })
	view, err := c.Moves.GetProgressAfter(requestCtx, true, inspector.Wait)
	inspector.Wait()
	if err := cmp.Or(err, inspectErr); err != nil {
		return types.Status{}, err
	}
	c.confirmSiblingRequests(requestCtx, view.Stage)
	status, err := c.buildStatus(&view, inspected)
	if err != nil {
		return types.Status{}, err
	}
	if c.adoptSiblingMove(ctx, status) {
		return c.GetStatus(ctx)
	}
	status.Problem, status.SecondAddressRelays = cmp.Or(c.describeDiskProblem(), status.Problem), secondAddressRelays
	if status.PendingJoins, err = profile.Read(c.Profile, chat.ListPendingJoins); err != nil {
		return types.Status{}, err
	}
	status.Pending, err = profile.Read(c.Profile, func(tx *store.Tx) ([]types.PendingContact, error) { return listPendingContacts(tx, view) })
	return status, err
}

// getChangeStatus asks only about the newest change.
func (c *Client) getChangeStatus(ctx context.Context) (types.Status, announce.Stage, error) {
	requestCtx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	view, err := c.Moves.GetProgress(requestCtx, true)
	if err != nil {
		return types.Status{}, "", err
	}
	status, err := c.buildStatus(&view, inspection{})
	return status, view.Stage, err
}

// buildStatus replaces a view that a change has overtaken, so that no caller pairs its contacts with the new version.
func (c *Client) buildStatus(view *announce.View, inspected inspection) (types.Status, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return types.Status{}, err
	}
	status := types.Status{
		Fingerprint:  c.Identity.Fingerprint(),
		Addresses:    a.State.ListAddresses(),
		Version:      a.State.Version(),
		Drains:       listDrains(a, inspected.drainFailures),
		RecordRelays: append([]string{}, a.State.ListRecordRelays()...),
		Relays:       inspected.relays,
	}
	if required := a.State.RequiredVersion(); required != 0 && view.Version != required {
		if *view, err = c.Moves.GetProgress(context.Background(), false); err != nil {
			return types.Status{}, err
		} else if view.Version != required {
			return c.buildStatus(view, inspected)
		}
	}
	applyProgress(&status, *view)
	// Every later state says that all devices may go offline.
	if work := c.listOutstandingWork(a); len(work) > 0 {
		if status.State = types.ChangeStateSaved; status.Problem == "" && status.WaitingFor != types.WaitDevice {
			status.Problem, status.WaitingFor = work[0].problem, types.WaitSync
		}
	}
	status.Problem = cmp.Or(status.Problem, describeRelayProblem(status.Relays), a.DescribeRecordRefusal())
	if status.AutoMoves, err = c.ListAutoMoves(); err != nil {
		return types.Status{}, err
	}
	status.Shutdowns, err = c.ListShutdownNotices()
	return status, err
}

func applyProgress(s *types.Status, view announce.View) {
	if s.State = types.ChangeState(view.Stage); view.Stage == announce.StageUnchanged {
		return
	}
	s.Problem, s.ReleaseAt, s.FailoverAt, s.Contacts = view.Problem, view.ReleaseAt, view.FailoverAt, countContacts(view)
	if len(view.Holders) > 0 {
		s.OutboxRelay = view.Holders[0]
	}
	if s.ChunkCount, s.WaitingFor = view.ChunkCount, selectWaitReason(s); view.IsHeldByDevice {
		s.WaitingFor = types.WaitDevice
	}
}

func selectWaitReason(s *types.Status) types.WaitReason {
	switch {
	case s.State == types.ChangeStateServed && s.Contacts.Pending == 0:
		return ""
	case s.Problem != "":
		return types.WaitOutboxRelay
	case s.State == types.ChangeStateSaved:
		return types.WaitSync
	case s.State == types.ChangeStateQueued:
		return types.WaitRelease
	case s.State == types.ChangeStateReleased:
		return types.WaitDelivery
	}
	return types.WaitContactRelays
}

func countContacts(view announce.View) types.ContactProgress {
	progress := types.ContactProgress{LeftOut: view.LeftOutCount}
	for _, contact := range view.Contacts {
		switch {
		case contact.State == announce.ContactReached && contact.IsRedirected:
			progress.Redirected++
		case contact.State == announce.ContactReached:
			progress.Reached++
		case contact.State == announce.ContactRefused:
			progress.Refused++
		default:
			progress.Pending++
		}
		if contact.IsRepaired {
			progress.Repaired++
		}
	}
	return progress
}

// WaitUntilServed is the method of package client.
func (c *Client) WaitUntilServed(ctx context.Context, onStatus func(types.Status)) (types.Status, error) {
	for force, hasLookedUp, isLastAttempt := false, false, false; ; {
		if _, err := c.announceChange(ctx, move.Request{IsForced: force}); err != nil {
			return types.Status{}, err
		}
		work, err := c.retryOutstandingWork(ctx, isLastAttempt)
		if err != nil {
			return types.Status{}, err
		}
		checkedAt := c.Clock.Now()
		status, stage, err := c.getChangeStatus(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return types.Status{}, err
		}
		if stage == announce.StageServed && status.Contacts.Pending+status.Contacts.Refused > 0 && !hasLookedUp {
			// Those contacts may have left their failing relays.
			if err := c.reconcileAccount(ctx, false); err != nil {
				return types.Status{}, err
			}
			hasLookedUp = true
			continue
		}
		if onStatus != nil {
			onStatus(status)
		}
		isStuck := stage == announce.StageServed && len(work) > 0 && !slices.ContainsFunc(work, func(item outstandingWork) bool { return !item.mayNeverFinish })
		if status.State == types.ChangeStateServed || status.State == types.ChangeStateUnchanged || isStuck && isLastAttempt {
			return status, nil
		}
		if isLastAttempt = isStuck; isStuck {
			continue
		}
		force = status.WaitingFor == types.WaitSync && stage == announce.StageSaved
		next := checkedAt.Add(maxStatusInterval)
		switch status.WaitingFor {
		case types.WaitRelease, types.WaitDevice:
			next = clock.Earliest(next, status.ReleaseAt)
		case types.WaitDelivery:
			next = checkedAt
		}
		if err := cmp.Or(clock.System().Sleep(ctx, minStatusInterval), c.Clock.WaitUntil(ctx, next, nil)); err != nil {
			return types.Status{}, err
		}
	}
}

// listDrains takes the failures of the requests that were just made.
func listDrains(a *announce.Account, failures map[profile.Address]error) []types.DrainStatus {
	statuses := []types.DrainStatus{}
	for _, obligation := range drains.ListObligations(a) {
		if obligation.Goal.State != ledger.AddressDraining && !obligation.Drain.IsUnstarted {
			continue
		}
		drain, owner := obligation.Drain, obligation.Login.Address
		failure := drain.Failure.Reason
		if failures[owner] != nil {
			failure = failures[owner].Error()
		}
		statuses = append(statuses, types.DrainStatus{
			Address:    owner,
			EndsAt:     clock.Earliest(records.ConvertToDeviceTime(a, drain.EndsAt), drain.ClosingDate),
			Forwarding: drain.Forwarding && failure == "" && !drain.NeedsDevice(obligation.Goal),
			Problem:    cmp.Or(failure, drain.Problem),
		})
	}
	return statuses
}
