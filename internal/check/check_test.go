package check

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func TestReachInMailbox(t *testing.T) {
	late, timely := deliverUpdate(5*time.Hour, movedVersion, 1), deliverUpdate(13*time.Minute, movedVersion, 1)
	readLater := late
	readLater.At = 101 * time.Hour
	node := func(number uint32) history.Event {
		event := failRelay("b.test", 2*time.Minute, 290*time.Minute, history.Outage)
		event.Count = number
		return event
	}
	partition := func(peer string) history.Event {
		event := failRelay("b.test", 2*time.Minute, 290*time.Minute, history.Outage)
		event.List = history.Digest(peer)
		return event
	}
	runCases(t, append(moveAlice(), auditDevice(carol, 0)), []testCase{
		{"timely", events{timely}, ""},
		{"missing", nil, "reach"},
		{"late", events{late}, "reach"},
		{"late with brief faults of an unrelated relay", append(repeatFault("c.test"), late), "reach"},
		{"late with brief faults on its path", append(repeatFault("b.test"), late), "reach"},
		{"late with a disk loss at hour 100", events{late, failRelay("b.test", 0, 100*time.Hour, history.LosesData)}, "reach"},
		{"late, and read after a restore that contains it", events{readLater, failRelay("b.test", 50*time.Hour, 100*time.Hour, history.LosesData)}, "reach"},
		{"missing after a restore that must contain it", events{failRelay("b.test", 50*time.Hour, 100*time.Hour, history.LosesData)}, "reach"},
		{"late with one node down", events{late, node(1)}, "reach"},
		{"late with two nodes down", events{late, node(1), node(2)}, "update_late_recipient_relay_down"},
		{"late with an unrelated partition", events{late, partition("c.test")}, "reach"},
		{"late with a partition from the holder", events{late, partition("n.test")}, "update_late_partition"},
		{"an hour after an outage", events{late, failRelay("b.test", 0, 4*time.Hour, history.Outage)}, "reach"},
		{"missing after the only holder died", events{removeRelay("n.test", 5*time.Minute)}, "update_missing_sender_offline"},
		{"missing after the holder died later", events{removeRelay("n.test", time.Hour)}, "reach"},
		{"missing after the old relay died", events{removeRelay("a.test", 5*time.Minute)}, "reach"},
		{"missing without a relay", events{removeRelay("b.test", 5*time.Minute)}, "update_missing_recipient_without_relay"},
		{"missing after a restore", events{failRelay("b.test", time.Minute, time.Hour, history.LosesData)}, "update_missing_sender_offline_after_loss"},
		{"missing after a restore with the mover online", events{failRelay("b.test", time.Minute, time.Hour, history.LosesData), goOnline(2*time.Hour, alice, 0)}, "reach"},
	})
}

func TestSecondAddressIsAnotherPath(t *testing.T) {
	change := changeList(time.Minute, alice, initialAddresses[alice], movedVersion, movedList+","+initialAddresses[alice])
	requireVerdict(t, judgeEvents(append(change, removeRelay("n.test", 5*time.Minute), auditDevice(carol, 0))), "reach")
}

func TestReachOnDevices(t *testing.T) {
	apply := func(at time.Duration) history.Event {
		return storeContact(history.ContactUpdated, at, movedVersion, movedList)
	}
	runCases(t, append(moveAlice(), deliverUpdate(13*time.Minute, movedVersion, 1), auditDevice(carol, 0)), []testCase{
		{"online", events{goOnline(0, bob, 0), apply(13 * time.Minute)}, ""},
		{"online and late", events{goOnline(0, bob, 0), apply(40 * time.Minute)}, "reach"},
		{"returns", events{goOnline(9*time.Hour, bob, 0), apply(9*time.Hour + time.Minute)}, ""},
		{"returns and is late", events{goOnline(9*time.Hour, bob, 0), apply(10 * time.Hour)}, "reach"},
		{"never, with a disk loss at hour 100", events{goOnline(0, bob, 0), failRelay("b.test", 0, 100*time.Hour, history.LosesData)}, "reach"},
		{"not even in the audit", events{auditDevice(bob, 0)}, "reach"},
	})
}

