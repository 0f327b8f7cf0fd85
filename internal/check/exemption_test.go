package check

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func TestRestartedNodeWaitsForBothPeers(t *testing.T) {
	failNode := func(number uint32, start, end time.Duration, flags history.Flags) history.Event {
		event := failRelay("b.test", start, end, history.Outage|flags)
		event.Count = number
		return event
	}
	restart := failNode(2, 3*time.Minute, 4*time.Minute, history.Restarts)
	runCases(t, append(moveAlice(), deliverUpdate(5*time.Hour, movedVersion, 1)), []testCase{
		{"peer is down", events{restart, failNode(1, 2*time.Minute, 290*time.Minute, 0)}, "update_late_recipient_relay_down"},
		{"peer fails after the restart", events{restart, failNode(1, 5*time.Minute, 290*time.Minute, 0)}, "reach"},
		{"peer has long returned", events{restart, failNode(1, 2*time.Minute, 4*time.Hour, 0)}, "reach"},
		{"no restart", events{failNode(2, 3*time.Minute, 4*time.Minute, 0), failNode(1, 2*time.Minute, 290*time.Minute, 0)}, "reach"},
	})
}

func TestLookupNeedsARecordRelay(t *testing.T) {
	moveBob := nameRecordRelays(changeList(30*time.Second, bob, initialAddresses[bob], 2, "bob@d.test"), "x.test,y.test")
	common := slices.Concat(moveAlice(), moveBob, events{
		goOnline(0, alice, 0), removeRelay("b.test", 0), removeRelay("x.test", 0), deliverUpdate(5*time.Hour, movedVersion, 1),
	})
	runCases(t, common, []testCase{
		{"one answers", nil, "reach"},
		{"none answers", events{failRelay("y.test", 0, 290*time.Minute, history.Outage)}, "update_late_partition"},
		{"one has long returned", events{failRelay("y.test", 0, 4*time.Hour, history.Outage)}, "reach"},
	})
}

func TestOnlyDocumentedLimitsExemptASurplus(t *testing.T) {
	repeat := deliverUpdate(20*time.Minute, movedVersion, 2)
	secondSet := append(changeList(9*time.Minute, alice, movedList, movedVersion+1, "alice@m.test"), deliverUpdate(21*time.Minute, movedVersion+1, 2))
	idleRelease := events{describeList(history.ChangeRequested, time.Hour, alice, movedVersion+1, "alice@m.test"), {Kind: history.ChangeOmitted, At: time.Hour, User: alice}}
	idleRelease[0].Flags = history.Immediate
	runCases(t, append(moveAlice(), deliverUpdate(13*time.Minute, movedVersion, 1)), []testCase{
		{"repeat after 6 minutes", events{repeat, failRelay("n.test", 13*time.Minute, 19*time.Minute, history.Outage)}, "no_repeats"},
		{"repeat after 7 minutes", events{repeat, failRelay("n.test", 13*time.Minute, 20*time.Minute, history.Outage)}, "repeat_" + causeLongOutage},
		{"second set after 5 minutes", slices.Concat(secondSet, events{failRelay("n.test", 8*time.Minute, 13*time.Minute, history.Outage)}), "budget"},
		{"second set and a release of nothing", slices.Concat(secondSet, idleRelease), "budget"},
	})
}

// latePlan makes Carol, too, a contact of Alice from the given time.
type latePlan struct {
	fixedPlan
	since time.Duration
}

func (p latePlan) GetEligibility(mover, contact uint32) (Eligibility, time.Duration) {
	if mover == alice && contact == carol {
		return Eligible, p.since
	}
	return p.fixedPlan.GetEligibility(mover, contact)
}

func TestSecondContact(t *testing.T) {
	const day = 24 * time.Hour
	deliverToCarol := func(sessionKey uint64) events {
		event := deliverUpdate(13*time.Minute, movedVersion, 1)
		event.User, event.SessionKey = carol, sessionKey
		return events{event}
	}
	fetchLate := history.Event{Kind: history.MailFetched, At: 45 * day, Reference: day, User: alice, List: history.Digest(initialAddresses[carol])}
	for name, test := range map[string]struct {
		since    time.Duration
		events   events
		expected string
	}{
		"shares the message":              {0, deliverToCarol(0), ""},
		"has a message of her own":        {0, deliverToCarol(1), "budget"},
		"is late, with her own message":   {5 * time.Minute, deliverToCarol(1), ""},
		"turns up after the drain":        {45 * day, nil, ""},
		"wrote in the drain, and is owed": {45 * day, events{fetchLate}, "reach"},
	} {
		t.Run(name, func(t *testing.T) {
			checker := New(latePlan{fixedPlan{[]uint32{alice, bob, carol}}, test.since}, Options{})
			for _, event := range slices.Concat(moveAlice(), test.events, events{goOnline(0, alice, 0), deliverUpdate(13*time.Minute, movedVersion, 1)}) {
				checker.Add(event)
			}
			requireVerdict(t, checker.Finish(), test.expected)
		})
	}
}

