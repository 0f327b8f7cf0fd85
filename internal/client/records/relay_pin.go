package records

import (
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// PinRelay stores the identity in info, the answer of the relay of owner, if that address is current.
// isSignUp says that the answer has created owner.
func (c *Service) PinRelay(tx *store.Tx, owner profile.Address, info api.Info, isSignUp bool) error {
	stored, err := LoadAccount(tx)
	if err != nil {
		return err
	}
	pin := account.RelayPin{Pin: info.ComputeIdentityPin()}
	if isSignUp {
		pin.SignUpTime = account.NewTimestamp(c.GetCorrectedTime(&stored.Account))
	}
	if !slices.Contains(stored.State.ListAddresses(), owner) || !stored.State.PinRelay(owner.Domain(), pin) {
		return nil
	}
	return c.SaveAccount(tx, stored)
}
