package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func digestRelay(user uint32) uint64 { return history.Digest(fmt.Sprint("relay", user)) }

// makeRelayFault returns a fault on the relay of user.
func makeRelayFault(user uint32, start, end time.Duration, flags history.Flags) history.Event {
	return history.Event{
		Kind: history.FaultFired, Text: "fault", Reference: start, At: end, Mailbox: digestRelay(user),
		Flags: history.Effective | history.Outage | flags,
	}
}

// excuseCase edits the fixture. An empty cause means that violations are expected.
type excuseCase struct {
	name, cause string
	events      []history.Event
}

func runExcuseCases(t *testing.T, edit func(*fixture), cases []excuseCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			edit(f)
			f.add(test.events...)
			summary := f.checkHosts(t, 1)
			hasViolations := slices.ContainsFunc(summary.Promises.List(), func(result NamedResult) bool { return result.Violations > 0 })
			if causeCount := summary.Excused[test.cause] + summary.SecondSets[test.cause]; hasViolations != (test.cause == "") || test.cause != "" && causeCount == 0 {
				t.Errorf("excused %v, second sets %v, promises %+v; expected the cause %q", summary.Excused, summary.SecondSets, summary.Promises, test.cause)
			}
		})
	}
}

func TestOnlyDataLossExcusesMissingUpdate(t *testing.T) {
	const removal = history.LosesData | history.Permanent
	moverGoesOffline := []history.Event{{Kind: history.DeviceOffline, At: 6 * time.Minute}, {Kind: history.DeviceOffline, At: 6 * time.Minute, Device: 1}}
	runExcuseCases(t, func(f *fixture) { f.removeLast(history.UpdateFetched, offlineUser) }, []excuseCase{
		{"relay is killed", "", []history.Event{makeRelayFault(offlineUser, releaseTime, time.Hour, 0)}},
		{"another relay loses data", "", []history.Event{makeRelayFault(blockedUser, releaseTime, time.Hour, history.LosesData)}},
		{"relay loses data", ExcuseLostWithRelay, []history.Event{makeRelayFault(offlineUser, releaseTime, time.Hour, history.LosesData)}},
		{"relay is removed before the release", "", []history.Event{makeRelayFault(offlineUser, 1, 1, removal)}},
		{"relay is removed and the mover is offline", ExcuseSenderOffline, append(moverGoesOffline, makeRelayFault(offlineUser, 1, 1, removal))},
		{"mover is offline without a fault", "", moverGoesOffline},
	})
}

func TestLostAccountExcusesAnUpdateOnlyWithoutALogin(t *testing.T) {
	loss := makeRelayFault(offlineUser, 0, releaseTime-time.Second, history.LosesData)
	runExcuseCases(t, func(f *fixture) { f.removeLast(history.UpdateFetched, offlineUser) }, []excuseCase{
		{"contact is offline", ExcuseLostWithRelay, []history.Event{loss}},
		{"contact is online", "", []history.Event{loss, {Kind: history.DeviceOnline, User: offlineUser}}},
	})
}

func TestLostAccountExcusesChatOnlyUntilADeviceCouldLogIn(t *testing.T) {
	const sentAt = 20 * time.Minute
	earlyLoss := makeRelayFault(moverUser, 0, sentAt-recoveryTime-time.Minute, history.LosesData)
	wrongClock := makeRelayFault(moverUser, time.Minute, sentAt-time.Minute, 0)
	wrongClock.Flags &^= history.Outage
	stopProcess := func(process uint32) history.Event {
		return history.Event{Kind: history.FaultFired, Reference: time.Minute, At: sentAt, Peer: process, Flags: history.Outage | history.OnClient}
	}
	runExcuseCases(t, func(f *fixture) {
		f.find(history.ChatSent, onlineUser).At = sentAt
		f.removeLast(history.ChatStored, moverUser)
		f.removeLast(history.ChatAudited, moverUser)
	}, []excuseCase{
		{"loss just before", ExcuseLostWithRelay, []history.Event{makeRelayFault(moverUser, sentAt-2*time.Minute, sentAt-time.Minute, history.LosesData)}},
		{"their relay had a wrong clock", "", []history.Event{earlyLoss, wrongClock}},
		{"devices had time", "", []history.Event{earlyLoss}},
		{"their process was down", ExcuseLostWithRelay, []history.Event{earlyLoss, stopProcess(moverUser)}},
		{"another process was down", "", []history.Event{earlyLoss, stopProcess(onlineUser)}},
		{"their relay was down", ExcuseLostWithRelay, []history.Event{earlyLoss, makeRelayFault(moverUser, time.Minute, sentAt-time.Minute, 0)}},
		{"another relay was down", "", []history.Event{earlyLoss, makeRelayFault(blockedUser, time.Minute, sentAt-time.Minute, 0)}},
	})
}

