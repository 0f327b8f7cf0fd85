package drains

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/crashpoint"
)

const (
	lockName = "drain"
	// maxBusyCount is how often a request is repeated for a busy relay before it goes by mail.
	maxBusyCount = 3
)

// ErrNotDraining means that an address is not one that the device is draining.
var ErrNotDraining = errors.New("not a draining address")

// Obligation is the drain of one address, as it should be and as it is known to be.
type Obligation struct {
	Login api.Credentials
	Goal  ledger.DrainGoal
	Drain ledger.Drain
	// RequestTimeout is in real time. After it, the request goes by mail.
	RequestTimeout time.Duration
}

// ListObligations returns an entry for each draining address. Each forwards straight to the
// current list, so that mail does not depend on the relays in between.
//
// A merge or a repair of the list can bring back an address that a device has started to
// drain, so the current addresses then have entries too.
func ListObligations(a *announce.Account) (obligations []Obligation) {
	for _, mailbox := range a.ListMailboxes() {
		if !mailbox.Draining && !a.State.MayHaveDrained(mailbox.Address) {
			continue
		}
		goal := ledger.DrainGoal{Request: api.DrainRequest{Version: a.State.RequiredVersion()}, Stop: !mailbox.Draining}
		if mailbox.Draining && !a.State.IsUnforwarded(mailbox.Address) {
			goal.Request.ForwardTo = a.State.ListAddresses()
		}
		obligations = append(obligations, Obligation{mailbox.Credentials, goal, a.Progress.Drains[mailbox.Address], profile.AccountRequestTimeout})
	}
	return append(obligations, listForgottenObligations(a)...)
}

// listForgottenObligations returns the drains that the device no longer fetches, and that would
// go on forwarding to a former list. Each lasts until its relay answers, or an order is mailed.
// No fetch adds such a relay to the skip list, so the request itself has the timeout of a straggler.
func listForgottenObligations(a *announce.Account) (obligations []Obligation) {
	for _, owner := range a.State.ListRemovedAddresses() {
		drain, version := a.Progress.Drains[owner], a.State.RequiredVersion()
		isOutdated := drain.OrderedVersion < version && (drain.Version < version || drain.Failure.Reason != "")
		if !drain.Ended || !isOutdated || !drain.EndsAt.After(a.State.GetLatestListTime()) || a.State.IsUnforwarded(owner) {
			continue
		}
		login, _ := a.State.FindCredentials(owner)
		drain.Ended = false
		obligations = append(obligations, Obligation{login, ledger.DrainGoal{Request: api.DrainRequest{Version: version, ForwardTo: a.State.ListAddresses()}}, drain, profile.StragglerTimeout})
	}
	return obligations
}

// DescribeUnstarted names a drain that needs a device online, or returns "".
func DescribeUnstarted(a *announce.Account) string {
	for _, obligation := range ListObligations(a) {
		if drain := obligation.Drain; drain.NeedsDevice(obligation.Goal) {
			return fmt.Sprintf("%s has not been told to forward your mail: %s", obligation.Login.Address.Domain(), cmp.Or(drain.Failure.Reason, "the request is due"))
		}
	}
	return ""
}

// listDue returns the obligations whose request is due, and when the next of the others
// is, on the device's clock.
func (c *Service) listDue(force bool) (a *announce.Account, due []Obligation, next time.Time, err error) {
	if a, err = c.Records.ReadAccount(); err != nil {
		return nil, nil, next, err
	}
	now := c.Records.GetCorrectedTime(a)
	for _, obligation := range ListObligations(a) {
		if at := obligation.Drain.ComputeDueTime(obligation.Goal, force, now); at.IsZero() || at.After(now) {
			next = clock.Earliest(next, at)
		} else {
			due = append(due, obligation)
		}
	}
	return a, due, records.ConvertToDeviceTime(a, next), nil
}

