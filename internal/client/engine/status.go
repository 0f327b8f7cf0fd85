package engine

import (
	"cmp"
	"context"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/automove"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/drains"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
)

const (
	// statusRequestTimeout and minStatusInterval are in real time.
	statusRequestTimeout = 5 * time.Second
	minStatusInterval    = 250 * time.Millisecond
	maxStatusInterval    = 10 * time.Second
)

// Status describes the profile's addresses and its newest change.
type Status struct {
	Fingerprint cert.Fingerprint `json:"fingerprint"`
	// Addresses and Version are the current relay list.
	Addresses []address.Address   `json:"addresses"`
	Version   uint32              `json:"version"`
	State     records.ChangeState `json:"state"`
	// OutboxRelay is the domain of the relay that is to deliver the updates.
	OutboxRelay string `json:"outbox_relay,omitempty"`
	// ChunkCount is the number of update messages that the change costs.
	ChunkCount int `json:"chunk_count"`
	// ReleaseAt is when a queued change is released, on the device's clock.
	ReleaseAt time.Time `json:"release_at,omitzero"`
	// FailoverAt is when this device, if it is online, gives the updates to
	// another relay because OutboxRelay is unreachable.
	FailoverAt time.Time `json:"failover_at,omitzero"`
	// WaitingFor is what has to happen next, and empty if nothing has to.
	WaitingFor WaitReason `json:"waiting_for,omitempty"`
	// Problem is the failure that holds up the change or hides its progress, or else
	// another that the user should know of.
	Problem  string          `json:"problem,omitempty"`
	Contacts ContactProgress `json:"contacts"`
	Drains   []DrainStatus   `json:"drains"`
	// RecordRelays are where contacts look the user up if all addresses fail.
	RecordRelays []string `json:"record_relays"`
	// Shutdowns are the notices from the relays of the current addresses.
	Shutdowns []ShutdownNotice `json:"shutdowns,omitempty"`
	// SecondAddressRelays are the partners of the user's relay, if the user has only one address.
	// Only GetStatus sets it.
	SecondAddressRelays []string `json:"second_address_relays,omitempty"`
	// AutoMoves is the result of ListAutoMoves.
	AutoMoves []automove.Move `json:"auto_moves,omitempty"`
	// Relays has an entry for each current address, and Pending for each contact who lacks
	// the update or a message. WaitUntilServed leaves both empty.
	Relays  []RelayStatus    `json:"relays,omitempty"`
	Pending []PendingContact `json:"pending,omitempty"`
	// PendingJoins are the accepted invite links whose inviter has not answered. Only GetStatus sets it.
	PendingJoins []chat.Invitation `json:"pending_joins,omitempty"`
}

// WaitReason says what a change of the relay list is waiting for.
type WaitReason string

// The values of WaitReason.
const (
	// WaitSync means that Sync or Run has to hand the updates to a relay, or to start
	// a drain.
	WaitSync WaitReason = "sync"
	// WaitDevice means that OutboxRelay is a stock relay, so a device holds the
	// updates. It must be online from ReleaseAt until it has submitted them.
	WaitDevice WaitReason = "device"
	// WaitOutboxRelay means that the relay that is to deliver the updates does
	// not answer.
	WaitOutboxRelay WaitReason = "outbox_relay"
	// WaitRelease means that the relay is holding the updates until ReleaseAt.
	WaitRelease WaitReason = "release"
	// WaitDelivery means that the relay is delivering them.
	WaitDelivery WaitReason = "delivery"
	// WaitContactRelays means that the relays of the pending contacts have
	// deferred the update or do not answer.
	WaitContactRelays WaitReason = "contact_relays"
)

// ContactProgress counts the contacts by what they know of the newest change.
// All counts are 0 in ChangeStateUnchanged.
type ContactProgress struct {
	// Reached contacts have the update in at least one mailbox.
	Reached int `json:"reached"`
	// Redirected contacts had moved, and have the update at a new address.
	Redirected int `json:"redirected"`
	// Repaired contacts were sent the update again, because their relay had lost it, or they
	// wrote to an old address after their stock relay may have deleted it. They are also counted
	// in one of the other fields.
	Repaired int `json:"repaired"`
	// Pending contacts are not known to have it yet.
	Pending int `json:"pending"`
	// Refused contacts have no address left that accepts it.
	Refused int `json:"refused"`
	// LeftOut contacts are blocked, were last seen over three years ago, are not
	// among the 5,000 most recently seen, or were added over 30 days after the change.
	LeftOut int `json:"left_out"`
}

