package check

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func describeAutomaticMove(at time.Duration, device, version uint32, kinds ...history.Kind) (moved events) {
	for _, kind := range kinds {
		event := describeList(kind, at, alice, version, movedList)
		event.Device, event.Mailbox = device, history.Digest(initialAddresses[alice])
		moved = append(moved, event)
	}
	return moved
}

func TestAutomaticMoveIsOneChangeAndOneSet(t *testing.T) {
	first := append(describeAutomaticMove(time.Minute, 0, movedVersion, history.ChangeProposed, history.ChangeSaved), goOnline(0, alice, 0), deliverUpdate(13*time.Minute, movedVersion, 1))
	lateProposal := describeAutomaticMove(time.Hour, 1, movedVersion+9, history.ChangeProposed)
	runCases(t, first, []testCase{
		{"one device", nil, ""},
		{"a sibling's proposal without effect", lateProposal, ""},
		{"a sibling's change", describeAutomaticMove(2*time.Minute, 1, movedVersion+1, history.ChangeProposed, history.ChangeSaved), "budget"},
		{"a sibling's set", slices.Concat(lateProposal, events{deliverUpdate(73*time.Minute, movedVersion+9, 2)}), "budget"},
	})
}
