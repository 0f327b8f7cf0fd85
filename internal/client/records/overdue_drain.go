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
	"example.org/vostok/internal/format/drainorder"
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
	for owner, change := range a.State.IndexRemovals() {
		drain := a.Progress.Drains[owner]
		removal := shareDrainStart(a, owner, change)
		if drain.HasOutdatedEnd(now) {
			drain.ForgetEnd()
		}
		isUnforwarded := a.State.IsUnforwarded(owner)
		if removal.IsOrdered = removal.IsOrdered || isUnforwarded; removal.IsOrdered && drain.IsUnstarted {
			drain.IsUnstarted, drain.LapsedVersion = false, removal.ConfirmedVersion
		}
		if drain.IsWronglyUnstarted(removal, now) {
			drain = ledger.Drain{}
		}
		// The mailbox of a removal without forwarding has all its mail, so its fetch does not wait for this proof.
		if isOverdue := drain.IsOverdue(removal, now) && (!isUnforwarded || !change.Unforwarded) || drain.IsRetirementAssumed(); isOverdue || drain.HasTimedOut() {
			isVostokRelay, err := IsVostokRelay(tx, a, owner)
			login, _ := a.State.FindCredentials(owner)
			switch {
			case err != nil:
				return false, err
			case isVostokRelay && removal.ConfirmedVersion == 0 && !drainorder.IsGeneratedPassword(login.Password):
				// The relay has no order key for a proof, so waiting for one would leave the address without a drain.
				if drain.IsRetirementAssumed() {
					drain = ledger.Drain{}
				}
			case isOverdue:
				drain.ApplyOverdue(removal, isVostokRelay || drain.IsRetirementAssumed())
			case !isVostokRelay:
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

// IsVostokRelay reports whether the relay of owner has ever shown that it has the API.
func IsVostokRelay(tx *store.Tx, a *announce.Account, owner profile.Address) (bool, error) {
	relay, err := tx.GetRelayState(owner)
	return a.Progress.Drains[owner].HasAnswered() || relay.Incarnation != "" || WasFlagged(a, owner), err
}

// shareDrainStart adds what this device knows about the start of the drain of owner to the account
// state, and returns what all devices know. change has removed owner.
func shareDrainStart(a *announce.Account, owner profile.Address, change account.Change) ledger.Removal {
	// An entry of Progress.Drains below the time of change is from an earlier removal of owner.
	if drain := a.Progress.Drains[owner]; int64(drain.OrderedVersion) >= change.Time.Time().Unix() && !drain.Ended && drain.LapsedVersion == 0 {
		var start account.DrainStart
		if drain.HasAnswered() && !drain.IsMailed && !drain.EndsAt.IsZero() {
			start = account.DrainStart{Version: drain.OrderedVersion, EndsAt: account.NewTimestamp(drain.EndsAt)}
		}
		a.State.PutDrainStart(owner, change.ID, start)
	}
	start, isOrdered := a.State.FindDrainStart(owner, change.ID)
	removal := ledger.Removal{At: change.Time.Time(), IsOrdered: isOrdered, ConfirmedVersion: start.Version}
	if start.EndsAt != 0 {
		removal.EndsAt = start.EndsAt.Time()
	}
	return removal
}
