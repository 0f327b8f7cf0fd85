package drains

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

const lockName = "drain"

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

// ListObligations returns the states that the device asserts. Each draining address forwards straight to the
// current list, so that mail does not depend on the relays in between.
//
// A merge or a repair of the list can bring back an address that a device has started to
// drain, so the current addresses then have entries too.
func ListObligations(a *announce.Account) (obligations []Obligation) {
	for _, mailbox := range a.ListMailboxes() {
		if obligation, found := buildObligation(a, mailbox); found {
			obligations = append(obligations, obligation)
		}
	}
	return append(obligations, listEndedObligations(a)...)
}

func buildObligation(a *announce.Account, mailbox announce.Mailbox) (_ Obligation, found bool) {
	obligation := Obligation{Login: mailbox.Credentials, Drain: a.Progress.Drains[mailbox.Address], RequestTimeout: profile.AccountRequestTimeout}
	if mailbox.Draining {
		obligation.Goal = buildDrainGoal(selectDrainAccount(a, mailbox.Address), mailbox.Address)
		return obligation, true
	}
	obligation.Goal = ledger.DrainGoal{State: ledger.AddressActive, Request: api.DrainRequest{Version: a.State.RequiredVersion()}}
	return obligation, a.State.MayHaveDrained(mailbox.Address)
}

// selectDrainAccount leaves out an unverified removal for an address that was draining before it. RepairList may
// take the removed address back, and a drain that had dropped that target would send it all mail again.
func selectDrainAccount(a *announce.Account, owner profile.Address) *announce.Account {
	changes := a.State.Changes
	index := slices.IndexFunc(changes, func(change account.Change) bool { return change.ID == a.Progress.UnverifiedChange })
	if index < 1 || a.State.GetRelease().IsVerified || slices.ContainsFunc(changes[index:], func(change account.Change) bool { return len(change.Added) > 0 || change.Hides() }) {
		return a
	}
	earlier := &account.State{Changes: changes[:index]}
	if slices.Contains(earlier.ListAddresses(), owner) || a.Progress.Drains[owner].Version > earlier.RequiredVersion() {
		return a
	}
	return &announce.Account{State: earlier, Progress: a.Progress}
}

func buildDrainGoal(a *announce.Account, owner profile.Address) ledger.DrainGoal {
	goal := ledger.DrainGoal{State: ledger.AddressDraining, Request: api.DrainRequest{Version: a.State.RequiredVersion()}}
	if lapsed := a.Progress.Drains[owner].LapsedVersion; !a.State.IsUnforwarded(owner) && (lapsed == 0 || lapsed >= goal.Request.Version) {
		goal.Request.ForwardTo, goal.Request.StripsIDs = a.State.ListAddresses(), a.State.PredatesSalt(owner)
	}
	return goal
}

// listEndedObligations returns the addresses that the device no longer fetches, and whose relay may not have
// retired them, or would go on forwarding to a former list. The latter lasts until the relay answers, or an order is mailed.
// No fetch adds such a relay to the skip list, so the request itself has the timeout of a straggler.
func listEndedObligations(a *announce.Account) (obligations []Obligation) {
	version, changedAt := a.State.RequiredVersion(), a.State.GetLatestListTime()
	for _, owner := range a.State.ListRemovedAddresses() {
		drain := a.Progress.Drains[owner]
		login, _ := a.State.FindCredentials(owner)
		isOutdated := drain.OrderedVersion < version && (drain.Version < version || drain.Failure.Reason != "")
		if drain.NeedsRetirement() {
			obligations = append(obligations, Obligation{login, drain.GetRetirementGoal(), drain, profile.StragglerTimeout})
		} else if drain.Ended && isOutdated && drain.EndsAt.After(changedAt) && !a.State.IsUnforwarded(owner) {
			drain.Ended = false
			obligations = append(obligations, Obligation{login, buildDrainGoal(a, owner), drain, profile.StragglerTimeout})
		}
	}
	return obligations
}

