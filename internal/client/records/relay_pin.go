package records

import (
	"cmp"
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
	if !slices.Contains(stored.State.ListAddresses(), owner) || pin.Pin == "" {
		return nil
	}
	if stored.State.PinRelay(owner.Domain(), pin) {
		return c.SaveAccount(tx, stored)
	}
	observed, err := profile.LoadJSONState[observedPin](tx, formatPinStateName(owner))
	if err != nil || pin.Pin == cmp.Or(observed.Pin, stored.State.RelayPins[owner.Domain()].Pin) {
		return err
	}
	return profile.SaveJSONState(tx, formatPinStateName(owner), observedPin{pin.Pin, account.NewTimestamp(c.GetCorrectedTime(&stored.Account))})
}

// observedPin is the identity that the relay of an address has shown this device since FirstSeenAt, instead of
// the pinned one. It is not shared, because a device that has missed a move may have seen a later owner of the domain.
type observedPin struct {
	Pin         string            `json:"pin"`
	FirstSeenAt account.Timestamp `json:"first_seen_at"`
}

func formatPinStateName(owner profile.Address) string { return "observed_pin " + owner.String() }

// SelectRelayPin returns the identity that the relay of owner has to prove, or "". An observed
// identity replaces the pinned one only if it precedes the removal of owner.
func SelectRelayPin(tx *store.Tx, state *account.State, owner profile.Address) (string, error) {
	pinned := state.RelayPins[owner.Domain()]
	observed, err := profile.LoadJSONState[observedPin](tx, formatPinStateName(owner))
	if observed.FirstSeenAt > pinned.SignUpTime && observed.FirstSeenAt <= state.IndexRemovals()[owner].Time {
		return observed.Pin, err
	}
	return pinned.Pin, err
}