func TestLostAccountExcusesChatUntilARestartedDeviceRuns(t *testing.T) {
	const killedAt, sentAt = 10 * time.Minute, 20 * time.Minute
	restartAt := func(at time.Duration) []history.Event {
		return []history.Event{
			makeRelayFault(onlineUser, 0, killedAt, history.LosesData),
			{Kind: history.FaultFired, Reference: killedAt, At: killedAt, Peer: onlineUser, Flags: history.Outage | history.OnClient | history.Restarts},
			{Kind: history.DeviceOnline, User: onlineUser, At: at},
			{Kind: history.DeviceOnline, User: onlineUser, Device: 1, At: at},
		}
	}
	runExcuseCases(t, func(f *fixture) {
		f.add(history.Event{Kind: history.ChatSent, User: moverUser, Peer: onlineUser, Message: 99, At: sentAt})
	}, []excuseCase{
		{"late restart", ExcuseLostWithRelay, restartAt(sentAt - time.Minute)},
		{"early restart", "", restartAt(killedAt + time.Minute)},
	})
}

func TestArrivalElsewhereDatesAReleaseThatTheMoverSawLate(t *testing.T) {
	lateReport := history.Event{Kind: history.AnnouncementReleased, At: 45 * time.Minute, Message: 1, Version: finalVersion, Count: 1}
	earlyLoss := makeRelayFault(offlineUser, 0, releaseTime-time.Minute, history.LosesData)
	loss := makeRelayFault(offlineUser, 10*time.Minute, releaseTime+time.Minute, history.LosesData)
	edit := func(f *fixture) {
		f.removeLast(history.UpdateFetched, offlineUser)
		f.removeAll(history.AnnouncementUploaded)
		f.add(lateReport, history.Event{Kind: history.DeviceOnline, User: offlineUser})
	}
	heldLonger := history.Event{Kind: history.AnnouncementUploaded, At: 20 * time.Minute, Message: 1, Version: finalVersion, Count: 1, Reference: 40 * time.Minute}
	runExcuseCases(t, edit, []excuseCase{
		{"another contact got it before the restore", ExcuseLostWithRelay, []history.Event{loss}},
		{"another contact got it after the restore", "", []history.Event{earlyLoss}},
		{"no loss", "", nil},
	})
	runExcuseCases(t, func(f *fixture) {
		edit(f)
		f.events = slices.Insert(f.events, 0, heldLonger)
	}, []excuseCase{{"relay reported a later release", "", []history.Event{loss}}})
}

func TestUnpublishedMoveExcusesOnlyAnUninformedSender(t *testing.T) {
	outage := makeRelayFault(blockedUser, time.Minute, 3*time.Minute, 0)
	auditReport := history.Event{Kind: history.AnnouncementReleased, At: 2 * time.Hour, User: offlineUser, Version: 5}
	writeLocator := func(version uint32, at time.Duration) history.Event {
		return history.Event{Kind: history.RecordWritten, Flags: history.Locator, User: offlineUser, Version: version, Reference: at, At: at, Mailbox: digestRelay(recordRelay)}
	}
	learnAt := func(at time.Duration) history.Event {
		return history.Event{Kind: history.ContactUpdated, At: at, Peer: offlineUser, Version: 5, List: 5}
	}
	runExcuseCases(t, func(f *fixture) {
		f.removeLast(history.UpdateFetched, offlineUser)
		f.add(makeRelayFault(offlineUser, 1, 1, history.LosesData|history.Permanent),
			history.Event{Kind: history.ChangeSaved, At: 2 * time.Minute, User: offlineUser, Version: 5, List: 5})
	}, []excuseCase{
		{"no fault during the move", "", nil},
		{"fault during the move", ExcuseRecipientOffline, []history.Event{outage}},
		{"locator is written", "", []history.Event{outage, writeLocator(5, 3*time.Minute)}},
		{"only the old locator is written", ExcuseRecipientOffline, []history.Event{outage, writeLocator(4, 3*time.Minute)}},
		{"locator is written in the audit", ExcuseRecipientOffline, []history.Event{outage, writeLocator(5, 2*time.Hour)}},
		{"old disk undoes the locator", ExcuseRecipientOffline, []history.Event{outage, writeLocator(5, 3*time.Minute), makeRelayFault(recordRelay, 0, 4*time.Minute, history.LosesData)}},
		{"sender learned the new list before the audit", "", []history.Event{outage, auditReport, learnAt(time.Hour)}},
		{"sender learned the new list from the audit", ExcuseRecipientOffline, []history.Event{outage, auditReport, learnAt(3 * time.Hour)}},
		{"sender learned the new list", "", []history.Event{outage, {Kind: history.ContactUpdated, Peer: offlineUser, Version: 5, List: 5}}},
	})
}