// nameRecordRelays adds the record relays of the old list to the result of changeList.
func nameRecordRelays(change events, domains string) events {
	return slices.Insert(change, 1, history.Event{Kind: history.RecordRelaysSeen, User: change[0].User, Text: domains})
}

func TestDeviceIsIsolatedOnlyWithoutAnyRelay(t *testing.T) {
	common := append(nameRecordRelays(moveAlice(), "x.test"), deliverUpdate(13*time.Minute, movedVersion, 1), auditDevice(alice, 1))
	runCases(t, common, []testCase{
		{"its record relay remains", events{removeRelay("a.test", time.Hour)}, "devices_agree"},
		{"its relay remains", events{removeRelay("x.test", time.Hour)}, "devices_agree"},
		{"neither remains", events{removeRelay("a.test", time.Hour), removeRelay("x.test", time.Hour)}, "own_list_missing_device_without_relay"},
	})
}

func TestStandbyNeedsThreeRecordRelays(t *testing.T) {
	addAddress := func(recordRelays string) events {
		return nameRecordRelays(changeList(time.Minute, alice, initialAddresses[alice], movedVersion, movedList+","+initialAddresses[alice]), recordRelays)
	}
	runCases(t, events{auditDevice(carol, 0)}, []testCase{
		{"three", append(addAddress("x.test,y.test,z.test"), removeRelay("n.test", 5*time.Minute)), "reach"},
		{"one", append(addAddress("x.test"), removeRelay("n.test", 5*time.Minute)), "update_missing_sender_offline"},
		{"one, and no fault", addAddress("x.test"), "reach"},
	})
}

func TestIsolationDoesNotExemptAnEarlierSession(t *testing.T) {
	restore := history.Event{Kind: history.DeviceRestored, At: 6 * time.Hour, User: alice, Device: 1}
	runCases(t, slices.Concat(nameRecordRelays(moveAlice(), "x.test"), events{
		deliverUpdate(13*time.Minute, movedVersion, 1), auditDevice(alice, 1), removeRelay("a.test", 5*time.Hour), removeRelay("x.test", 5*time.Hour),
	}), []testCase{
		{"online before the removals", events{goOnline(0, alice, 1)}, "devices_agree"},
		{"online after the removals", events{goOnline(6*time.Hour, alice, 1)}, "own_list_missing_device_without_relay"},
		{"restored after the removals", events{goOnline(0, alice, 1), restore}, "own_list_missing_device_without_relay"},
	})
}

func TestRemovedRelayIsNoHolderWithoutAStandby(t *testing.T) {
	runCases(t, append(nameRecordRelays(moveAlice(), "x.test"), auditDevice(carol, 0)), []testCase{
		{"removed relay dies", events{removeRelay("a.test", 5*time.Minute)}, "reach"},
		{"new relay dies", events{removeRelay("n.test", 5*time.Minute)}, "update_missing_sender_offline"},
		{"first holder of the burst dies", append(changeList(3*time.Minute, alice, movedList, movedVersion+1, "alice@m.test"), removeRelay("n.test", 5*time.Minute)), "update_missing_sender_offline"},
	})
}

func TestOnlyAnEarlierImportExcludesAContactFromASet(t *testing.T) {
	ownMessage := deliverUpdate(13*time.Minute, movedVersion, 1)
	ownMessage.User, ownMessage.SessionKey, ownMessage.At = carol, 1, 2*time.Hour
	for importedAt, expected := range map[time.Duration]string{5 * time.Minute: "", time.Hour: "budget"} {
		checker := New(latePlan{fixedPlan: fixedPlan{[]uint32{alice, bob, carol}}}, Options{})
		imported := history.Event{Kind: history.ContactImported, At: importedAt, User: alice, Peer: carol}
		for _, event := range append(moveAlice(), deliverUpdate(13*time.Minute, movedVersion, 1), ownMessage, imported) {
			checker.Add(event)
		}
		requireVerdict(t, checker.Finish(), expected)
	}
}

