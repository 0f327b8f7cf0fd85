package ledger

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/timing"
)

var (
	forwardToSecond = DrainGoal{Request: api.DrainRequest{Version: 2, ForwardTo: []address.Address{second}}}
	runningDrain    = api.DrainStatus{ForwardTo: []address.Address{second}, EndsIn: api.Duration(30 * day)}
	errUnreachable  = errors.New("unreachable")
)

func checkDueTime(t *testing.T, drain Drain, goal DrainGoal, current, expected time.Time) {
	t.Helper()
	if due := drain.ComputeDueTime(goal, false, current); !due.Equal(expected) {
		t.Errorf("the request is due at %v, expected %v", due, expected)
	}
}

func TestRepeatedRequestChangesOnlyWhatTheRelayHasChanged(t *testing.T) {
	var drain Drain
	checkDueTime(t, drain, forwardToSecond, now, now)
	status := runningDrain
	status.Position = api.Position{Epoch: 1, Sequence: 5}
	drain.ApplyReply(forwardToSecond, DrainReply{Status: status}, now)
	confirmed := drain
	status.Position.Sequence++
	if err := drain.ApplyRepeat(forwardToSecond, status, nil, now.Add(time.Second)); err != nil || drain != confirmed || drain.NeedsDevice(forwardToSecond) {
		t.Errorf("a repeat gives %v and %+v, expected %+v", err, drain, confirmed)
	}
	if err := drain.ApplyRepeat(forwardToSecond, api.DrainStatus{}, errUnreachable, now); err == nil || drain != confirmed {
		t.Errorf("a failed repeat gives %v and %+v, expected the failure and %+v", err, drain, confirmed)
	}
	checkDueTime(t, drain, forwardToSecond, now, now.Add(30*day))

	// The relay had lost the drain, and has started it again.
	status.Position.Epoch++
	if err := drain.ApplyRepeat(forwardToSecond, status, nil, now.Add(day)); err != nil || drain.Receipt != status.Position {
		t.Errorf("a repeat gives %v and the receipt %v, expected %v", err, drain.Receipt, status.Position)
	}
	checkDueTime(t, drain, forwardToSecond, now, now.Add(31*day))
}

func TestRetirementIsDueUntilTheRelayAnswersAndAfterItsLoss(t *testing.T) {
	goal, receipt := DrainGoal{State: AddressRetired, Request: api.DrainRequest{Version: 2}}, api.Position{Epoch: 1, Sequence: 5}
	drain := Drain{Version: 2, At: now, Ended: true, Unanswered: timing.DrainDuration, Failure: DrainFailure{Reason: "unreachable"}}
	for range 100 {
		drain.ApplyReply(goal, DrainReply{Err: errUnreachable}, now)
	}
	if checkDueTime(t, drain, goal, now, now.Add(time.Hour)); !drain.NeedsRetirement() {
		t.Fatal("failures have ended the assertion")
	}
	foreign := drain
	if foreign.ApplyReply(goal, DrainReply{Err: api.ErrUnsupported}, now); !foreign.NeedsRetirement() {
		t.Errorf("after a maintenance page the drain is %+v, expected one that waits for the proof", foreign)
	}
	if foreign.ApplyReply(goal, DrainReply{Err: api.Errorf(api.CodeNotFound, "no account")}, now); foreign.NeedsRetirement() || foreign.IsWatched() {
		t.Errorf("after the answer of another server the drain is %+v", foreign)
	}
	if version := drain.GetRetirementGoal().Request.Version; version != 0 {
		t.Errorf("a drain that has timed out retires its address with version %d", version)
	}
	if drain.ApplyReply(goal, DrainReply{}, now); drain != (Drain{At: now}) {
		t.Errorf("after the relay's return the drain is %+v, expected a new one", drain)
	}
	drain = Drain{Version: 2, At: now, Ended: true, Receipt: receipt}
	if drain.ApplyLineage(api.Lineage{{Epoch: 2}, receipt}); drain.NeedsRetirement() {
		t.Error("a restart has made the retirement due")
	}
	if drain.ApplyLineage(api.Lineage{{Epoch: 3}, {Epoch: 1, Sequence: 4}}); !drain.NeedsRetirement() || drain.GetRetirementGoal().Request.Version != 2 {
		t.Errorf("after a rollback the drain is %+v, expected a due retirement of version 2", drain)
	}
	if drain.StopFetching(now); drain.NeedsRetirement() || drain.IsWatched() {
		t.Errorf("a forgotten drain is %+v", drain)
	}
}

func TestFailedDrainNeedsADeviceUntilItIsOrdered(t *testing.T) {
	var drain Drain
	if drain.ApplyReply(forwardToSecond, DrainReply{Err: errUnreachable}, now); !drain.NeedsOrder(forwardToSecond, errUnreachable) {
		t.Error("a failed request needs no order")
	}
	if drain.ApplyReply(forwardToSecond, DrainReply{Err: errUnreachable, IsOrdered: true}, now); drain.NeedsDevice(forwardToSecond) {
		t.Error("an ordered drain needs a device")
	}
	if (Drain{}).NeedsOrder(DrainGoal{Request: api.DrainRequest{Version: 2}}, errUnreachable) {
		t.Error("a drain without targets needs an order, which would show the new address")
	}
}

func TestUnansweredDrainEndsAfter30DaysOfRequests(t *testing.T) {
	for name, reply := range map[string]DrainReply{"dead": {Err: errUnreachable, IsDeviceOnline: true}, "stock": {Err: api.ErrUnsupported}} {
		var drain Drain
		// A clock that jumps by a year counts for only eight days.
		for index, elapsed := range []time.Duration{0, 365 * day, 372 * day, 379 * day, 386 * day, 387 * day} {
			if drain.ApplyReply(forwardToSecond, reply, now.Add(elapsed)); drain.Ended != (index == 5) {
				t.Errorf("%s: after %v, Ended is %t", name, elapsed, drain.Ended)
			}
		}
	}
	offline := Drain{Unanswered: 40 * day, Failure: DrainFailure{Reason: "unreachable"}}
	if offline.ApplyReply(forwardToSecond, DrainReply{Err: errUnreachable}, now); offline.Ended {
		t.Error("a device that reaches no relay has ended the drain")
	}
}

func TestReleasedDrainStateIsRead(t *testing.T) {
	var drain Drain
	const released = `{"version":2,"at":"2027-03-01T00:00:00Z","ordered_version":2,"failure":{"since":"2027-03-01T00:00:00Z","reason":"down","count":2}}`
	if err := json.Unmarshal([]byte(released), &drain); err != nil || drain.NeedsDevice(forwardToSecond) {
		t.Errorf("decoding gives %v and %+v, expected an ordered drain", err, drain)
	}
	checkDueTime(t, drain, forwardToSecond, now, now.Add(20*time.Minute))
}