func TestOnlyDataLossExcusesMissingChat(t *testing.T) {
	runExcuseCases(t, func(f *fixture) {
		f.removeLast(history.ChatStored, moverUser)
		f.removeLast(history.ChatAudited, moverUser)
	}, []excuseCase{
		{"relay loses data", ExcuseLostWithRelay, []history.Event{makeRelayFault(moverUser, time.Minute, 3*time.Minute, history.LosesData)}},
		{"relay loses data after the deadline", "", []history.Event{makeRelayFault(moverUser, time.Hour, time.Hour, history.LosesData)}},
		{"relay of the sender lost data earlier", "", []history.Event{makeRelayFault(onlineUser, 1, 2, history.LosesData)}},
		{"device is restored", ExcuseDeviceRestored, []history.Event{{Kind: history.DeviceRestored, Device: 1, At: 3 * time.Minute}}},
		{"device was restored earlier", "", []history.Event{{Kind: history.DeviceRestored, Device: 1, At: time.Minute}}},
		{"sibling is restored", "", []history.Event{{Kind: history.DeviceRestored, At: 3 * time.Minute}}},
	})
}

// splitBurst leaves the first change in an announcement on the mover's relay, and
// uploads the second to another relay at the given time.
func splitBurst(f *fixture, device uint32, offered time.Duration) {
	second := f.find(history.AnnouncementUploaded, moverUser)
	second.At, second.Device, second.Message, second.Mailbox = offered, device, 2, digestRelay(blockedUser)
	f.events[slices.IndexFunc(f.events, func(event history.Event) bool { return event.Kind == history.AnnouncementUploaded })].Mailbox = digestRelay(moverUser)
}