func TestRemovedHolderIsNotReportedAsDown(t *testing.T) {
	change := changeList(time.Minute, alice, initialAddresses[alice], movedVersion, movedList)
	change[0].At, change[2].Reference = 30*time.Second, 30*time.Second
	faults := events{removeRelay("a.test", 40*time.Second), removeRelay("n.test", time.Minute+time.Millisecond), auditDevice(carol, 0)}
	requireVerdict(t, judgeEvents(slices.Concat(change, faults)), "update_missing_sender_offline")
}

// A short outage of the new relay makes the holder ambiguous, and no device is left to send again.
func TestRelayThatIsRemovedBeforeTheSaveIsNoHolder(t *testing.T) {
	change := moveAlice()
	change[0].At, change[2].Reference = 30*time.Second, 30*time.Second
	runCases(t, append(change, failRelay("n.test", 0, time.Second, history.Outage), history.Event{Kind: history.DeviceLost, At: 2 * time.Minute}, auditDevice(carol, 0)), []testCase{
		{"before the request", events{removeRelay("a.test", 20*time.Second)}, "reach"},
		{"before the save", events{removeRelay("a.test", 40*time.Second)}, "reach"},
		{"after the upload", events{removeRelay("a.test", 2*time.Minute)}, "update_missing_all_copies_destroyed"},
	})
}

func TestOutageOfRecordRelaysCountsWithinOneCertificate(t *testing.T) {
	seeList := func(at time.Duration, version uint32, list, recordRelays string) events {
		return events{describeList(history.OwnListSeen, at, alice, version, list), {Kind: history.RecordRelaysSeen, Text: recordRelays}}
	}
	removeRelays := func(first, second string) events { return events{removeRelay(first, 0), removeRelay(second, 0)} }
	runCases(t, slices.Concat(
		nameRecordRelays(moveAlice(), "u.test,v.test,x.test"), seeList(2*time.Minute, movedVersion, movedList, "x.test,y.test,z.test"),
		seeList(15*time.Minute, movedVersion+1, movedList, "x.test,y.test,w.test"),
		changeList(5*time.Hour, alice, movedList, movedVersion+2, "alice@m.test"), seeList(5*time.Hour, movedVersion+2, "alice@m.test", "x.test,s.test,t.test"),
		events{deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(20*time.Minute, movedVersion, 2), deliverUpdate(5*time.Hour+13*time.Minute, movedVersion+2, 3)},
	), []testCase{
		{"two of the change", removeRelays("y.test", "z.test"), "repeat_" + causeRecordRelaysDown},
		{"two after a replacement", removeRelays("y.test", "w.test"), "repeat_" + causeRecordRelaysDown},
		{"one and its replacement", removeRelays("z.test", "w.test"), "no_repeats"},
		{"two of the list before", removeRelays("u.test", "v.test"), "no_repeats"},
		{"two of a later list", removeRelays("s.test", "t.test"), "no_repeats"},
	})
}

// A crash hides the second save, and a sibling sees its list before the restarted device does.
func TestInterruptedChangeThatASiblingSeesFirst(t *testing.T) {
	const secondList = "alice@m.test"
	seenBySibling := describeList(history.OwnListSeen, time.Hour, alice, movedVersion+1, secondList)
	seenBySibling.Device = 1
	runCases(t, append(moveAlice(),
		goOnline(0, alice, 0), goOnline(time.Hour, alice, 1), describeList(history.ChangeRequested, 7*time.Minute, alice, movedVersion, movedList),
		seenBySibling, describeList(history.OwnListSeen, time.Hour+time.Second, alice, movedVersion+1, secondList),
		deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(time.Hour+time.Minute, movedVersion+1, 2),
	), []testCase{
		{"its device stays off", events{{Kind: history.DeviceOffline, At: 7*time.Minute + time.Second}, goOnline(time.Hour, alice, 0)}, causePublishedLate},
		{"its device runs", nil, "budget"},
	})
}

