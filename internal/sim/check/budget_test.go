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