func TestSecondSetNeedsANamedCause(t *testing.T) {
	const firstRelease = firstChangeTime + defaultHold
	failedRequest := history.Event{Kind: history.AnnouncementFailed, At: lastChangeTime, Message: 1, Mailbox: digestRelay(moverUser)}
	longOutage := makeRelayFault(moverUser, 4*time.Minute, firstRelease, 0)
	shortOutage := makeRelayFault(moverUser, 4*time.Minute, 6*time.Minute, 0)
	runExcuseCases(t, func(f *fixture) { splitBurst(f, 0, lastChangeTime) }, []excuseCase{
		{"no fault", "", []history.Event{failedRequest}},
		{"fault on another relay", "", []history.Event{failedRequest, makeRelayFault(offlineUser, 4*time.Minute, firstRelease, 0)}},
		{"no request failed", "", []history.Event{longOutage}},
		{"outage until the release", CauseOutboxCutOff, []history.Event{failedRequest, longOutage}},
		{"online device had time to cancel", "", []history.Event{failedRequest, shortOutage}},
		{"device went offline", CauseOutboxCutOff, []history.Event{failedRequest, shortOutage, {Kind: history.DeviceOffline, At: 7 * time.Minute}}},
		{"outbox lost its disk", CauseOutboxLostData, []history.Event{makeRelayFault(moverUser, 4*time.Minute, 4*time.Minute, history.LosesData)}},
		{"third set", "", []history.Event{failedRequest, longOutage,
			{Kind: history.AnnouncementUploaded, At: 6 * time.Minute, Message: 3, Version: finalVersion, Count: 1}}},
	})
	makeClientFault := func(end time.Duration) []history.Event {
		return []history.Event{{Kind: history.FaultFired, Reference: 4 * time.Minute, At: end, Flags: history.Outage | history.OnClient | history.Restarts}}
	}
	runExcuseCases(t, func(f *fixture) { splitBurst(f, 0, firstRelease+time.Second) }, []excuseCase{
		{"device was cut off until the release", CauseMissedRelease, makeClientFault(firstRelease)},
		{"device had time to amend", "", makeClientFault(6 * time.Minute)},
		{"device was restarted just before the release", CauseMissedRelease,
			append(makeClientFault(6*time.Minute), history.Event{Kind: history.DeviceOnline, At: firstRelease - time.Minute})},
		{"restarted device had time to amend", "",
			append(makeClientFault(6*time.Minute), history.Event{Kind: history.DeviceOnline, At: firstRelease - recoveryTime - time.Second})},
		{"process was killed again before the device ran", CauseMissedRelease, append(makeClientFault(6*time.Minute),
			history.Event{Kind: history.FaultFired, Reference: firstRelease, At: firstRelease, Flags: history.Outage | history.OnClient | history.Restarts},
			history.Event{Kind: history.DeviceOnline, At: firstRelease + time.Second})},
		{"device ran between two restarts", "", append(makeClientFault(6*time.Minute),
			history.Event{Kind: history.DeviceOnline, At: 6*time.Minute - time.Second}, history.Event{Kind: history.DeviceOnline, At: firstRelease})},
		{"device was restarted without a fault", "", []history.Event{{Kind: history.DeviceOnline, At: firstRelease - time.Minute}}},
	})
	runExcuseCases(t, func(f *fixture) { splitBurst(f, 1, lastChangeTime) }, []excuseCase{
		{"siblings were cut off until the release", CauseNoSharedRelay, []history.Event{longOutage}},
		{"siblings had time to agree", "", []history.Event{shortOutage}},
	})
}

