package move

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// This file keeps a working address in the relay list when a change or a merge removes others.

// ErrNoReachableAddress refuses a change that would remove the last working address.
var ErrNoReachableAddress = errors.New("no remaining address is reachable")

// probeAddress returns nil if the relay of login answers and still accepts mail for it.
func (c *Service) probeAddress(ctx context.Context, login api.Credentials) error {
	return c.repeatWhileOverloaded(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
		defer cancel()
		drain, err := c.API.GetDrain(ctx, login)
		switch {
		case api.HasCode(err, api.CodeNotFound):
			return nil
		case errors.Is(err, api.ErrUnsupported):
			_, _, err = c.EnsureAccount(ctx, login, "")
		case err == nil && drain.EndsIn == 0:
			return api.Errorf(api.CodeRetired, "the address is retired")
		}
		return err
	})
}

// requireWorkingAddress returns nil as soon as probeAddress succeeds for one of addresses.
func (c *Service) requireWorkingAddress(ctx context.Context, state *account.State, addresses ...address.Address) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	results := make(chan error, len(addresses))
	for _, mailbox := range addresses {
		login, _ := state.FindCredentials(mailbox)
		probes.Go(func() { results <- c.probeAddress(ctx, login) })
	}
	for range addresses {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// checkKeptAddresses refuses a removal that leaves no working address. isVerified is false if
// the device reaches none of its relays, so that RepairList has to decide later.
func (c *Service) checkKeptAddresses(ctx context.Context, state *account.State, removed []address.Address) (isVerified bool, err error) {
	kept := slices.DeleteFunc(state.ListAddresses(), func(mailbox address.Address) bool { return slices.Contains(removed, mailbox) })
	if err = c.requireWorkingAddress(ctx, state, kept...); err == nil || c.requireWorkingAddress(ctx, state, removed...) != nil {
		return err == nil, ctx.Err()
	}
	return false, fmt.Errorf("%w (%s); try again later, or move to another relay: %w", ErrNoReachableAddress, address.Join(kept, ", "), err)
}

// RepairList checks a list that no device has seen working: the result of a removal without a
// network, or of a merge of conflicting removals, which cannot know whose drain has run. If all
// its addresses fail while a removed one works, it saves a change that takes that one back. Call
// it before announcing a list or starting its drains. A relay's failure is no error.
func (c *Service) RepairList(ctx context.Context) error {
	a, err := c.Records.ReadAccount()
	if err != nil {
		return err
	}
	revived, alternatives := listAlternatives(a)
	if len(alternatives) == 0 || a.State.GetRelease().IsVerified || len(a.State.Changes) >= account.MaxChanges {
		return nil
	}
	probeErr := c.requireWorkingAddress(ctx, a.State, a.State.ListAddresses()...)
	if probeErr == nil {
		return c.Records.UpdateAccount(ctx, func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
			stored.State.PutRelease(account.Release{Version: a.State.RequiredVersion(), IsVerified: true})
			if stored.Progress.UnverifiedChange == a.Progress.UnverifiedChange {
				stored.Progress.UnverifiedChange = ""
			}
			return nil
		})
	}
	for _, alternative := range alternatives {
		isAllowed := !a.State.IsHiddenFrom(alternative) || api.HasCode(probeErr, api.CodeRetired)
		if isAllowed && c.requireWorkingAddress(ctx, a.State, alternative) == nil {
			return c.restoreAddress(ctx, a, alternative, revived)
		}
	}
	if a.Progress.UnverifiedChange != "" {
		return nil
	}
	return c.Records.UpdateAccount(ctx, func(_ *store.Tx, stored *announce.Account, _ time.Time) error {
		stored.Progress.UnverifiedChange = cmp.Or(stored.Progress.UnverifiedChange, a.Progress.OwnChange)
		return nil
	})
}

// listAlternatives returns the removed addresses that may replace the list, if this device has to
// check it. Only the device of a conflicting or unverified change does, and it begins only before the list
// is announced. Any other would take a short outage of a list that has long worked for its failure.
func listAlternatives(a *announce.Account) (revived address.Address, alternatives []address.Address) {
	changes := a.State.Changes
	ownIndex := slices.IndexFunc(changes, func(change account.Change) bool { return change.ID == a.Progress.OwnChange })
	isAnnounced := a.GetStage() != announce.StageSaved || a.State.GetRelease().Summary != nil
	if ownIndex < 1 || isAnnounced && a.Progress.UnverifiedChange == "" {
		return "", nil
	}
	if revived, alternatives = a.State.FindRevivedAddress(); revived != "" {
		return revived, alternatives
	}
	// Each removal since the last addition may have relied on an address that another has removed.
	var removed []address.Address
	isInDoubt := false
	for index := len(changes) - 1; len(changes[index].Added) == 0 && index > 0; index-- {
		change := changes[index]
		removed, isInDoubt = append(removed, change.Removed...), isInDoubt || change.ID == a.Progress.UnverifiedChange || change.Sequence != index
	}
	if !isInDoubt {
		return "", nil
	}
	return "", removed
}

// restoreAddress saves a change that adds the removed address restored and removes revived, if
// that is not empty. It does nothing if the list has changed since a was read.
func (c *Service) restoreAddress(ctx context.Context, a *announce.Account, restored, revived address.Address) (err error) {
	login, _ := a.State.FindCredentials(restored)
	change := account.Change{Added: []api.Credentials{login}}
	if revived != "" {
		change.Removed = []address.Address{revived}
	}
	if change.ID, err = account.NewID(rand.Reader); err != nil {
		return err
	}
	offset := c.Records.SelectClockOffset(ctx, a, map[string]time.Duration{})
	return c.Records.UpdateAccount(ctx, func(tx *store.Tx, stored *announce.Account, _ time.Time) error {
		if stored.State.Version() != a.State.Version() {
			return nil
		}
		stored.Progress.SetClockOffset(offset)
		stored.Progress.OwnChange, stored.Progress.UnverifiedChange = change.ID, ""
		change.Time = account.NewTimestamp(c.Records.GetCorrectedTime(stored))
		if err := stored.State.AddChange(change); err != nil {
			return err
		}
		tx.OnCommit(func() {
			c.Logger.Warn("a removed address is current again, because no other is reachable", "relay", restored.Domain())
		})
		c.EmitOnCommit(tx, types.ChangeSaved{Addresses: stored.State.ListAddresses(), Version: stored.State.Version()})
		return nil
	})
}