// DrainStatus describes a removed address whose mail still arrives.
type DrainStatus struct {
	Address address.Address `json:"address"`
	// EndsAt is on the device's clock, and zero until the relay has answered. It is never after the
	// relay's announced shutdown.
	EndsAt time.Time `json:"ends_at,omitzero"`
	// Forwarding is true if the relay has just confirmed that it forwards mail. The device fetches the
	// address in either case.
	Forwarding bool `json:"forwarding"`
	// Problem is the failure of the last request to the relay, or of its forwarding.
	Problem string `json:"problem,omitempty"`
}

// GetStatus returns the status. It asks the relays for the progress, and if that
// fails, it reports the failure in Status.Problem and counts every contact as pending
// that is not known to be reached.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	if _, err := c.Records.ExpireDrains(ctx); err != nil {
		return Status{}, err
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
		return Status{}, err
	}
	c.confirmSiblingRequests(requestCtx, view.Stage)
	status, err := c.buildStatus(&view, inspected)
	if err != nil {
		return Status{}, err
	}
	if c.adoptSiblingMove(ctx, status) {
		return c.GetStatus(ctx)
	}
	status.Problem, status.SecondAddressRelays = cmp.Or(c.describeDiskProblem(), status.Problem), secondAddressRelays
	if status.PendingJoins, err = profile.Read(c.Profile, chat.ListPendingJoins); err != nil {
		return Status{}, err
	}
	status.Pending, err = profile.Read(c.Profile, func(tx *store.Tx) ([]PendingContact, error) { return listPendingContacts(tx, view) })
	return status, err
}

// getChangeStatus asks only about the newest change.
func (c *Client) getChangeStatus(ctx context.Context) (Status, error) {
	requestCtx, cancel := context.WithTimeout(ctx, statusRequestTimeout)
	defer cancel()
	view, err := c.Moves.GetProgress(requestCtx, true)
	if err != nil {
		return Status{}, err
	}
	return c.buildStatus(&view, inspection{})
}

// buildStatus replaces a view that a change has overtaken, so that no caller pairs its contacts with the new version.
func (c *Client) buildStatus(view *announce.View, inspected inspection) (Status, error) {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return Status{}, err
	}
	status := Status{
		Fingerprint:  c.Identity.Fingerprint(),
		Addresses:    a.State.ListAddresses(),
		Version:      a.State.Version(),
		Drains:       listDrains(a, inspected.drainFailures),
		RecordRelays: append([]string{}, a.State.ListRecordRelays()...),
		Relays:       inspected.relays,
	}
	if required := a.State.RequiredVersion(); required != 0 && view.Version != required {
		if *view, err = c.Moves.GetProgress(context.Background(), false); err != nil {
			return Status{}, err
		} else if view.Version != required {
			return c.buildStatus(view, inspected)
		}
	}
	status.applyProgress(*view)
	// ChangeStateQueued says that every device may go offline.
	if problem := describeWorkOnDevice(a, status.State); problem != "" {
		if status.State == records.ChangeStateQueued {
			status.State = records.ChangeStateSaved
		}
		if status.Problem == "" && status.WaitingFor != WaitDevice {
			status.Problem, status.WaitingFor = problem, WaitSync
		}
	}
	status.Problem = cmp.Or(status.Problem, describeRelayProblem(status.Relays), a.DescribeRecordRefusal())
	if status.AutoMoves, err = c.ListAutoMoves(); err != nil {
		return Status{}, err
	}
	status.Shutdowns, err = c.ListShutdownNotices()
	return status, err
}

// describeWorkOnDevice names a part of a change, other than its updates, that needs a
// device online, or returns "".
func describeWorkOnDevice(a *announce.Account, state records.ChangeState) string {
	if state != records.ChangeStateQueued { // A device with only stock relays writes no locator.
		return drains.DescribeUnstarted(a)
	}
	return cmp.Or(drains.DescribeUnstarted(a), a.DescribeMissingLocator())
}

