package drain

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// Override is Start for an operator. It applies whatever the stored version is and leaves that
// version as it is, so the owner's devices can replace the order. A retired address gets a new
// drain. An empty forwardTo ends the forwarding, but not the removal of the address by its owner.
func (s *Service) Override(ctx context.Context, owner address.Address, forwardTo []address.Address) (status api.DrainStatus, err error) {
	if err := (api.DrainRequest{ForwardTo: forwardTo}).Validate(); err != nil {
		return status, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	err = s.options.Store.Update(ctx, func(tx *store.Tx) error {
		if len(forwardTo) > 0 {
			if err := s.prepareOverride(tx, owner, forwardTo); err != nil {
				return err
			}
		}
		if err := s.checkNotRetired(tx, owner); err != nil {
			return err
		}
		return s.modifyState(tx, owner, func(current *state) error {
			if err := errors.Join(s.cancelRemovedTargets(tx, current, forwardTo), s.applyOverride(tx, current, forwardTo, time.Time{})); err != nil {
				return err
			}
			status, err = s.describeState(tx, current)
			return err
		})
	})
	return status, err
}

// cancelRemovedTargets keeps the queued mail of current from the targets that forwardTo lacks. A
// target that stays on the same relay gets its mail again; see recordOutcomes.
func (s *Service) cancelRemovedTargets(tx *store.Tx, current *state, forwardTo []address.Address) (err error) {
	for _, entry := range current.targets {
		if entry.pendingCount > 0 && !slices.Contains(forwardTo, entry.address) {
			err = errors.Join(err, s.options.Queue.CancelForwards(tx, current.owner, entry.address.Domain()))
		}
	}
	return err
}

func (s *Service) prepareOverride(tx *store.Tx, owner address.Address, forwardTo []address.Address) error {
	for _, recipient := range forwardTo {
		if holder, found, err := s.options.Accounts.Get(tx, recipient); err != nil {
			return err
		} else if recipient.Domain() == s.options.Accounts.Domain() && (!found || !holder.IsReceiving()) {
			return api.Errorf(api.CodeInvalidRequest, "%s does not receive mail on this relay", recipient)
		}
	}
	if holder, _, err := s.options.Accounts.Get(tx, owner); err != nil || holder.State != account.Retired {
		return err
	}
	return errors.Join(s.options.Accounts.Reactivate(tx, owner), s.modifyState(tx, owner, func(current *state) error {
		current.isOverride, current.ownerPhase = true, phaseRetired
		return nil
	}))
}

// getOwnerPhase returns the phase that an address which is not retired would have without its override.
func (s *state) getOwnerPhase() phase {
	switch {
	case s.isOverride:
		return s.ownerPhase
	case s.isActive():
		return phaseDraining
	}
	return phaseActive
}

// applyOverride replaces the targets. changedAt is zero unless forwardTo is the owner's relay list of that time.
func (s *Service) applyOverride(tx *store.Tx, current *state, forwardTo []address.Address, changedAt time.Time) error {
	if len(forwardTo) == 0 {
		return s.removeTargets(tx, current)
	}
	if current.isOverride, current.ownerPhase = true, current.getOwnerPhase(); !changedAt.IsZero() {
		current.ownerPhase = phaseDraining
	}
	s.scheduleBacklog(tx, current)
	previous := current.targets
	return errors.Join(s.setForwarding(tx, current, forwardTo), s.skipDeliveredMail(tx, current, previous, changedAt),
		s.prepareFetchCheck(tx, current), s.putCopy(tx, current, phaseDraining))
}

// removeTargets returns the address to its owner's phase. An active address that nobody fetches would accept mail for ever.
func (s *Service) removeTargets(tx *store.Tx, current *state) error {
	if !current.isActive() {
		return nil
	}
	lastUse, err := s.findLastUse(tx, current)
	switch ownerPhase := current.getOwnerPhase(); {
	case err != nil:
		return err
	case ownerPhase == phaseDraining:
		current.targets = nil
		return s.putCopy(tx, current, phaseDraining)
	case ownerPhase == phaseRetired && !lastUse.After(current.startedAt):
		return s.retireAddress(tx, current)
	}
	return s.keepAddress(tx, current)
}

// keepAddress ends the drain of current, and leaves its address active.
func (s *Service) keepAddress(tx *store.Tx, current *state) error {
	return errors.Join(s.stopForwarding(tx, current), s.putCopy(tx, current, phaseActive))
}

// findLastUse returns when the app of an address with an override has last been connected, or zero for any
// other address. Linked devices go on fetching an address that they have removed, which is no use.
func (s *Service) findLastUse(reader store.Reader, current *state) (time.Time, error) {
	if !current.isOverride {
		return time.Time{}, nil
	}
	holder, _, accountErr := s.options.Accounts.Get(reader, current.owner)
	devices, devicesErr := s.options.Mailboxes.ListDevices(reader, current.owner)
	if err := errors.Join(accountErr, devicesErr); err != nil || len(devices) > 0 && current.ownerPhase != phaseActive {
		return time.Time{}, err
	} else if s.options.Mailboxes.IsConnected(current.owner) {
		return s.options.Clock.Now(), nil
	}
	return s.options.Accounts.GetAbsenceStart(holder), nil
}

// computeEndOfUse returns the earliest end of an override. Its app never says that it has removed
// the address, or has added it again, so the drain lasts its whole duration after the last use, and
// until its last fetch check. Neither keeps the relay from closing.
func (s *Service) computeEndOfUse(reader store.Reader, current *state) (time.Time, error) {
	lastUse, err := s.findLastUse(reader, current)
	end := current.getFetchDeadline()
	if !lastUse.IsZero() {
		end = getLatest(end, lastUse.Add(s.options.Duration))
	}
	if err != nil || end.IsZero() {
		return time.Time{}, err
	}
	var closesAt time.Time
	if s.options.GetClosingExpiry != nil {
		closesAt, err = s.options.GetClosingExpiry(reader)
	}
	if closesAt.IsZero() || end.Before(closesAt) {
		return end, err
	}
	return closesAt, err
}

// extendWhileInUse postpones an end that is due until computeEndOfUse.
func (s *Service) extendWhileInUse(tx *store.Tx, current *state) error {
	now := s.options.Clock.Now()
	if now.Before(current.endsAt) {
		return nil
	}
	end, err := s.computeEndOfUse(tx, current)
	if err == nil && end.After(now) {
		current.endsAt = end
		s.timers.Add(tx, end, []byte(current.owner))
	}
	return err
}

// FollowRelayList applies a newer relay list that the owner's key has signed at changedAt. A list
// without owner starts or redirects the drain. One with owner ends the drain of an earlier list, and an
// override to an address that it lacks. An account whose devices speak the API is left alone, since
// they may have chosen not to forward.
func (s *Service) FollowRelayList(tx *store.Tx, owner address.Address, addresses []address.Address, changedAt time.Time) error {
	holder, _, accountErr := s.options.Accounts.Get(tx, owner)
	devices, devicesErr := s.options.Mailboxes.ListDevices(tx, owner)
	if err := errors.Join(accountErr, devicesErr); err != nil || !holder.IsReceiving() || holder.Restriction != account.Unrestricted || len(devices) > 0 {
		return err
	}
	return s.modifyState(tx, owner, func(current *state) (err error) {
		hasListedTarget := slices.ContainsFunc(current.listTargets(), func(target address.Address) bool { return slices.Contains(addresses, target) })
		switch {
		case current.isActive() && !current.isOverride:
			return nil
		case !slices.Contains(addresses, owner):
			return s.applyOverride(tx, current, addresses, changedAt)
		case !current.isActive():
			return nil
		case current.ownerPhase == phaseDraining:
			current.deliveredUID, current.deliveredTo, err = s.computeDeliveredUID(tx, current)
		case hasListedTarget: // The app has added it with a move link, and may remove owner next.
			current.ownerPhase = phaseActive
			return nil
		}
		return errors.Join(err, s.keepAddress(tx, current))
	})
}

// Restrict replaces the restriction of owner's account. account.Banned also ends its forwarding and its queued mail.
// account.Unrestricted applies the orders that were mailed meanwhile.
func (s *Service) Restrict(tx *store.Tx, owner address.Address, restriction account.Restriction) error {
	isBanned := restriction == account.Banned
	if s.options.Queue.SetBanned(tx, owner, isBanned); isBanned {
		if err := s.modifyState(tx, owner, func(current *state) error { return s.removeTargets(tx, current) }); err != nil {
			return err
		}
	}
	if err := errors.Join(s.putRestrictionCopy(tx, owner, restriction), s.options.Accounts.Restrict(tx, owner, restriction)); err != nil || restriction != account.Unrestricted {
		return err
	}
	return s.applyStoredOrders(tx, owner)
}

// NeedsSignedUpdates implements mailbox.Forwarder. An address with an override
// belongs to Delta Chat, which ignores an update whose From has changed, and only a
// message that its origin has signed keeps its From through a stock relay.
func (s *Service) NeedsSignedUpdates(tx *store.Tx, owner address.Address) (bool, error) {
	current, err := s.loadState(tx, owner)
	return err == nil && current.isOverride, err
}

// HasOverrides implements mailbox.Forwarder.
func (s *Service) HasOverrides(tx *store.Tx) (bool, error) {
	count, err := store.GetUint(tx, store.NewKey(tableOverrideCount))
	return count > 0, err
}
