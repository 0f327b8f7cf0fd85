package drain

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// FollowMoveLink is Override for the owner of an address, who has created newAddress with a move link.
// It keeps the targets of a relay list. A minimal relay has no mail to forward, and only records the move.
func (s *Service) FollowMoveLink(tx *store.Tx, owner, newAddress address.Address) error {
	forwardTo := []address.Address{newAddress}
	isMinimal, err := account.IsMinimal(tx)
	if err == nil && !isMinimal {
		err = s.prepareOverride(tx, owner, forwardTo)
	}
	if err != nil {
		return err
	}
	return s.modifyState(tx, owner, func(current *state) error {
		if isMinimal {
			return nil // The row of a retired address marks a move.
		}
		// A relay that has lost the redemption gets it again, possibly after a later relay list.
		if current.isOverride && current.ownerPhase == phaseDraining {
			listed := current.listTargets()
			forwardTo = append(listed[:min(len(listed), api.MaxAddresses-1)], newAddress)
		}
		return s.applyOverride(tx, current, forwardTo, time.Time{})
	})
}

// ListTargets returns the addresses to which the mail of owner is forwarded.
func (s *Service) ListTargets(reader store.Reader, owner address.Address) (targets []address.Address, _ error) {
	current, err := s.loadState(reader, owner)
	if err != nil {
		return nil, err
	}
	for _, entry := range current.targets {
		targets = append(targets, entry.address)
	}
	return targets, nil
}

// HasMoved reports whether the user of holder has left its address.
func (s *Service) HasMoved(reader store.Reader, holder account.Account) (bool, error) {
	current, err := s.loadState(reader, holder.Address)
	return err == nil && current.hasMoved(holder), err
}
