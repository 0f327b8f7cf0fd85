package account

import (
	"context"
	"net"
	"time"

	"example.org/vostok/internal/relay/store"
)

const (
	// sharedCommitDelay is how long a step of a move waits for others outside a slot.
	sharedCommitDelay = 25 * time.Millisecond
	// maxSlotSteps is the number of steps that fill a commit. It is below the number of uploads that a relay admits at once.
	maxSlotSteps = 64
)

// UpdateForMove runs a step of a move: a sign-up, the linking of its devices, an upload, or the start of a drain.
// On a busy relay the steps share the commit of its slot, and otherwise concurrent ones wait briefly for each other.
// The steps from one IP address do not make a relay busy, because each may wait for the previous one.
func (s *Service) UpdateForMove(ctx context.Context, function func(*store.Tx) error) error {
	client, _, _ := net.SplitHostPort(GetRemoteAddress(ctx)) // The relay's own steps share the empty name.
	delay, stepCount := s.slots.AddCommit(client, false), s.moveStepCount.Add(1)
	defer s.moveStepCount.Add(-1)
	if delay == 0 && stepCount > 1 || stepCount >= maxSlotSteps {
		delay = sharedCommitDelay
	}
	return s.store.UpdateWithin(ctx, delay, function)
}
