package drain

import (
	"errors"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// undoRetirement reactivates the retired address owner, which the owner's list of version has as a current one.
// It does so only on a restored store, which may have lost the request that stopped the drain, and only
// if version is greater than that of the request that started it.
func (s *Service) undoRetirement(tx *store.Tx, owner address.Address, version uint32) error {
	holder, _, accountErr := s.options.Accounts.Get(tx, owner)
	epoch, err := mailbox.LoadEpochID(tx)
	if err := errors.Join(accountErr, err); err != nil || holder.State != account.Retired || epoch == mailbox.FirstEpochID {
		return err
	}
	return s.modifyState(tx, owner, func(current *state) error {
		if current.version == 0 || version <= current.version {
			return nil
		}
		current.forwardedUID, current.isRetiredUnconfirmed = 0, false
		return s.options.Accounts.Reactivate(tx, owner)
	})
}