// DescribeUnstarted names a drain that needs a device online, or returns "".
func DescribeUnstarted(a *announce.Account) string {
	for _, obligation := range ListObligations(a) {
		if drain := obligation.Drain; drain.NeedsDevice(obligation.Goal) {
			owner := obligation.Login.Address
			problem := fmt.Sprintf("%s has not been told to forward your mail: %s", owner.Domain(), cmp.Or(drain.Failure.Reason, "the request is due"))
			if drain.Failure.Count > 0 && !drain.Ended || drain.IsUnstarted {
				problem += fmt.Sprintf("; if that relay is permanently down, 'vostok address forget %s' gives it up", owner)
			}
			return problem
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
func (c *Service) ReconcileDrains(ctx context.Context, force bool) (time.Time, error) {
	nextRequest, err := c.sendDueRequests(ctx, force)
	if err != nil {
		return time.Time{}, err
	}
	nextCheck, hasChecked, err := c.checkFormerRelays(ctx)
	if err == nil && hasChecked {
		nextRequest, err = c.sendDueRequests(ctx, false)
	}
	return clock.Earliest(nextRequest, nextCheck), err
}

// VerifyOverdueDrains precedes a fetch. It asks the relays whose drains should have ended while the device was away for their proof.
func (c *Service) VerifyOverdueDrains(ctx context.Context) error {
	if _, err := c.Records.ExpireDrains(ctx); err != nil {
		return err
	}
	a, due, _, err := c.listDue(false)
	due = slices.DeleteFunc(due, func(obligation Obligation) bool {
		return obligation.Goal.State != ledger.AddressRetired || obligation.Drain.Failure.Count > 0
	})
	return errors.Join(err, c.requestDrains(ctx, a, due))
}

func (c *Service) sendDueRequests(ctx context.Context, force bool) (next time.Time, err error) {
	if _, err := c.Records.ExpireDrains(ctx); err != nil {
		return next, err
	}
	if _, due, next, err := c.listDue(force); err != nil || len(due) == 0 {
		return next, err
	}
	unlock, err := c.Store.Lock(ctx, lockName)
	if err != nil {
		return time.Time{}, err
	}
	defer unlock()
	if mayPublish, err := c.Records.MayPublishChange(ctx); !mayPublish {
		return time.Time{}, err
	}
	if err := c.Moves.RepairList(ctx); err != nil {
		return time.Time{}, err
	}
	a, due, next, err := c.listDue(force)
	// A proof makes the drain's own request due.
	for round := 0; round < 2 && err == nil && len(due) > 0; round++ {
		if round > 0 {
			due = slices.DeleteFunc(due, func(obligation Obligation) bool { return obligation.Drain.Version != 0 })
		}
		if err := c.requestDrains(ctx, a, due); err != nil {
			return time.Time{}, fmt.Errorf("record drain: %w", err)
		}
		a, due, next, err = c.listDue(false)
	}
	if len(due) > 0 {
		next = c.Clock.Now()
	}
	return next, err
}

func editDrain(a *announce.Account, owner profile.Address, edit func(*ledger.Drain)) {
	if a.Progress.Drains == nil {
		a.Progress.Drains = make(map[profile.Address]ledger.Drain)
	}
	drain := a.Progress.Drains[owner]
	edit(&drain)
	a.Progress.Drains[owner] = drain
}

// findObligation returns that of an address which the device fetches.
func findObligation(a *announce.Account, owner profile.Address) (Obligation, bool) {
	login, _ := a.State.FindCredentials(owner)
	isDraining := !slices.Contains(a.State.ListAddresses(), owner)
	if login.Address == "" || isDraining && a.Progress.Drains[owner].Ended {
		return Obligation{}, false
	}
	return buildObligation(a, announce.Mailbox{Credentials: login, Draining: isDraining})
}

// RepeatDrain asserts the drain of owner again, if that address is draining, because its relay may have
// lost it while the device was away. The relay's failure is a profile.RelayFailure.
func (c *Service) RepeatDrain(ctx context.Context, owner profile.Address) error {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	asked, found := findObligation(a, owner)
	if !found || !a.Progress.Drains[owner].IsAsserted(asked.Goal) {
		return nil
	}
	if asked.Drain.Failure.Reason != "" {
		if mayPublish, err := c.Records.MayPublishChange(ctx); !mayPublish {
			return err
		}
	}
	status, requestErr := c.sendRequest(ctx, asked)
	if repeated := asked.Drain; repeated.ApplyRepeat(asked.Goal, status, requestErr, c.Records.GetCorrectedTime(a)) == nil && repeated == asked.Drain {
		return nil
	}
	return c.Records.UpdateAccount(context.WithoutCancel(ctx), func(tx *store.Tx, a *announce.Account, now time.Time) (err error) {
		editDrain(a, owner, func(drain *ledger.Drain) {
			// A request that has ended meanwhile has the later answer.
			if !drain.At.Equal(asked.Drain.At) || drain.Ended {
				return
			}
			if failure := drain.ApplyRepeat(asked.Goal, status, requestErr, now); failure != nil {
				err = profile.RelayFailure{Err: failure}
			} else if *drain != asked.Drain {
				tx.NotifyWatcher()
			}
		})
		return err
	})
}

// NoteRemoval is for a relay that drains owner or has retired it. If that is a current address,
// the relay has lost the end of a drain, which is therefore due again.
func (c *Service) NoteRemoval(ctx context.Context, owner profile.Address) error {
	state, err := profile.Read(c.Profile, records.LoadSharedState)
	if err != nil || !slices.Contains(state.ListAddresses(), owner) || !state.MayHaveDrained(owner) {
		return err
	}
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, a *announce.Account, _ time.Time) error {
		editDrain(a, owner, func(drain *ledger.Drain) { drain.IsDue = true })
		tx.NotifyWatcher()
		return nil
	})
}

// ReopenOrders is for a current relay that may have lost the orders that it was to deliver.
func ReopenOrders(a *announce.Account) {
	for _, obligation := range ListObligations(a) {
		if obligation.Drain.Failure.Reason != "" && obligation.Goal.State == ledger.AddressDraining {
			editDrain(a, obligation.Login.Address, func(drain *ledger.Drain) { drain.IsDue, drain.OrderedVersion = !drain.Ended, 0 })
		}
	}
}

// ForgetAddress makes this device stop fetching a removed address, and stop asserting its retirement.
// Its relay keeps forwarding until the drain ends.
func (c *Service) ForgetAddress(ctx context.Context, text string) error {
	owner, err := address.Parse(text)
	if err != nil {
		return profile.NewArgumentError("%w", err)
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		stored, loadErr := records.LoadAccount(tx)
		mailboxes, err := tx.ListMailboxes()
		if err := errors.Join(loadErr, err); err != nil {
			return err
		}
		isFetched := slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Address == owner && mailbox.Draining })
		if drain := stored.Progress.Drains[owner]; !isFetched && !drain.NeedsRetirement() && !drain.IsWatched() {
			return fmt.Errorf("%s is %w", owner, ErrNotDraining)
		}
		editDrain(&stored.Account, owner, func(drain *ledger.Drain) { drain.StopFetching(c.Records.GetCorrectedTime(&stored.Account)) })
		return errors.Join(c.Records.SaveAccount(tx, stored), tx.DeleteClosingMailbox(owner))
	})
}
