package records

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// ExpireDrains precedes the first login after the device may have been away. It reports whether it has changed a drain.
func (c *Service) ExpireDrains(ctx context.Context) (hasChanged bool, _ error) {
	c.LogFailure(ctx, "read account record", c.readAfterAbsence(ctx))
	return c.ExpireKnownDrains(ctx)
}

// ExpireKnownDrains is ExpireDrains without the network.
func (c *Service) ExpireKnownDrains(ctx context.Context) (hasChanged bool, _ error) {
	hasChanged, err := profile.Read(c.Profile, func(tx *store.Tx) (bool, error) {
		stored, err := LoadAccount(tx)
		if err != nil {
			return false, err
		}
		return expireDrains(tx, &stored.Account, c.GetCorrectedTime(&stored.Account))
	})
	if err != nil || !hasChanged {
		return false, err
	}
	return true, c.UpdateAccount(ctx, func(*store.Tx, *announce.Account, time.Time) error { return nil })
}

// expireDrains changes only a. SaveAccount calls it, so that a merge publishes no mailbox whose drain is overdue.
func expireDrains(tx *store.Tx, a *announce.Account, now time.Time) (hasChanged bool, _ error) {
	for _, owner := range a.State.ListRemovedAddresses() {
		drain := a.Progress.Drains[owner]
		if drain.HasOutdatedEnd(now) {
			drain.ForgetEnd()
		}
		removal := findRemoval(a, owner)
		// A relay that gets no targets needs no proof.
		if isOverdue := drain.IsOverdue(removal, now) && !a.State.IsUnforwarded(owner); isOverdue || drain.HasTimedOut() {
			relay, err := tx.GetRelayState(owner)
			if err != nil {
				return false, err
			}
			isVostokRelay := drain.HasAnswered() || relay.Incarnation != "" || WasFlagged(a, owner)
			if isOverdue {
				drain.ApplyOverdue(removal, isVostokRelay)
			} else if !isVostokRelay {
				drain.AbandonProof()
			}
		}
		if drain != a.Progress.Drains[owner] {
			if a.Progress.Drains == nil {
				a.Progress.Drains = make(map[profile.Address]ledger.Drain)
			}
			a.Progress.Drains[owner], hasChanged = drain, true
		}
	}
	return hasChanged, nil
}

// WasFlagged reports whether any version of the list has flagged owner.
func WasFlagged(a *announce.Account, owner profile.Address) bool {
	return slices.ContainsFunc(a.State.Changes, func(change account.Change) bool { return change.Flags[owner] })
}

// findRemoval returns the last change that has removed owner. An address that a merge has pushed
// out of a full list gets the last change of the list.
func findRemoval(a *announce.Account, owner profile.Address) ledger.Removal {
	removal := a.State.GetLastListChange()
	for _, change := range a.State.Changes {
		if slices.Contains(change.Removed, owner) {
			removal = change
		}
	}
	return ledger.Removal{At: removal.Time.Time(), IsOwn: removal.ID == a.Progress.OwnChange}
}