func TestBudgetAndRepeats(t *testing.T) {
	second := func(at time.Duration) events {
		return append(changeList(at, alice, movedList, movedVersion+1, "alice@m.test"), deliverUpdate(at+12*time.Minute, movedVersion+1, 2))
	}
	repeat := deliverUpdate(20*time.Minute, movedVersion, 2)
	recordRelays := history.Event{Kind: history.RecordRelaysSeen, User: alice, Text: "x.test,y.test,z.test"}
	releaseNow := events{describeList(history.ChangeRequested, 10*time.Minute, alice, movedVersion+1, "alice@m.test"), {Kind: history.ChangeOmitted, User: alice}}
	releaseNow[0].Flags = history.Immediate
	listRecipient := func(address string, chunk uint32) history.Event {
		return history.Event{Kind: history.RecipientListed, User: alice, List: history.Digest(address), Count: chunk}
	}
	runCases(t, append(moveAlice(), deliverUpdate(13*time.Minute, movedVersion, 1)), []testCase{
		{"two bursts", second(12 * time.Minute), ""},
		{"two sets in a burst", second(9 * time.Minute), "budget"},
		{"two sets after a short outage", append(second(9*time.Minute), failRelay("n.test", 10*time.Minute, 13*time.Minute, history.Outage)), "budget"},
		{"two sets after a long outage", append(second(9*time.Minute), failRelay("n.test", 8*time.Minute, 15*time.Minute, history.Outage)), causeLongOutage},
		{"two sets after a clock step", append(second(9*time.Minute), failRelay("n.test", 2*time.Minute, 3*time.Minute, history.StepsClock)), causeClockStep},
		{"two sets with a clock step after the first", append(second(9*time.Minute), failRelay("n.test", 14*time.Minute, 15*time.Minute, history.StepsClock)), "budget"},
		{"two sets with a constant clock error", append(second(9*time.Minute), failRelay("n.test", 0, time.Second, history.StepsClock)), "budget"},
		{"two sets after an outage of the old relay", append(second(9*time.Minute), failRelay("a.test", 2*time.Minute, 6*time.Minute, history.Outage)), "budget"},
		{"two sets after an early outage of the contact's relay", append(second(9*time.Minute), failRelay("b.test", 2*time.Minute, 6*time.Minute, history.Outage)), "budget"},
		{"stored twice after an early outage of the contact's relay", events{repeat, failRelay("b.test", 2*time.Minute, 6*time.Minute, history.Outage)}, "no_repeats"},
		{"stored twice after the old relay died in the hold", events{repeat, removeRelay("a.test", 3*time.Minute)}, "no_repeats"},
		{"read twice", events{deliverUpdate(13*time.Minute, movedVersion, 1)}, ""},
		{"stored twice", events{repeat}, "no_repeats"},
		{"stored twice with an unrelated loss", events{repeat, removeRelay("c.test", 15*time.Minute)}, "no_repeats"},
		{"stored twice with a later loss", events{repeat, removeRelay("n.test", time.Hour)}, "no_repeats"},
		{"stored twice after a loss", events{repeat, failRelay("n.test", 0, 15*time.Minute, history.LosesData)}, "repeat_" + causeHolderLostData},
		{"stored twice after the contact's relay lost data", events{repeat, failRelay("b.test", 14*time.Minute, 15*time.Minute, history.LosesData)}, "repeat_" + causeContactRelayLostData},
		{"two sets after the contact's relay lost data", append(second(9*time.Minute), failRelay("b.test", 14*time.Minute, 15*time.Minute, history.LosesData)), "budget"},
		{"two sets after an outage of the contact's relay", append(second(9*time.Minute), failRelay("b.test", 12*time.Minute, 19*time.Minute, history.Outage)), "budget"},
		{"stored twice after a lost reply", events{repeat, failRelay("b.test", 13*time.Minute, 20*time.Minute, history.Outage)}, "no_repeats"},
		{"stored twice after a later outage of the contact's relay", events{repeat, failRelay("b.test", 14*time.Minute, 19*time.Minute, history.Outage)}, "no_repeats"},
		{"stored twice after a long outage of that relay", events{deliverUpdate(30*time.Minute, movedVersion, 2), failRelay("b.test", 14*time.Minute, 29*time.Minute, history.Outage)}, "no_repeats"},
		{"stored twice after a clock step", events{repeat, failRelay("n.test", 2*time.Minute, 3*time.Minute, history.StepsClock)}, "no_repeats"},
		{"stored twice after a restore of the device", events{repeat, {Kind: history.DeviceRestored, At: 15 * time.Minute, User: alice}}, "no_repeats"},
		{"stored twice with one dead record relay", events{repeat, recordRelays, removeRelay("x.test", 5*time.Minute)}, "no_repeats"},
		{"stored twice with two", events{repeat, recordRelays, removeRelay("x.test", 0), removeRelay("y.test", 0)}, "repeat_" + causeRecordRelaysDown},
		{"two sets after a release that changed nothing", append(second(9*time.Minute), releaseNow...), ""},
		{"one message for one contact", events{listRecipient(initialAddresses[bob], 0), listRecipient("late@c.test", 1)}, ""},
		{"two messages for one contact", events{listRecipient(initialAddresses[bob], 0), listRecipient(initialAddresses[bob], 1)}, "budget"},
	})
}

