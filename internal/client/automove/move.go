package automove

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/announce"
)

// State says how far an automatic move has come.
type State string

// The values of State.
const (
	// StatePlanned means that the first device that is online from Move.At on makes the move.
	StatePlanned State = "planned"
	// StateNoTarget means that the user's operators have named no relay that can be selected.
	StateNoTarget State = "no_target"
	// StateDone means that the address is replaced.
	StateDone State = "done"
)

// Move describes the automatic replacement of one address.
type Move struct {
	Address address.Address `json:"address"`
	State   State           `json:"state"`
	// Cause is empty in StateDone.
	Cause Cause `json:"cause,omitempty"`
	// At is on the device's clock.
	At time.Time `json:"at"`
	// Targets are the relays that a planned move tries, in order. It has none if it only removes
	// Address, because the user already has an address on a suggested relay.
	Targets []string `json:"targets,omitempty"`
	// Replacement is the address that the move has added, if any.
	Replacement address.Address `json:"replacement,omitempty"`
	// Problem is the failure of this device's last attempt. It may quote a relay.
	Problem string `json:"problem,omitempty"`
}

// Planned is the event for an automatic move in StatePlanned or StateNoTarget that is new to the
// open Client, or whose time has changed.
type Planned struct{ Move Move }

// IsEvent marks the type as an Event.
func (Planned) IsEvent() {}

// ListPlannedMoves describes the result of Decide.
func ListPlannedMoves(input Input) (moves []Move) {
	for _, decision := range Decide(input) {
		planned := Move{Address: decision.Address, State: StateNoTarget, Cause: decision.Cause, At: decision.DueAt.UTC(), Targets: decision.Targets}
		if decision.IsPossible() {
			planned.State, planned.Problem = StatePlanned, input.Relays[decision.Address.Domain()].Failure
		}
		if decision.Cause != "" {
			moves = append(moves, planned)
		}
	}
	return moves
}

// ListCompletedMoves returns the automatic moves whose addresses still drain.
func ListCompletedMoves(a *announce.Account) (moves []Move) {
	for _, mailbox := range a.ListMailboxes() {
		for _, change := range a.State.Changes {
			if mailbox.Draining && change.IsAutomatic() && change.Removed[0] == mailbox.Address {
				completed := Move{Address: mailbox.Address, State: StateDone, At: change.Time.Time().Add(-a.Progress.ClockOffset)}
				for _, added := range change.Added {
					completed.Replacement = added.Address
				}
				moves = append(moves, completed)
				break
			}
		}
	}
	return moves
}