func TestConcurrentChangeIsMissingDespiteItsLowerVersion(t *testing.T) {
	save, first := history.Event{At: 2, Device: 1, Version: 10, List: 1}, &announcement{version: 20}
	for name, test := range map[string]struct {
		baseVersion, uploadedVersion, secondVersion uint32
		expected                                    bool
	}{
		"concurrent change":            {1, 21, 21, true},
		"a later change amends second": {1, 21, 30, true},
		"sibling knew the change":      {10, 21, 21, false},
		"second repeats the list":      {1, 20, 20, false},
		"second has a later change":    {1, 30, 30, false},
	} {
		m := mover{
			requests: []history.Event{{At: 1, Device: 1, Version: 1}, {At: 3, Version: test.baseVersion}, {At: 5, Version: 20}},
			saves:    []history.Event{save, {At: 4, Version: 20, List: 2}, {At: 6, Version: 30, List: 3}},
		}
		second := &announcement{version: test.secondVersion, heldReports: []history.Event{{Version: test.uploadedVersion}}}
		if actual := m.isMissingFrom(save, first, second); actual != test.expected {
			t.Errorf("%s: isMissingFrom = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestOldDiskExplainsOnlyAnUndoneCancellation(t *testing.T) {
	runExcuseCases(t, func(f *fixture) {
		splitBurst(f, 0, lastChangeTime)
		stale := makeUpdate(offlineUser)
		stale.Version, stale.List, stale.Message, stale.UID = firstVersion, firstList, 10, 2
		f.add(stale, history.Event{Kind: history.AnnouncementCancelled, At: 6 * time.Minute, Message: 1, Mailbox: digestRelay(moverUser)})
	}, []excuseCase{
		{"copy precedes the cancellation", CauseOutboxLostData, []history.Event{makeRelayFault(moverUser, 4*time.Minute, 8*time.Minute, history.LosesData)}},
		{"copy includes the cancellation", "", []history.Event{makeRelayFault(moverUser, 7*time.Minute, 8*time.Minute, history.LosesData)}},
		{"relay is only killed", "", []history.Event{makeRelayFault(moverUser, 4*time.Minute, 8*time.Minute, 0)}},
	})
}

func TestOldDiskExplainsOnlyAnUndoneRelease(t *testing.T) {
	const firstRelease = firstChangeTime + defaultHold
	runExcuseCases(t, func(f *fixture) {
		// The last change amends the announcement after the relay has released it.
		amendment := f.find(history.AnnouncementUploaded, moverUser)
		amendment.At, amendment.Reference = firstRelease+2*time.Minute, firstRelease+3*time.Minute
		for index := range f.events {
			if f.events[index].Kind == history.AnnouncementUploaded {
				f.events[index].Mailbox = digestRelay(moverUser)
			}
		}
		stale := makeUpdate(offlineUser)
		stale.Version, stale.List, stale.Message, stale.UID = firstVersion, firstList, 10, 2
		f.add(stale)
	}, []excuseCase{
		{"copy precedes the release", CauseOutboxLostData, []history.Event{makeRelayFault(moverUser, 7*time.Minute, firstRelease+time.Minute, history.LosesData)}},
		{"restore precedes the release", "", []history.Event{makeRelayFault(moverUser, 7*time.Minute, firstRelease-time.Minute, history.LosesData)}},
		{"copy includes the release", "", []history.Event{makeRelayFault(moverUser, firstRelease+time.Second, firstRelease+time.Minute, history.LosesData)}},
		{"relay is only killed", "", []history.Event{makeRelayFault(moverUser, 7*time.Minute, firstRelease+time.Minute, 0)}},
	})
}

func TestIneffectiveFaultIsNotCounted(t *testing.T) {
	f := newFixture()
	f.add(makeRelayFault(moverUser, 1, 2, 0), history.Event{Kind: history.FaultFired, Text: "fault", Flags: history.Outage})
	if count := f.checkHosts(t, 1).FaultsFired["fault"]; count != 1 {
		t.Errorf("count is %d, expected 1", count)
	}
}

func TestShuffleTestsCatchDependenceOnActivity(t *testing.T) {
	const contactCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	shuffle := func(contacts []uint32) {
		random.Shuffle(len(contacts), func(a, b int) { contacts[a], contacts[b] = contacts[b], contacts[a] })
	}
	for name, test := range map[string]struct {
		arrange                     func([]uint32)
		isOrdered, isGroupedByChunk bool
	}{
		"shuffled":      {shuffle, false, false},
		"stalest first": {slices.Reverse[[]uint32], true, true},
		"freshest first in each chunk": {func(contacts []uint32) {
			shuffle(contacts)
			slices.Sort(contacts[:200])
			slices.Sort(contacts[200:])
		}, true, false},
		"shuffled within chunks only": {func(contacts []uint32) {
			shuffle(contacts[:200])
			shuffle(contacts[200:])
		}, true, true},
	} {
		f := newWideFixture(contactCount-2, 0)
		contacts := slices.Clone(f.plan.eligible)
		test.arrange(contacts)
		for position, contact := range contacts {
			f.add(history.Event{Kind: history.RecipientListed, At: firstChangeTime, Message: 1, List: history.Digest(fmt.Sprint(contact)), Count: uint32(position / 200)})
		}
		summary := f.checkHosts(t, 2)
		order, membership := summary.RecipientOrder.ComputeScore(), summary.ChunkMembership.ComputeScore()
		if order > maxShuffleScore != test.isOrdered || membership > maxShuffleScore != test.isGroupedByChunk || summary.Promises.Privacy.Violations > 0 != test.isOrdered {
			t.Errorf("%s: scores are %.1f for order and %.1f for membership, with %d violations", name, order, membership, summary.Promises.Privacy.Violations)
		}
	}
}

func TestDeadlineAfterRelayRemovalCountsFromTheRequestedMove(t *testing.T) {
	for requestTime, expected := range map[time.Duration]int64{time.Minute: 1, time.Hour: 0} {
		f := newFixture()
		f.find(history.UpdateFetched, offlineUser).Reference = 80 * time.Minute
		f.add(makeRelayFault(offlineUser, 1, 1, history.LosesData|history.Permanent),
			history.Event{Kind: history.ChangeRequested, At: requestTime, User: offlineUser})
		if reach := f.checkHosts(t, 1).Promises.Reach; reach.Violations != expected {
			t.Errorf("with the move requested at %v reach is %+v, expected %d violations", requestTime, reach, expected)
		}
	}
}
