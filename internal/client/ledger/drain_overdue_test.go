package ledger

import (
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

func TestOverdueDrainOfAStockRelayIsStillFetched(t *testing.T) {
	removal, goal := Removal{At: time.Unix(1e9, 0)}, DrainGoal{Request: api.DrainRequest{Version: 1}}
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
	removal, goal := Removal{At: time.Unix(1e9, 0)}, DrainGoal{Request: api.DrainRequest{Version: 1}}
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

func TestUnstartedDrainNeedsADeviceFor30DaysOfRequests(t *testing.T) {
	var drain Drain
	drain.ApplyOverdue(Removal{At: now.Add(-40 * day)}, true)
	for elapsedDays := range 31 {
		if !drain.NeedsDevice(drain.GetRetirementGoal()) {
			t.Fatalf("after %d days the drain is %+v, expected one that needs a device", elapsedDays, drain)
		}
		drain.ApplyReply(drain.GetRetirementGoal(), DrainReply{Err: errUnreachable}, now.Add(time.Duration(elapsedDays)*day))
	}
	if drain.NeedsDevice(drain.GetRetirementGoal()) || !drain.HasTimedOut() {
		t.Errorf("the drain is %+v, expected one that only waits for the proof", drain)
	}
}

func TestRetirementThatAnEarlierReleaseHasAssumedWaitsForTheProof(t *testing.T) {
	drain := Drain{Version: 1, Ended: true, IsDue: true}
	if !drain.IsRetirementAssumed() {
		t.Fatalf("IsRetirementAssumed is false for %+v", drain)
	}
	if drain.ApplyOverdue(Removal{At: now}, true); drain.IsRetirementAssumed() || drain.GetRetirementGoal().Request.Version != 0 {
		t.Errorf("the drain is %+v, expected one whose order changes nothing", drain)
	}
}

func TestRefusalVoidsAMailedOrderButNoConfirmedDrain(t *testing.T) {
	refusal, confirmation := DrainReply{Err: api.Errorf(api.CodeUnauthorized, "suspended")}, DrainReply{Status: runningDrain}
	for _, first := range []DrainReply{confirmation, {Err: errUnreachable, IsOrdered: true}} {
		var drain Drain
		drain.ApplyReply(forwardToSecond, first, now)
		if drain.ApplyReply(forwardToSecond, refusal, now); drain.NeedsDevice(forwardToSecond) != first.IsOrdered {
			t.Errorf("after %+v and a refusal, NeedsDevice is %t", first, !first.IsOrdered)
		}
	}
}
