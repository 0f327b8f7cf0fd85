package ledger

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

func TestOverdueDrainOfAStockRelayIsStillFetched(t *testing.T) {
	removal, goal := Removal{At: time.Unix(1e9, 0), IsOwn: true}, DrainGoal{Request: api.DrainRequest{Version: 1}}
	var drain Drain
	drain.ApplyReply(goal, DrainReply{Err: api.ErrUnsupported}, removal.At)
	now := removal.At.Add(2 * timing.DrainDuration) // The clock may be wrong.
	if !drain.IsOverdue(removal, now) || drain.IsOverdue(removal, removal.At.Add(timing.DrainDuration)) {
		t.Fatalf("IsOverdue is wrong for %+v", drain)
	}
	drain.ApplyOverdue(removal, false)
	if drain.ApplyReply(goal, DrainReply{Err: api.ErrUnsupported}, now); drain.Ended || !drain.IsFetchOnly {
		t.Errorf("the drain is %+v, expected one that is only fetched", drain)
	}
}

func TestLastFetchWaitsForNoProofFromAProviderWithoutTheAPI(t *testing.T) {
	now, goal := time.Unix(1e9, 0), DrainGoal{Request: api.DrainRequest{Version: 1}}
	var drain Drain
	for ; !drain.Ended; now = now.Add(maxCountedGap) {
		drain.ApplyReply(goal, DrainReply{Err: errors.New("connection refused"), IsDeviceOnline: true}, now)
	}
	drain.LastFetch = FetchFailures{Count: 1, At: now.Add(-time.Hour)}
	if drain.AbandonProof(); drain.ComputeLastFetchTime(now).After(now) || drain.NeedsRetirement() {
		t.Errorf("the last fetch of %+v is not due", drain)
	}
}

func TestDrainThatBecomesOverdueDuringARequestResumesAfterTheProof(t *testing.T) {
	removal, goal := Removal{At: time.Unix(1e9, 0), IsOwn: true}, DrainGoal{Request: api.DrainRequest{Version: 1}}
	for _, reply := range []DrainReply{{Err: errors.New("connection refused")}, {Status: api.DrainStatus{EndsIn: api.Duration(timing.DrainDuration)}}} {
		var drain Drain
		drain.ApplyOverdue(removal, true)
		if drain.ApplyReply(goal, reply, removal.At.Add(2*timing.DrainDuration)); !drain.NeedsRetirement() {
			t.Fatalf("after the reply %+v the drain is %+v, expected one that waits for the proof", reply, drain)
		}
		if drain.ApplyReply(drain.GetRetirementGoal(), DrainReply{}, removal.At); drain.Ended {
			t.Errorf("after the reply %+v and the proof the drain is %+v, expected one that has not ended", reply, drain)
		}
	}
}