func TestCopiesAreMergedOnlyAfterARemoval(t *testing.T) {
	const bothAddresses = "bob@d.test,bob@b.test"
	removeAddress := func(at time.Duration) events { return changeList(at, bob, bothAddresses, 3, initialAddresses[bob]) }
	requestRemoval := func(at time.Duration) events {
		removal := removeAddress(21 * time.Minute)
		removal[0].At = at
		return removal
	}
	runCases(t, slices.Concat(moveAlice(), changeList(time.Second, bob, initialAddresses[bob], 2, bothAddresses), events{
		deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(20*time.Minute, movedVersion, 2),
	}), []testCase{
		{"before the second copy", removeAddress(19 * time.Minute), ""},
		{"after both copies", removeAddress(time.Hour), "no_repeats"},
		{"requested before the second copy, and saved after it", requestRemoval(19 * time.Minute), ""},
		{"requested just after both copies", requestRemoval(20*time.Minute + 30*time.Second), "no_repeats"},
	})
}

func TestInterruptedChangeThatASiblingSeesImmediatelyIsNoCause(t *testing.T) {
	const secondList = "alice@m.test"
	seenBySibling := describeList(history.OwnListSeen, 7*time.Minute+time.Second, alice, movedVersion+1, secondList)
	seenBySibling.Device = 1
	requireVerdict(t, judgeEvents(append(moveAlice(),
		goOnline(0, alice, 0), goOnline(0, alice, 1), describeList(history.ChangeRequested, 7*time.Minute, alice, movedVersion, movedList),
		seenBySibling, history.Event{Kind: history.DeviceOffline, At: 7*time.Minute + 2*time.Second}, goOnline(time.Hour, alice, 0),
		describeList(history.OwnListSeen, time.Hour+time.Second, alice, movedVersion+1, secondList),
		deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(20*time.Minute, movedVersion+1, 2),
	)), "budget")
}

func TestSiblingThatGoesOfflineIsNoCauseWhileTheRequestingDeviceRuns(t *testing.T) {
	const secondList = "alice@m.test"
	seenBySibling := describeList(history.OwnListSeen, 7*time.Minute+time.Second, alice, movedVersion+1, secondList)
	seenBySibling.Device = 1
	runCases(t, append(moveAlice(),
		goOnline(0, alice, 0), goOnline(0, alice, 1), describeList(history.ChangeRequested, 7*time.Minute, alice, movedVersion, movedList),
		seenBySibling, history.Event{Kind: history.DeviceOffline, At: 7*time.Minute + 2*time.Second, Device: 1},
		describeList(history.OwnListSeen, time.Hour+time.Second, alice, movedVersion+1, secondList),
		deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(20*time.Minute, movedVersion+1, 2),
	), []testCase{
		{"both go offline", events{{Kind: history.DeviceOffline, At: 7*time.Minute + 2*time.Second}, goOnline(time.Hour, alice, 0)}, causePublishedLate},
		{"the requesting device runs", nil, "budget"},
	})
}

// A change reaches the account record before its device reports the save, so a sibling can start the drains earlier.
func TestCopiesAreMergedInTheNewMailboxBeforeTheSaveIsReported(t *testing.T) {
	const bothAddresses, newAddress = "bob@d.test,bob@b.test", "bob@e.test"
	forwardCopies := func(count uint32) (copies events) {
		for index := range count {
			copies = append(copies, deliverUpdate(20*time.Minute, movedVersion, index+1))
			copies[index].Mailbox = history.Digest(newAddress)
		}
		return copies
	}
	move := changeList(21*time.Minute, bob, bothAddresses, 3, newAddress)
	move[0].At = 19 * time.Minute
	runCases(t, slices.Concat(moveAlice(), changeList(time.Second, bob, initialAddresses[bob], 2, bothAddresses), move), []testCase{
		{"one per removed address", forwardCopies(2), ""},
		{"a further copy", forwardCopies(3), "no_repeats"},
	})
}

// A device is killed between the publication of version 2, which adds bob@d.test, and its save.
// A sibling's move removes that address before any event has listed it.
func TestDrainOfAnAddressThatWasOnlyProposedIsNoRepeat(t *testing.T) {
	const newAddress = "bob@e.test"
	move := changeList(15*time.Minute, bob, initialAddresses[bob], 3, newAddress)
	move[0].Version = 1
	copies := events{deliverUpdate(20*time.Minute, movedVersion, 1), deliverUpdate(20*time.Minute, movedVersion, 2)}
	for index := range move {
		move[index].Device = 1
	}
	for index := range copies {
		copies[index].Mailbox = history.Digest(newAddress)
	}
	common := slices.Concat(moveAlice(), events{describeList(history.ChangeRequested, time.Second, bob, 1, initialAddresses[bob])}, move, copies)
	save := describeList(history.ChangeSaved, time.Second, bob, 2, "bob@d.test,bob@b.test")
	requireVerdict(t, judgeEvents(slices.Concat(common, events{save})), "")
	save.Kind = history.ChangeProposed
	requireVerdict(t, judgeEvents(slices.Concat(common, events{save})), "")
	requireVerdict(t, judgeEvents(common), "no_repeats")
}

