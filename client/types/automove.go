package types

import "time"

// AutoMove describes the automatic replacement of one address.
type AutoMove struct {
	Address Address       `json:"address"`
	State   AutoMoveState `json:"state"`
	// Cause is empty in AutoMoveStateDone.
	Cause AutoMoveCause `json:"cause,omitempty"`
	// At is on the device's clock.
	At time.Time `json:"at"`
	// Targets are the relays that a planned move tries, in order. It has none if it only removes
	// Address, because the user already has an address on a suggested relay.
	Targets []string `json:"targets,omitempty"`
	// Replacement is the address that the move has added, if any.
	Replacement Address `json:"replacement,omitempty"`
	// Problem is the failure of this device's last attempt. It may quote a relay.
	Problem string `json:"problem,omitempty"`
}

// AutoMoveState says how far an automatic move has come.
type AutoMoveState string

// The values of AutoMoveState.
const (
	// AutoMoveStatePlanned means that the first device that is online from AutoMove.At on makes the move.
	AutoMoveStatePlanned AutoMoveState = "planned"
	// AutoMoveStateNoTarget means that the user's operators have named no relay that can be selected.
	AutoMoveStateNoTarget AutoMoveState = "no_target"
	// AutoMoveStateDone means that the address is replaced.
	AutoMoveStateDone AutoMoveState = "done"
)

// AutoMoveCause says why an address is replaced.
type AutoMoveCause string

// The values of AutoMoveCause.
const (
	// AutoMoveCauseShutdown means that the relay has announced a closing date.
	AutoMoveCauseShutdown AutoMoveCause = "shutdown"
	// AutoMoveCauseOutage means that neither the device nor a partner reaches the relay.
	AutoMoveCauseOutage AutoMoveCause = "outage"
)

// AutoMovePlanned is the event for an automatic move that is planned or lacks a target. It is
// repeated for each open Client, and when the time changes.
type AutoMovePlanned struct{ Move AutoMove }

// IsEvent marks the type as an Event.
func (AutoMovePlanned) IsEvent() {}

// AddressReplaced is the event for an automatic move, whichever device has made it.
type AddressReplaced struct {
	Address Address
	// Addresses is the relay list afterwards.
	Addresses []Address
}

// IsEvent marks the type as an Event.
func (AddressReplaced) IsEvent() {}

// AutoMoveOptions are the timers of automatic moves. Zero fields take their defaults.
// All devices of an account should use the same values.
type AutoMoveOptions struct {
	// IsDisabled keeps this Client from planning or making any, whatever the account's setting is.
	IsDisabled bool
	// Spread is the period after a shutdown notice in which the relay's users move. The default is 48 hours.
	Spread time.Duration
	// UrgentSpread replaces it if the relay closes in under 32 days, or is dead. The default is 1 hour.
	UrgentSpread time.Duration
	// MinOutage is the outage that a partner must report of a dead relay. The default is 3 days.
	MinOutage time.Duration
}