func TestOutageExemptsASecondSetOnlyAtTheRelayThatStoredTheFirst(t *testing.T) {
	common := slices.Concat(moveAlice(), changeList(9*time.Minute, alice, movedList, movedVersion+1, "alice@m.test"),
		events{deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(30*time.Minute, movedVersion+1, 2)})
	addAddress := changeList(time.Second, bob, initialAddresses[bob], 2, initialAddresses[bob]+",bob@d.test")
	runCases(t, common, []testCase{
		{"stored late in the outage", events{failRelay("b.test", 5*time.Minute, 29*time.Minute, history.Outage)}, causeLongOutage},
		{"stored early in the outage", events{failRelay("b.test", 10*time.Minute, 29*time.Minute, history.Outage)}, "budget"},
		{"another relay of the contact has died", append(addAddress, removeRelay("d.test", 5*time.Minute)), "budget"},
	})
}

func TestRaisedVersionIsNoSecondSetOnlyAtANewAddress(t *testing.T) {
	deliverTo := func(mailbox string, arrival time.Duration, version uint32) history.Event {
		event := deliverUpdate(arrival, version, version)
		event.Mailbox = history.Digest(mailbox)
		return event
	}
	common := slices.Concat(moveAlice(), changeList(time.Second, bob, initialAddresses[bob], 2, "bob@d.test,bob@e.test"),
		events{deliverTo("bob@e.test", 20*time.Minute, movedVersion+1)})
	runCases(t, common, []testCase{
		{"former address", events{deliverTo(initialAddresses[bob], 13*time.Minute, movedVersion)}, ""},
		{"address of the same change", events{deliverTo("bob@d.test", 13*time.Minute, movedVersion)}, "budget"},
		{"same address", events{deliverTo("bob@e.test", 13*time.Minute, movedVersion)}, "budget"},
	})
}

func TestEachAddressOfAContactGetsOneSlice(t *testing.T) {
	deliver := func(uid uint32) history.Event {
		event := deliverUpdate(13*time.Minute, movedVersion, uid)
		event.Mailbox = history.Digest("bob@d.test")
		return event
	}
	const both = "bob@d.test,bob@b.test"
	runCases(t, slices.Concat(moveAlice(), changeList(0, bob, initialAddresses[bob], 2, both), events{deliver(1), deliver(2)}), []testCase{
		{"nothing is forwarded", nil, "no_repeats"},
		{"one address is forwarded", changeList(5*time.Minute, bob, both, 3, "bob@d.test"), ""},
		{"a third copy", append(changeList(5*time.Minute, bob, both, 3, "bob@d.test"), deliver(3)), "no_repeats"},
	})
}

