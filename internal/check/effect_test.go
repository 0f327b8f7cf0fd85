package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func TestDelayCountsForTheLastFaultOnItsPath(t *testing.T) {
	const slowest = "the update from user 0 to user 1"
	failEntry := func(entryIndex uint32, domain string, start, end time.Duration) history.Event {
		event := failRelay(domain, start, end, history.Outage)
		event.UID = entryIndex + 1
		return event
	}
	hostLoss := failRelay("b.test", 5*time.Minute, 6*time.Minute, history.NeverUndone)
	hostLoss.Text = HostLossKind
	late := deliverUpdate(18*time.Minute, movedVersion, 1)
	// The hold ends at 13 minutes.
	for name, test := range map[string]struct {
		events   events
		expected map[string]FaultEffect
	}{
		"in time": {events{failEntry(0, "b.test", 12*time.Minute, 14*time.Minute), deliverUpdate(14*time.Minute, movedVersion, 1)}, nil},
		"two faults": {
			events{failEntry(0, "n.test", 12*time.Minute, 14*time.Minute), failEntry(1, "b.test", 14*time.Minute, 16*time.Minute), failEntry(2, "c.test", 0, 17*time.Minute), late},
			map[string]FaultEffect{"faults.1": {DelayedUpdates: 1, AffectedUsers: 1, LongestDelay: 5 * time.Minute, Slowest: slowest, Recovery: 2 * time.Minute}},
		},
		"earlier fault": {
			events{failEntry(0, "b.test", time.Minute, 10*time.Minute), late},
			map[string]FaultEffect{NoFault: {DelayedUpdates: 1, AffectedUsers: 1, LongestDelay: 5 * time.Minute, Slowest: slowest}},
		},
		"repeat": {
			events{failEntry(0, "n.test", 13*time.Minute, 17*time.Minute), deliverUpdate(13*time.Minute, movedVersion, 2), late},
			map[string]FaultEffect{"faults.0": {RepeatedUpdates: 1}},
		},
		"lost host": {events{hostLoss}, map[string]FaultEffect{HostLossKind: {Undelivered: 1, AffectedUsers: 1}}},
	} {
		checker := New(fixedPlan{[]uint32{alice, bob, carol}}, Options{Delays: DelayThresholds{Update: time.Minute, Chat: time.Second, Change: 5 * time.Second}})
		for _, event := range slices.Concat(moveAlice(), test.events) {
			checker.Add(event)
		}
		if actual := checker.Finish().FaultEffects; !maps.Equal(actual, test.expected) {
			t.Errorf("%s: the effects are %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestFaultOfAnotherHostsClientProcessDelaysChat(t *testing.T) {
	findHost := func(user uint32) int { return int(user) }
	exporter := NewExporter(New(fixedPlan{[]uint32{alice}}, Options{}), findHost)
	for _, event := range (events{
		{Kind: history.FaultFired, UID: 1, Flags: history.Outage | history.OnClient, Peer: alice, Reference: time.Minute, At: 2 * time.Minute},
		{Kind: history.ChatSent, At: time.Minute, User: alice, Peer: bob, Message: 1},
	}) {
		exporter.Add(event)
	}
	exporter.Add(goOnline(0, alice, 0))
	getEvents := exporter.Finish()
	checker := New(fixedPlan{[]uint32{bob}}, Options{Delays: DelayThresholds{Chat: time.Second}})
	checker.Add(goOnline(0, bob, 0))
	checker.Add(history.Event{Kind: history.ChatStored, At: 125 * time.Second, User: bob, Peer: alice, Message: 1})
	if err := history.Decode(slices.Concat(getEvents(findHost(bob))...), checker.Import); err != nil {
		t.Fatal(err)
	}
	expected := FaultEffect{DelayedChat: 1, AffectedUsers: 1, LongestDelay: 65 * time.Second, Slowest: "a message from user 0 to user 1", Recovery: 5 * time.Second}
	summary := checker.Finish()
	if latencies := summary.ChatByFault["faults.0"]; len(summary.ChatByFault) != 1 || latencies.Count() != 1 || latencies.Max != expected.LongestDelay {
		t.Errorf("the latencies are %+v, expected one of %v for faults.0", summary.ChatByFault, expected.LongestDelay)
	}
	if actual := summary.FaultEffects; len(actual) != 1 || actual["faults.0"] != expected {
		t.Errorf("the effects are %+v, expected %+v for faults.0", actual, expected)
	}
	if exported := slices.Concat(getEvents(findHost(carol) + 1)...); len(exported) > 0 {
		t.Errorf("a host without a contact of the sender gets %d bytes, expected none", len(exported))
	}
}

func TestUpdateThatStillWaitsForLostRecordRelaysIsNotJudged(t *testing.T) {
	// The hold ends at 13 minutes, and the holder must have given up on a majority 9 minutes later.
	for _, test := range []struct {
		lostRelays      []string
		lostAt, auditAt time.Duration
		expected        string
	}{
		{[]string{"x.test", "y.test"}, time.Minute, 21 * time.Minute, ""},
		{[]string{"x.test", "y.test"}, time.Minute, 22 * time.Minute, "reach"},
		{[]string{"x.test"}, time.Minute, 21 * time.Minute, "reach"},
		{[]string{"x.test", "y.test"}, 15 * time.Minute, 23 * time.Minute, ""},
		{[]string{"x.test", "y.test"}, 16 * time.Minute, 21 * time.Minute, "reach"},
	} {
		audit := auditDevice(carol, 0)
		audit.At = test.auditAt
		input := append(moveAlice(), history.Event{Kind: history.RecordRelaysSeen, At: time.Minute, User: alice, Text: "x.test,y.test,z.test"}, audit)
		for _, domain := range test.lostRelays {
			loss := failRelay(domain, test.lostAt, test.lostAt+time.Minute, history.NeverUndone)
			loss.Text = HostLossKind
			input = append(input, loss)
		}
		summary := judgeEvents(input)
		if requireVerdict(t, summary, test.expected); (summary.Counters[CounterPairsNotJudged] == 1 && summary.Counters[CounterPairsAwaitingRelease] == 1) != (test.expected == "") {
			t.Errorf("%+v: the counters are %v, expected a pair without a verdict exactly if there is no violation", test, summary.Counters)
		}
	}
}

func TestMessageThatALostRelayNeverTookIsNotJudged(t *testing.T) {
	checker := New(fixedPlan{[]uint32{alice, bob, carol}}, Options{})
	for _, event := range (events{goOnline(0, bob, 0), {Kind: history.ChatSent, At: time.Minute, User: alice, Peer: bob, Message: 1}, auditDevice(bob, 0)}) {
		checker.Add(event)
	}
	checker.SetLostHosts(func(uint32) bool { return false }, []string{"a.test"})
	summary := checker.Finish()
	if requireVerdict(t, summary, ""); summary.Counters[CounterChatNotJudged] != 1 {
		t.Errorf("the counters are %v, expected one message without a verdict", summary.Counters)
	}
}

func TestUserWhomTheAuditSkippedIsNotJudged(t *testing.T) {
	summary := judgeEvents(append(moveAlice(),
		history.Event{Kind: history.ChatSent, At: time.Minute, User: alice, Peer: bob, Message: 1}, history.Event{Kind: history.AuditSkipped, At: auditTime, User: bob}))
	requireVerdict(t, summary, "")
	if counters := summary.Counters; summary.Promises.Reach.Checked != 0 || counters[CounterPairsNotJudged] != 1 || counters[CounterChatNotJudged] != 1 || counters[CounterUsersNotAudited] != 1 {
		t.Errorf("%d pairs are judged with the counters %v, expected none, and one pair, message and user without a verdict", summary.Promises.Reach.Checked, counters)
	}
}

func TestUserWhoseAuditFailedIsNotJudged(t *testing.T) {
	summary := judgeEvents(append(moveAlice(), history.Event{Kind: history.AuditFailed, At: auditTime, User: bob}))
	requireVerdict(t, summary, "")
	if counters := summary.Counters; summary.Promises.Reach.Checked != 0 || counters[CounterPairsNotJudged] != 1 ||
		counters[CounterPairsWithFailedAudit] != 1 || counters[CounterUsersWithFailedAudit] != 1 || counters[CounterUsersNotAudited] != 0 {
		t.Errorf("%d pairs are judged with the counters %v, expected none, and one pair and user with a failed audit", summary.Promises.Reach.Checked, counters)
	}
}