// A kill hides the save of a move, and the device replaces a record relay before any event has the
// new list. The replacement raises the version, but needs no update.
func TestRecordRelayReplacementAfterAProposedMoveIsNoChange(t *testing.T) {
	move := moveAlice()
	request, save := move[0], move[1]
	common := events{
		request,
		deliverUpdate(20*time.Minute, movedVersion, 1),
		storeContact(history.ContactUpdated, 20*time.Minute, movedVersion, movedList),
		describeList(history.OwnListSeen, time.Hour, alice, movedVersion+1, movedList),
		{Kind: history.ChangeQueued, At: time.Hour, Reference: request.At, User: alice, Version: movedVersion + 1},
		auditDevice(bob, 0),
		storeContact(history.ContactAudited, auditTime, movedVersion, movedList),
	}
	requireVerdict(t, judgeEvents(slices.Concat(common[:1], events{save}, common[1:])), "")
	save.Kind = history.ChangeProposed
	requireVerdict(t, judgeEvents(slices.Concat(common[:1], events{save}, common[1:])), "")
}

func TestOnlyALongOutageOfAFormerRelayExemptsARepeat(t *testing.T) {
	const newAddress = "bob@e.test"
	copies := events{deliverUpdate(30*time.Minute, movedVersion, 1), deliverUpdate(40*time.Minute, movedVersion, 2)}
	for index := range copies {
		copies[index].Mailbox = history.Digest(newAddress)
	}
	common := slices.Concat(moveAlice(), changeList(15*time.Minute, bob, initialAddresses[bob], 3, newAddress), copies)
	for name, test := range map[string]struct {
		outage   history.Event
		isExempt bool
	}{
		"former relay for 10 minutes":     {failRelay("b.test", 25*time.Minute, 35*time.Minute, history.Outage), true},
		"former relay for 9 minutes":      {failRelay("b.test", 25*time.Minute, 34*time.Minute, history.Outage), false},
		"former relay before both copies": {failRelay("b.test", 0, 11*time.Minute, history.Outage), false},
		"current relay for 10 minutes":    {failRelay("e.test", 25*time.Minute, 35*time.Minute, history.Outage), false},
	} {
		summary := judgeEvents(slices.Concat(common, events{test.outage, {Kind: history.AccountAudited, At: time.Hour}}))
		if isExempt := summary.Exemptions["repeat_"+causeFormerRelayReturned] == 1; isExempt != test.isExempt || (summary.Promises.NoRepeats.Violations == 0) != isExempt {
			t.Errorf("%s: the exemptions are %v, with %d violations, expected an exemption: %t", name, summary.Exemptions, summary.Promises.NoRepeats.Violations, test.isExempt)
		}
	}
}

// Bob moves to d.test, and crashes after he has saved a further move to e.test. The drain of his first address may lead to either.
func TestDrainMayLeadToAListThatIsOnlySaved(t *testing.T) {
	firstMove := changeList(time.Second, bob, initialAddresses[bob], 2, "bob@d.test")
	interruptedMove := changeList(30*time.Second, bob, "bob@d.test", 3, "bob@e.test")[:2:2]
	lateUpdate := deliverUpdate(5*time.Hour, movedVersion, 1)
	eraseRelay := func(domain string) history.Event { return failRelay(domain, 0, 290*time.Minute, history.LosesData) }
	runCases(t, slices.Concat(moveAlice(), firstMove, events{lateUpdate}), []testCase{
		{"the saved relay loses its mail", append(interruptedMove, eraseRelay("e.test")), "update_late_sender_offline_after_loss"},
		{"no relay loses mail", interruptedMove, "reach"},
		{"another relay loses its mail", append(interruptedMove, eraseRelay("x.test")), "reach"},
		{"no further move", events{eraseRelay("e.test")}, "reach"},
	})
}