// ReconcileDrains sends the drain requests that are due, and returns when the
// next is due, or zero. With force, failed requests are due at once.
func (c *Service) ReconcileDrains(ctx context.Context, force bool) (next time.Time, err error) {
	if _, due, next, err := c.listDue(force); err != nil || len(due) == 0 {
		return next, err
	}
	unlock, err := c.Store.Lock(ctx, lockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	if err := c.Moves.RepairList(ctx); err != nil {
		return time.Time{}, err
	}
	a, due, _, err := c.listDue(force)
	requestErrors := make([]error, len(due))
	var requests sync.WaitGroup
	for index, obligation := range due {
		requests.Go(func() { requestErrors[index] = c.requestDrain(ctx, a, obligation) })
	}
	requests.Wait()
	if err := errors.Join(append(requestErrors, err)...); err != nil {
		return time.Time{}, fmt.Errorf("record drain: %w", err)
	}
	if _, due, next, err = c.listDue(false); len(due) > 0 {
		next = c.Clock.Now()
	}
	return next, err
}

func (c *Service) requestDrain(ctx context.Context, a *announce.Account, obligation Obligation) error {
	var reply ledger.DrainReply
	if obligation.Drain.MayEndByFailure() {
		offsets := make(map[string]time.Duration)
		c.Records.SelectClockOffset(ctx, a, offsets)
		reply.IsDeviceOnline = len(offsets) > 0
	}
	crashpoint.Reach("client.drain.before-request")
	// A relay that is merely busy says when to return. An order would add to its load.
	for busyCount := 0; ; busyCount++ {
		reply.Status, reply.Err = c.sendRequest(ctx, obligation)
		refusal, isRefusal := errors.AsType[*api.Error](reply.Err)
		if !isRefusal || refusal.RetryAfter == 0 || busyCount == maxBusyCount || clock.System().Sleep(ctx, min(time.Duration(refusal.RetryAfter), profile.AccountRequestTimeout)) != nil {
			break
		}
	}
	crashpoint.Reach("client.drain.after-request")
	if obligation.Drain.NeedsOrder(obligation.Goal, reply.Err) {
		err := c.mailDrainOrder(ctx, a, obligation)
		c.LogFailure(ctx, "mail drain order", err)
		reply.IsOrdered = err == nil
	}
	return c.Records.UpdateAccount(ctx, func(_ *store.Tx, a *announce.Account, now time.Time) error {
		editDrain(a, obligation.Login.Address, func(drain *ledger.Drain) { drain.ApplyReply(obligation.Goal, reply, now) })
		return nil
	})
}

func (c *Service) sendRequest(ctx context.Context, obligation Obligation) (api.DrainStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, obligation.RequestTimeout)
	defer cancel()
	if obligation.Goal.Stop {
		return api.DrainStatus{}, c.API.DeleteDrain(ctx, obligation.Login, obligation.Goal.Request.Version)
	}
	return c.API.PutDrain(ctx, obligation.Login, obligation.Goal.Request)
}

func editDrain(a *announce.Account, owner profile.Address, edit func(*ledger.Drain)) {
	if a.Progress.Drains == nil {
		a.Progress.Drains = make(map[profile.Address]ledger.Drain)
	}
	drain := a.Progress.Drains[owner]
	edit(&drain)
	a.Progress.Drains[owner] = drain
}

func findDraining(a *announce.Account, owner profile.Address) (Obligation, bool) {
	obligations := ListObligations(a)
	index := slices.IndexFunc(obligations, func(obligation Obligation) bool { return obligation.Login.Address == owner && !obligation.Goal.Stop })
	if index < 0 {
		return Obligation{}, false
	}
	return obligations[index], true
}

// CheckDrain asks the relay of owner what it does, if that address is draining, and makes the
// request due if the answer differs from the goal. The relay's failure is a profile.RelayFailure.
func (c *Service) CheckDrain(ctx context.Context, owner profile.Address) error {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	if a.Progress.Drains[owner].HasTimedOut() {
		return c.restartDrain(ctx, a, owner)
	}
	asked, found := findDraining(a, owner)
	if !found || asked.Drain.IsUnsupported() {
		return nil
	}
	requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	status, requestErr := c.API.GetDrain(requestCtx, asked.Login)
	return c.Records.UpdateAccount(context.WithoutCancel(ctx), func(tx *store.Tx, a *announce.Account, now time.Time) (err error) {
		editDrain(a, owner, func(drain *ledger.Drain) {
			// A request that has ended meanwhile has the later answer.
			if !drain.At.Equal(asked.Drain.At) {
				return
			}
			if failure := drain.ApplyCheck(asked.Goal, status, requestErr, now); failure != nil {
				err = profile.RelayFailure{Err: failure}
			} else if *drain != asked.Drain {
				tx.NotifyWatcher()
			}
		})
		return err
	})
}

// restartDrain makes the request of a drain that has timed out due again, if the relay of owner
// is back and can forward.
func (c *Service) restartDrain(ctx context.Context, a *announce.Account, owner profile.Address) error {
	login, _ := a.State.FindCredentials(owner)
	requestCtx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	if _, err := c.API.GetDrain(requestCtx, login); err != nil && !api.HasCode(err, api.CodeNotFound) {
		return profile.RelayFailure{Err: err}
	}
	return c.Records.UpdateAccount(context.WithoutCancel(ctx), func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		delete(a.Progress.Drains, owner)
		tx.NotifyWatcher()
		return nil
	})
}

// ReopenOrders is for a current relay that may have lost the orders that it was to deliver,
// or the end of a drain.
func ReopenOrders(a *announce.Account) {
	for _, obligation := range ListObligations(a) {
		if obligation.Drain.Failure.Reason != "" || obligation.Goal.Stop {
			editDrain(a, obligation.Login.Address, func(drain *ledger.Drain) { drain.Version, drain.OrderedVersion = 0, 0 })
		}
	}
}

// ForgetAddress makes this device stop fetching a draining address. Its relay keeps
// forwarding until the drain ends.
func (c *Service) ForgetAddress(ctx context.Context, text string) error {
	owner, err := address.Parse(text)
	if err != nil {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		stored, loadErr := records.LoadAccount(tx)
		mailboxes, err := tx.ListMailboxes()
		if err := errors.Join(loadErr, err); err != nil {
			return err
		}
		if !slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Address == owner && mailbox.Draining }) {
			return fmt.Errorf("%s is %w", owner, ErrNotDraining)
		}
		editDrain(&stored.Account, owner, func(drain *ledger.Drain) { drain.StopFetching(c.Records.GetCorrectedTime(&stored.Account)) })
		return errors.Join(c.Records.SaveAccount(tx, stored), tx.DeleteClosingMailbox(owner))
	})
}
