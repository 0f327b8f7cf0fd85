package ledger

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
)

// Relay is one of the user's addresses, as a way to send.
type Relay struct {
	Address address.Address
	// IsCurrent is false for a removed address, through which nothing new is sent.
	IsCurrent bool
	// IsVostok is true if the last login has shown a Vostok relay, of any release.
	IsVostok bool
	// FailingSince is zero if the last request succeeded. Problem is the failure.
	FailingSince time.Time
	Problem      string
}

// IsFailing reports whether the last request to the relay failed.
func (r Relay) IsFailing() bool { return !r.FailingSince.IsZero() }

// OwnRelays is the present state of the user's relays.
type OwnRelays struct {
	// Relays has the current addresses first, in order of preference.
	Relays []Relay
}

// HasRelay reports whether via is a current address, or one that the device still fetches.
func (f OwnRelays) HasRelay(via address.Address) bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.Address == via })
}

// IsWorking reports whether the relay of via answers. It is false for an address that the device no longer has.
func (f OwnRelays) IsWorking(via address.Address) bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.Address == via && !relay.IsFailing() })
}

// ListRoutes returns the current addresses in the order in which to try them: the
// preferred one, those that work, and those that fail.
func (f OwnRelays) ListRoutes(preferred address.Address) []address.Address {
	var first, working, failing []address.Address
	for _, relay := range f.Relays {
		switch {
		case !relay.IsCurrent:
		case relay.IsFailing():
			failing = append(failing, relay.Address)
		case relay.Address == preferred:
			first = append(first, relay.Address)
		default:
			working = append(working, relay.Address)
		}
	}
	return slices.Concat(first, working, failing)
}

// HasWorkingRoute reports whether the relay of a current address answers.
func (f OwnRelays) HasWorkingRoute() bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.IsCurrent && !relay.IsFailing() })
}

func (f OwnRelays) hasVostokRoute() bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.IsCurrent && relay.IsVostok })
}

func (f OwnRelays) isVostokRelay(via address.Address) bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.Address == via && relay.IsVostok })
}

// HasFailingRoute reports whether the relay of a current address does not answer.
func (f OwnRelays) HasFailingRoute() bool {
	return slices.ContainsFunc(f.Relays, func(relay Relay) bool { return relay.IsCurrent && relay.IsFailing() })
}
