package ledger

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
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

func TestDrainIsRequestedAgainOnlyIfItDiffers(t *testing.T) {
	var drain Drain
	checkDueTime(t, drain, forwardToSecond, now, now)
	drain.ApplyReply(forwardToSecond, DrainReply{Status: runningDrain}, now)
	if err := drain.ApplyCheck(forwardToSecond, runningDrain, nil, now); err != nil || drain.NeedsDevice(forwardToSecond) {
		t.Errorf("a confirmed drain gives %v and needs a device", err)
	}
	checkDueTime(t, drain, forwardToSecond, now, now.Add(30*day))

	for name, check := range map[string]DrainReply{
		"lost":            {Err: api.Errorf(api.CodeNotFound, "no drain")},
		"outdated target": {Status: api.DrainStatus{ForwardTo: []address.Address{first}, EndsIn: runningDrain.EndsIn}},
	} {
		checked := drain
		if err := checked.ApplyCheck(forwardToSecond, check.Status, check.Err, now); err != nil || !checked.NeedsDevice(forwardToSecond) {
			t.Errorf("%s: the check gives %v and %+v, expected a drain that needs a device", name, err, checked)
		}
		checkDueTime(t, checked, forwardToSecond, now, now)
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