func TestStatusAboutAContactWhoMoved(t *testing.T) {
	status := history.Event{Kind: history.StatusReported, At: 5 * time.Minute, User: alice, Version: movedVersion, Count: 1}
	requireVerdict(t, judgeEvents(slices.Concat(moveAlice(), changeList(0, bob, initialAddresses[bob], 2, "bob@d.test"), events{deliverUpdate(13*time.Minute, movedVersion, 1), status})), "status")
}

func TestRegressionPrivacyAndStatus(t *testing.T) {
	flagged := func(user uint32, flags history.Flags) history.Event {
		event := deliverUpdate(13*time.Minute, movedVersion, 1)
		event.User, event.Flags = user, flags
		return event
	}
	status := func(at time.Duration, count uint32) history.Event {
		return history.Event{Kind: history.StatusReported, At: at, User: alice, Version: movedVersion, Count: count}
	}
	current := storeContact(history.ContactUpdated, 14*time.Minute, movedVersion, movedList)
	old := storeContact(history.ContactUpdated, time.Hour, 1, initialAddresses[alice])
	runCases(t, append(moveAlice(), flagged(bob, 0), describeList(history.AccountAudited, auditTime, alice, movedVersion, movedList)), []testCase{
		{"older version", events{current, old}, "no_regression"},
		{"older version after a restore", events{current, {Kind: history.DeviceRestored, At: 30 * time.Minute, User: bob}, old}, ""},
		{"unsigned list", events{storeContact(history.ContactUpdated, time.Hour, 9, "alice@forged.test")}, "no_regression"},
		{"leak", events{flagged(bob, history.RevealsRecipient)}, "privacy"},
		{"blocked recipient", events{flagged(carol, 0)}, "privacy"},
		{"unreadable", events{flagged(bob, history.Unreadable)}, "reach"},
		{"true status", events{status(14*time.Minute, 1)}, ""},
		{"early status", events{status(5*time.Minute, 1)}, "status"},
		{"status counts addresses", events{status(14*time.Minute, 2)}, "status"},
		{"sibling keeps the old list", events{auditDevice(alice, 1)}, "devices_agree"},
	})
}

func TestChat(t *testing.T) {
	const message = 7
	store := func(kind history.Kind, at time.Duration, device uint32) history.Event {
		return history.Event{Kind: kind, At: at, User: bob, Device: device, Peer: alice, Message: message}
	}
	submitted := history.Event{Kind: history.ChatSubmitted, At: time.Minute, User: alice, Peer: bob, Message: message, Mailbox: history.Digest("a.test")}
	stored := events{submitted, store(history.ChatStored, 2*time.Minute, 0), store(history.ChatAudited, auditTime, 0)}
	restored := history.Event{Kind: history.DeviceRestored, At: time.Hour, User: bob}
	runCases(t, events{{Kind: history.ChatSent, At: time.Minute, User: alice, Peer: bob, Message: message}, goOnline(0, bob, 0), auditDevice(bob, 0)}, []testCase{
		{"once", stored, ""},
		{"never", events{submitted}, "drain"},
		{"twice", append(stored, store(history.ChatStored, time.Hour, 0)), "drain"},
		{"stored and then lost", stored[:2], "drain"},
		{"only on one device", append(stored, auditDevice(bob, 1)), "drain"},
		{"never left a device without a relay", events{goOnline(0, alice, 0), removeRelay("a.test", 0)}, "chat_missing_sender_cut_off"},
		{"never left a connected device", events{goOnline(0, alice, 0)}, "drain"},
		{"lost with the only device", append(stored[:2:2], restored), "chat_missing_device_restored"},
		{"lost although a sibling has it", append(stored[:2:2], restored, goOnline(0, bob, 1), store(history.ChatStored, 2*time.Minute, 1)), "drain"},
	})
}

