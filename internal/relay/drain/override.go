package drain

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// Override is Start for an operator, or Stop if forwardTo is empty. It applies
// whatever the stored version is and leaves that version as it is, so the
// owner's devices can replace the order. A retired address gets a new drain.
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
			if err := s.applyOverride(tx, current, forwardTo); err != nil {
				return err
			}
			status, err = s.describeState(tx, current)
			return err
		})
	})
	return status, err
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
	return s.options.Accounts.Reactivate(tx, owner)
}

func (s *Service) applyOverride(tx *store.Tx, current *state, forwardTo []address.Address) error {
	if len(forwardTo) == 0 {
		if !current.isActive() {
			return nil
		}
		return errors.Join(s.stopForwarding(tx, current), s.putCopy(tx, current, phaseActive))
	}
	current.isOverride = true
	s.scheduleBacklog(tx, current)
	return errors.Join(s.setForwarding(tx, current, forwardTo), s.putCopy(tx, current, phaseDraining))
}

// FollowRelayList applies a newer relay list that the owner's key has signed. A list
// without owner starts or redirects the drain, and one with owner ends a drain that
// the owner's app has not asked for. An account whose devices speak the API is left
// alone, since they may have chosen not to forward.
func (s *Service) FollowRelayList(tx *store.Tx, owner address.Address, addresses []address.Address) error {
	holder, _, accountErr := s.options.Accounts.Get(tx, owner)
	devices, devicesErr := s.options.Mailboxes.ListDevices(tx, owner)
	if err := errors.Join(accountErr, devicesErr); err != nil || !holder.IsReceiving() || holder.Restriction != account.Unrestricted || len(devices) > 0 {
		return err
	}
	if slices.Contains(addresses, owner) {
		addresses = nil
	}
	return s.modifyState(tx, owner, func(current *state) error {
		if current.isActive() && !current.isOverride {
			return nil
		}
		return s.applyOverride(tx, current, addresses)
	})
}

// Restrict replaces the restriction of owner's account. account.Banned also ends its drain and its queued mail.
func (s *Service) Restrict(tx *store.Tx, owner address.Address, restriction account.Restriction) error {
	isBanned := restriction == account.Banned
	if s.options.Queue.SetBanned(tx, owner, isBanned); isBanned {
		if err := s.modifyState(tx, owner, func(current *state) error { return s.applyOverride(tx, current, nil) }); err != nil {
			return err
		}
	}
	return errors.Join(s.putRestrictionCopy(tx, owner, restriction), s.options.Accounts.Restrict(tx, owner, restriction))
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