func (s *Status) applyProgress(view announce.View) {
	if s.State = records.ChangeState(view.Stage); view.Stage == announce.StageUnchanged {
		return
	}
	s.Problem, s.ReleaseAt, s.FailoverAt, s.Contacts = view.Problem, view.ReleaseAt, view.FailoverAt, countContacts(view)
	if len(view.Holders) > 0 {
		s.OutboxRelay = view.Holders[0]
	}
	if s.ChunkCount, s.WaitingFor = view.ChunkCount, s.selectWaitReason(); view.IsHeldByDevice {
		s.WaitingFor = WaitDevice
	}
}

func (s Status) selectWaitReason() WaitReason {
	switch {
	case s.State == records.ChangeStateServed && s.Contacts.Pending == 0:
		return ""
	case s.Problem != "":
		return WaitOutboxRelay
	case s.State == records.ChangeStateSaved:
		return WaitSync
	case s.State == records.ChangeStateQueued:
		return WaitRelease
	case s.State == records.ChangeStateReleased:
		return WaitDelivery
	}
	return WaitContactRelays
}

func countContacts(view announce.View) ContactProgress {
	progress := ContactProgress{LeftOut: view.LeftOutCount}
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

// WaitUntilServed advances the newest change until it is in ChangeStateServed
// or ctx ends, and passes each status that it reads to onStatus, unless that is nil. The last one is
// also returned.
func (c *Client) WaitUntilServed(ctx context.Context, onStatus func(Status)) (Status, error) {
	for force, hasLookedUp := false, false; ; {
		if _, err := c.announceChange(ctx, force); err != nil {
			return Status{}, err
		}
		checkedAt := c.Clock.Now()
		status, err := c.getChangeStatus(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return Status{}, err
		}
		if status.State == records.ChangeStateServed && status.Contacts.Pending+status.Contacts.Refused > 0 && !hasLookedUp {
			// Those contacts may have left their failing relays.
			if err := c.reconcileAccount(ctx); err != nil {
				return Status{}, err
			}
			hasLookedUp = true
			continue
		}
		if onStatus != nil {
			onStatus(status)
		}
		if status.State == records.ChangeStateServed || status.State == records.ChangeStateUnchanged {
			return status, nil
		}
		if force = status.WaitingFor == WaitSync; force {
			if _, err := c.Drains.ReconcileDrains(ctx, false); err != nil {
				return Status{}, err
			}
		}
		next := checkedAt.Add(maxStatusInterval)
		switch status.WaitingFor {
		case WaitRelease, WaitDevice:
			next = clock.Earliest(next, status.ReleaseAt)
		case WaitDelivery:
			next = checkedAt
		}
		if err := cmp.Or(clock.System().Sleep(ctx, minStatusInterval), c.Clock.WaitUntil(ctx, next, nil)); err != nil {
			return Status{}, err
		}
	}
}

// listDrains takes the failures of the requests that were just made.
func listDrains(a *announce.Account, failures map[profile.Address]error) []DrainStatus {
	statuses := []DrainStatus{}
	for _, obligation := range drains.ListObligations(a) {
		if obligation.Goal.State != ledger.AddressDraining {
			continue
		}
		drain, owner := obligation.Drain, obligation.Login.Address
		failure := drain.Failure.Reason
		if failures[owner] != nil {
			failure = failures[owner].Error()
		}
		statuses = append(statuses, DrainStatus{
			Address:    owner,
			EndsAt:     clock.Earliest(records.ConvertToDeviceTime(a, drain.EndsAt), drain.ClosingDate),
			Forwarding: drain.Forwarding && failure == "" && !drain.NeedsDevice(obligation.Goal),
			Problem:    cmp.Or(failure, drain.Problem),
		})
	}
	return statuses
}

// confirmDrains makes the result of a change say that the device may go offline only if
// every drain starts without it. It repeats a failed request once.
func (c *Client) confirmDrains(ctx context.Context, result move.ChangeResult) move.ChangeResult {
	if result.State != records.ChangeStateQueued {
		return result
	}
	for isRepeat := false; ; isRepeat = true {
		a, err := c.Records.ReadAccount()
		if err == nil {
			if result.Problem = describeWorkOnDevice(a, result.State); result.Problem == "" {
				return result
			}
		}
		if err == nil && !isRepeat {
			if a.DescribeMissingLocator() != "" {
				_, _ = c.Records.ReconcileLocator(ctx, true) // The next iteration reports a failure.
			}
			if _, err = c.Drains.ReconcileDrains(ctx, true); err == nil {
				continue
			}
		}
		if result.State = records.ChangeStateSaved; err != nil {
			result.Problem = err.Error()
		}
		return result
	}
}