func TestForwarding(t *testing.T) {
	find := func(mailbox string, flags history.Flags) history.Event {
		return history.Event{Kind: history.MailFetched, At: auditTime, User: alice, Message: 1, Mailbox: history.Digest(mailbox), Flags: flags}
	}
	old := find(initialAddresses[alice], history.Audited)
	runCases(t, append(moveAlice(), deliverUpdate(13*time.Minute, movedVersion, 1), old), []testCase{
		{"forwarded", events{find(movedList, history.Audited)}, ""},
		{"fetched", events{find(initialAddresses[alice], 0)}, ""},
		{"only in the old mailbox", nil, "forwarding"},
	})
}

func TestAnotherHostJudgesLikeTheSame(t *testing.T) {
	const hostCount = 2
	for name, test := range map[string]struct {
		received events
		isLost   bool
		expected string
	}{
		"missing":       {nil, false, "reach"},
		"stored twice":  {events{deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(14*time.Minute, movedVersion, 2)}, false, "no_repeats"},
		"second set":    {events{deliverUpdate(13*time.Minute, movedVersion, 1), deliverUpdate(14*time.Minute, movedVersion+1, 2)}, false, "budget"},
		"dead relay":    {events{removeRelay("b.test", time.Minute)}, false, "update_missing_recipient_without_relay"},
		"mover is lost": {nil, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			exporter := NewExporter(New(fixedPlan{[]uint32{alice, carol}}, Options{}), func(user uint32) int { return int(user) % hostCount })
			for _, event := range moveAlice() {
				exporter.Add(event)
			}
			checker := New(fixedPlan{[]uint32{bob}}, Options{})
			for _, event := range test.received {
				checker.Add(event)
			}
			if test.isLost {
				checker.SetLostHosts(func(user uint32) bool { return user != bob }, nil)
			} else if err := history.Decode(slices.Concat(exporter.Finish()(1)...), checker.Import); err != nil {
				t.Fatal(err)
			}
			summary := checker.Finish()
			requireVerdict(t, summary, test.expected)
			if judged, unjudged := summary.Promises.Reach.Checked, summary.Counters[CounterPairsNotJudged]; judged+unjudged != 1 || (unjudged == 1) != test.isLost {
				t.Errorf("%d pairs are judged and %d are not", judged, unjudged)
			}
		})
	}
}

func TestShuffleTestDetectsOrderByActivity(t *testing.T) {
	for isShuffled, expected := range map[bool]string{true: "", false: "privacy"} {
		summary, activity, random := NewSummary(), map[uint64]Activity{}, rand.New(rand.NewPCG(1, 1))
		var recipients []listedRecipient
		for contact := range uint32(400) {
			address := history.Digest(strconv.Itoa(int(contact)))
			activity[address], recipients = Activity{Contact: contact, Age: time.Duration(contact)}, append(recipients, listedRecipient{address: address})
		}
		if isShuffled {
			random.Shuffle(len(recipients), func(a, b int) { recipients[a], recipients[b] = recipients[b], recipients[a] })
		}
		summary.addShuffleSamples(recipients, activity)
		summary.Settle()
		requireVerdict(t, summary, expected)
	}
}

func TestHistogramRanksUnfinishedAsInfinite(t *testing.T) {
	var histogram Histogram
	for seconds := range 99 {
		histogram.AddInterval(0, time.Duration(seconds+1)*time.Second)
	}
	histogram.AddInterval(0, forever)
	if median, highest := histogram.ComputeQuantile(0.5), histogram.ComputeQuantile(1); median < 50 || median > 52 || highest < 1e300 {
		t.Errorf("the median is %v and the maximum %v, expected 50 to 52 and infinity", median, highest)
	}
}
