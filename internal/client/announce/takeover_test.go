package announce

import (
	"testing"
	"time"
)

func TestWatchedWriteLeavesTheUploadToTheSibling(t *testing.T) {
	const takeoverDelay = 30 * time.Second
	a := newMovedAccount(t)
	written := newMovedAccount(t, 0).State
	if !ApplySiblingWrite(a, CopyResult{Host: "new.test", State: written, Sequence: 1}, firstMoveAt) {
		t.Fatal("the sibling's change needs no reconciliation")
	}
	var evidence Evidence
	assessment := &Assessment{View: View{Stage: StageSaved}, digest: "changed"}
	takeoverAt := firstMoveAt.Add(takeoverDelay)
	if isNeeded, next := evidence.NeedsRequests(a, assessment, Timers{}, takeoverAt.Add(-time.Second)); isNeeded || !next.Equal(takeoverAt) {
		t.Errorf("before the takeover, NeedsRequests returned %t and %v, expected false and %v", isNeeded, next, takeoverAt)
	}
	if isNeeded, _ := evidence.NeedsRequests(a, assessment, Timers{}, takeoverAt); !isNeeded {
		t.Error("the device does not take over")
	}
}
