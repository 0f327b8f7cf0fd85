package check

import (
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

// makeRepeatedUpload returns a second announcement with the final list.
func makeRepeatedUpload(at time.Duration) history.Event {
	return history.Event{Kind: history.AnnouncementUploaded, At: at, Message: 2, Mailbox: digestRelay(blockedUser), Version: finalVersion, Count: 1}
}

// makeKill returns a fault that restarts the client process with index process.
func makeKill(process uint32, start, end time.Duration) history.Event {
	return history.Event{
		Kind: history.FaultFired, Reference: start, At: end, Peer: process,
		Flags: history.Effective | history.Outage | history.OnClient | history.Restarts,
	}
}

func TestAnsweredRetryExcusesNoSecondSet(t *testing.T) {
	makeFailure := func(at time.Duration) []history.Event {
		return []history.Event{{Kind: history.AnnouncementFailed, At: at, Message: 1}, makeKill(moverUser, at, at)}
	}
	runExcuseCases(t, func(f *fixture) { f.add(makeRepeatedUpload(releaseTime + time.Minute)) }, []excuseCase{
		{"failure precedes the last amendment", "", makeFailure(lastChangeTime - time.Minute)},
		{"failure follows the last amendment", CauseOutboxCutOff, makeFailure(releaseTime)},
	})
}

func TestRepeatedSaveAllowsNoSecondSet(t *testing.T) {
	const restartTime = 20 * time.Minute
	runExcuseCases(t, func(f *fixture) { f.add(makeRepeatedUpload(restartTime)) }, []excuseCase{
		{"list is unchanged", "", []history.Event{
			{Kind: history.ChangeRequested, At: restartTime, Version: finalVersion + 9, List: finalList},
			{Kind: history.ChangeSaved, At: restartTime, Version: finalVersion + 9, List: finalList},
		}},
	})
}

func TestKillOfOfflineDeviceIsNoDowntime(t *testing.T) {
	const firstRelease = firstChangeTime + defaultHold
	runExcuseCases(t, func(f *fixture) {
		splitBurst(f, 0, firstRelease+time.Second)
		f.add(history.Event{Kind: history.DeviceOffline, At: 2 * time.Minute}, history.Event{Kind: history.DeviceOnline, At: 4 * time.Minute})
	}, []excuseCase{
		{"device had time to amend", "", []history.Event{
			makeKill(moverUser, 3*time.Minute, 3*time.Minute),
			makeKill(moverUser, 12*time.Minute, firstRelease), {Kind: history.DeviceOnline, At: firstRelease},
		}},
	})
}

// customPlan gives each device a process of its own, and lets every user move.
type customPlan struct{ testPlan }

func (customPlan) FindProcess(_, device uint32) uint32 { return device }
func (customPlan) ListChangeTimes(uint32) []time.Duration {
	return []time.Duration{firstChangeTime}
}

func (f *fixture) countBudgetViolations() int64 {
	f.plan.hostCount = 1
	checker := New(customPlan{f.plan}, Options{})
	for _, event := range f.events {
		checker.Add(event)
	}
	return checker.Finish().Promises.Budget.Violations
}

func TestOnlyFaultOfSavingDeviceExcusesLateChange(t *testing.T) {
	const firstRelease = firstChangeTime + defaultHold
	for killedDevice, expected := range []int64{0, 1} {
		f := newFixture()
		splitBurst(f, 1, firstRelease+time.Second)
		f.add(makeKill(uint32(killedDevice), 4*time.Minute, firstRelease))
		if count := f.countBudgetViolations(); count != expected {
			t.Errorf("device %d is killed: %d violations, expected %d", killedDevice, count, expected)
		}
	}
}

func TestEachRepeatedListNeedsRedirection(t *testing.T) {
	for redirectionCount, expected := range []int64{1, 1, 0} {
		f := newFixture()
		for index := range uint32(2) {
			repeated := makeUpdate(offlineUser)
			repeated.Message, repeated.UID = uint64(10+index), 2+index
			f.add(repeated)
		}
		for index := range redirectionCount {
			f.add(history.Event{Kind: history.AnnouncementOffered, At: time.Hour, Message: uint64(2 + index), Flags: history.Redirection})
		}
		if count := f.countBudgetViolations(); count != expected {
			t.Errorf("3 updates and %d redirections: %d violations, expected %d", redirectionCount, count, expected)
		}
	}
}

func TestOnlyARedirectionThatAnOldDiskLostAllowsAnotherCopy(t *testing.T) {
	for name, test := range map[string]struct {
		fault    history.Event
		expected int64
	}{
		"disk lacks the first upload":  {makeRelayFault(moverUser, 19*time.Minute, 25*time.Minute, history.LosesData), 0},
		"disk has the first upload":    {makeRelayFault(moverUser, 21*time.Minute, 25*time.Minute, history.LosesData), 1},
		"no upload follows the return": {makeRelayFault(moverUser, 19*time.Minute, 35*time.Minute, history.LosesData), 1},
		"another relay loses data":     {makeRelayFault(blockedUser, 19*time.Minute, 25*time.Minute, history.LosesData), 1},
		"relay is only killed":         {makeRelayFault(moverUser, 19*time.Minute, 25*time.Minute, 0), 1},
	} {
		f := newFixture()
		for index, at := range []time.Duration{20 * time.Minute, 30 * time.Minute} {
			repeated := makeUpdate(offlineUser)
			repeated.Message, repeated.UID = uint64(10+index), uint32(2+index)
			f.add(repeated, history.Event{Kind: history.AnnouncementOffered, At: at, Message: 2, Mailbox: digestRelay(moverUser), Flags: history.Redirection})
		}
		f.add(test.fault)
		if count := f.countBudgetViolations(); count != test.expected {
			t.Errorf("%s: %d violations, expected %d", name, count, test.expected)
		}
	}
}

func TestConcurrentChangeIsMissingFromAChainOfSavesWithoutAMerge(t *testing.T) {
	save := history.Event{At: 2, Device: 1, Version: 10, List: 1}
	for name, test := range map[string]struct {
		firstBase, secondBase uint32
		expected              bool
	}{
		"no merge":                  {1, 20, true},
		"merge before both saves":   {10, 20, false},
		"merge between their saves": {1, 21, false},
	} {
		m := mover{
			requests: []history.Event{{At: 1, Device: 1, Version: 1}, {At: 3, Version: test.firstBase}, {At: 5, Version: test.secondBase}},
			saves:    []history.Event{save, {At: 4, Version: 20, List: 2}, {At: 6, Version: 30, List: 3}},
		}
		if actual := m.isMissingFrom(save, &announcement{version: 30}, &announcement{version: 31}); actual != test.expected {
			t.Errorf("%s: isMissingFrom = %v, expected %v", name, actual, test.expected)
		}
	}
}
