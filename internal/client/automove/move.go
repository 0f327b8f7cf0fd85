package automove

import (
	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/announce"
)

// ListPlannedMoves describes the result of Decide.
func ListPlannedMoves(input Input) (moves []types.AutoMove) {
	for _, decision := range Decide(input) {
		planned := types.AutoMove{Address: decision.Address, State: types.AutoMoveStateNoTarget, Cause: decision.Cause, At: decision.DueAt.UTC(), Targets: decision.Targets}
		if decision.IsPossible() {
			planned.State, planned.Problem = types.AutoMoveStatePlanned, input.Relays[decision.Address.Domain()].Failure
		}
		if decision.Cause != "" {
			moves = append(moves, planned)
		}
	}
	return moves
}

// ListCompletedMoves returns the automatic moves whose addresses still drain.
func ListCompletedMoves(a *announce.Account) (moves []types.AutoMove) {
	for _, mailbox := range a.ListMailboxes() {
		for _, change := range a.State.Changes {
			if mailbox.Draining && change.IsAutomatic() && change.Removed[0] == mailbox.Address {
				completed := types.AutoMove{Address: mailbox.Address, State: types.AutoMoveStateDone, At: change.Time.Time().Add(-a.Progress.ClockOffset)}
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
