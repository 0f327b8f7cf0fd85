package move_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/check"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/relay"
)

// network gives alice three record relays on which nobody has an address, among others.
const network = `
relay old
relay new
relay second
relay other
relay far
relay spare
user bob other
user carol far offline
`

const (
	offlineMover = network + "user alice old offline\ncontacts alice bob carol\n"
	onlineMover  = network + "user alice old\ncontacts alice bob carol\n"
	twoDevices   = network + "user alice old devices=2 offline\ncontacts alice bob carol\n"
	// withStandby ends with the holder on new and the standby on old, due at 12m and 13m.
	withStandby = offlineMover + "0s add alice new\n"
)

// runStrictly fails t if the checker had to exempt anything but the allowed causes.
func runStrictly(t *testing.T, schedule string, options simtest.Options, allowed ...string) simtest.Result {
	t.Helper()
	result := simtest.RunText(t, schedule, options)
	if requireNoExemption(t, result, allowed...); result.Summary != nil && result.Summary.Promises.Reach.Checked == 0 {
		t.Error("the run checked no update")
	}
	return result
}

func requireNoExemption(t *testing.T, result simtest.Result, allowed ...string) {
	t.Helper()
	if result.Summary == nil {
		return
	}
	counts := maps.Clone(result.Summary.Exemptions)
	if counts == nil {
		counts = map[string]int64{}
	}
	maps.Copy(counts, result.Summary.SecondSets)
	counts[check.CounterRepeatedCopies] = result.Summary.Counters[check.CounterRepeatedCopies]
	for cause, count := range counts {
		if count > 0 && !slices.Contains(allowed, cause) {
			t.Errorf("the run has %d cases of %s, expected none", count, cause)
		}
	}
}

// Holder and standby are due a minute apart, so each fault meets the handover.
func TestBriefFaultOfAHolderRepeatsNothing(t *testing.T) {
	for name, fault := range map[string]string{
		"down across the release":       "11m30s kill new for=3m",
		"paused across the release":     "11m59s pause new for=3m",
		"paused after its claim":        "12m5s50ms pause new for=3m",
		"crash after its claim":         "1m crash new relay.outbox.before-release for=3m",
		"crash after queueing":          "1m crash new relay.outbox.after-release for=3m",
		"crash before its report":       "1m crash new relay.outbox.before-report for=3m",
		"crash after a batch":           "11m crash new relay.queue.after-send for=3m",
		"power loss":                    "11m59s power_loss new for=3m",
		"slow":                          "11m latency new 2s for=3m",
		"cut off from the device":       "10s online alice\n1m partition new from=alice for=30m",
		"cut off from a destination":    "11m partition new from=other for=3m",
		"cut off from every relay":      "11m no_outbound new for=3m",
		"standby down":                  "12m30s kill old for=3m",
		"down while the device is back": "11m30s kill new for=3m\n11m40s online alice",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, withStandby+fault, simtest.Options{}) })
	}
}

func TestLongFaultOfAHolderRepeatsNothing(t *testing.T) {
	for name, schedule := range map[string]string{
		"clock is set forward":    offlineMover + "0s move alice new\n2m wrong_clock new 1h\n8m move alice spare",
		"stops before its report": withStandby + "1m crash new relay.outbox.before-report for=30m\n1h sync bob",
		"loses its disk":          withStandby + "1m crash new relay.outbox.before-report for=2m\n13m30s erase new\n1h sync bob",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, schedule, simtest.Options{}) })
	}
}

// The holder can read the mark that confirms its batch only after its lease, while the
// standby reaches the destination throughout.
func TestUnansweredBatchKeepsTheClaim(t *testing.T) {
	const schedule = network + "user alice old offline\ncontacts alice bob\n0s add alice new\n" +
		"11m crash new relay.queue.after-send for=50s\n12m45s partition new from=other for=5m"
	runStrictly(t, schedule, simtest.Options{})
}

// A contact's old relay forwards whatever it gets, so a copy to the new address is a repeat.
func TestContactWhoHasMovedGetsOneCopy(t *testing.T) {
	const onHolder = onlineMover + "user dave new offline\ncontacts alice dave\n0s add alice new\n20m move dave second now\n"
	for name, schedule := range map[string]string{
		"old relay is down briefly with a batch in flight": onlineMover +
			"0s move alice new\n1m move carol second now\n11m59s partition far from=new for=2m one_way",
		"only the device cannot reach the holder that is the old relay": onHolder + "25m partition new from=alice for=2h\n+1s sync alice",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, schedule, simtest.Options{}) })
	}
}

func TestChangeIsSavedUntilTheStandbyHasIt(t *testing.T) {
	runStrictly(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "crash alice client.announce.after-upload for=1s")
		_ = w.Do("add alice new stay=0s") // The crash fails it.
		time.Sleep(time.Minute)
		if status := getStatus(t, w, "alice"); status.State != client.ChangeStateSaved {
			t.Errorf("the state with one of two uploads is %q, expected saved", status.State)
		}
		runSteps(t, w, "sync alice")
		if status := getStatus(t, w, "alice"); status.State != client.ChangeStateQueued {
			t.Errorf("the state after a sync is %q, expected queued", status.State)
		}
		runSteps(t, w, "destroy alice", "destroy new")
	}})
}

func TestChangeWithoutALeaseIsSavedUntilItSupersedesTheOlderUpload(t *testing.T) {
	const threeRelays = "relay old\nrelay new\nrelay other\nuser alice old offline\nuser bob other\ncontacts alice bob\n"
	runStrictly(t, threeRelays, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "move alice new no_forward", "crash alice client.announce.after-upload for=1s")
		_ = w.Do("move alice other no_forward stay=0s") // The crash fails it.
		time.Sleep(time.Minute)
		for _, expected := range []client.ChangeState{client.ChangeStateSaved, client.ChangeStateQueued} {
			if status := getStatus(t, w, "alice"); status.State != expected {
				t.Errorf("the state is %q, expected %q", status.State, expected)
			}
			runSteps(t, w, "sync alice")
		}
	}})
}

func TestChangeOfLeaderRepeatsNothing(t *testing.T) {
	if !simtest.HasOverlay() {
		t.Skip("three-node relays need the runtime overlay")
	}
	for _, point := range []string{"before-release", "after-release", "before-report"} {
		t.Run(point, func(t *testing.T) {
			schedule := strings.Replace(withStandby, "relay new", "relay new nodes=3", 1)
			runStrictly(t, schedule+"1m crash new.leader relay.outbox."+point+" for=3m", simtest.Options{})
		})
	}
}

func TestChangeReachesEveryContactInTime(t *testing.T) {
	for name, schedule := range map[string]string{
		"holder dies during the hold, all devices off":   withStandby + "5m destroy new",
		"holder dies with its claim, all devices off":    withStandby + "1m crash new relay.outbox.before-release\n13m destroy new",
		"holder dies with a contact pending":             withStandby + "11m kill far for=10m\n15m destroy new",
		"holder's disk is full":                          withStandby + "11m full_disk new for=40m",
		"only holder's disk is full, device on":          onlineMover + "0s move alice new\n11m full_disk new for=40m",
		"holder cannot connect out, standby can":         withStandby + "1m no_outbound new",
		"new relay cannot connect out, old one can":      offlineMover + "0s no_outbound new\n1s move alice new",
		"only holder stops connecting out, device on":    onlineMover + "0s move alice new\n1m no_outbound new",
		"only holder loses its disk, device on":          onlineMover + "0s move alice new\n5m erase new",
		"crash after saving, sibling online":             twoDevices + "0s online alice.1\n1s crash alice.0 client.move.after-save\n2s move alice.0 new",
		"domain is missing at the release":               offlineMover + "0s move alice new\n11m no_dns far for=10m",
		"contact turns up after the release":             offlineMover + "user dave other offline\nknows dave alice\n0s move alice new\n1h import alice dave",
		"contact moves off a dead relay":                 onlineMover + "0s destroy far\n1m move alice new\n5m move carol second",
		"contact moves twice off dead relays":            onlineMover + "0s destroy far\n1m move alice new\n2m move carol second\n3m destroy second\n20m move carol spare",
		"holder loses its own mailboxes":                 offlineMover + "user dave new offline\ncontacts alice dave\n0s move alice new now\n10m erase new",
		"contact moves during the hold":                  onlineMover + "0s move alice new\n1m move carol second now",
		"move does not know the contact's waiting move":  offlineMover + "0s move carol second now\n5m destroy far\n10m move alice new",
		"unblocked after the release":                    offlineMover + "blocks alice carol\n0s move alice new\n1h unblock alice carol\n+1s sync alice",
		"blocked during the hold":                        withStandby + "5m block alice carol\n+1s sync alice",
		"two record relays are down":                     offlineMover + "0s move alice new\n5m kill second\n5m kill spare\n5m kill old",
		"three changes on two devices":                   twoDevices + "0s add alice.0 new\n4m move alice.1 second\n9m move alice.0 spare",
		"a new burst starts just before each release":    twoDevices + "0s move alice.0 new\n29s add alice.1 old\n77s move alice.0 second\n11m47s add alice.1 far\n23m44s move alice.0 second",
		"sibling uploads late":                           twoDevices + "0s crash alice.0 client.move.after-save\n1s move alice.0 new\n1m destroy alice.0\n20m online alice.1",
		"sibling has not fetched a contact's move":       twoDevices + "0s move carol second now\n4m add alice.0 new\n30m online alice.1",
		"concurrent changes":                             twoDevices + "0s add alice.0 new\n0s add alice.1 second",
		"only a sibling knows a contact":                 twoDevices + "user dave other offline\nknows dave alice\n0s import alice.0 dave\n0s add alice.0 new\n2m add alice.1 second",
		"first holder misses the second change":          offlineMover + "0s move alice new\n1m kill new for=5m\n2m move alice second",
		"first holder is hidden from the second change":  offlineMover + "0s move alice new\n2m move alice second no_forward",
		"sibling returns after the evidence has expired": twoDevices + "0s move alice.0 new\n2h sync alice.0\n3h jump 40d\n+1h sync alice.1",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, schedule, simtest.Options{}) })
	}
}

func TestOlderVersionOfABurstIsNotSent(t *testing.T) {
	for name, schedule := range map[string]string{
		"the third version is published and never uploaded": offlineMover +
			"0s move alice new\n4m add alice second\n5m crash alice client.move.after-publish\n+1s add alice spare\n6m destroy alice",
		"the standby misses a contact's move until the next burst": offlineMover +
			"0s move carol second\n9m add alice new\n20m move alice spare\n21m40s partition old for=2m\n23m add alice other",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, schedule, simtest.Options{}) })
	}
}

func TestNeitherClocksNorFurtherChangesPostponeTheRelease(t *testing.T) {
	const lookup = onlineMover + "0s destroy far\n1m move alice new\n40m move carol second\n"
	for name, schedule := range map[string]string{
		"holder's clock is set back":            offlineMover + "0s move alice new\n5m wrong_clock new -50h",
		"device's clock is years ahead":         onlineMover + "0s move alice new\n1m wrong_clock alice 40000h\n5m erase new",
		"device's clock was ahead at a lookup":  lookup + "15m wrong_clock alice 8760h for=10m",
		"device's clock was behind at a lookup": lookup + "15m wrong_clock alice -72h for=10m",
		"a move every 5 minutes":                offlineMover + "0s move alice new" + strings.Repeat("\n+5m move alice second\n+5m move alice new", 6),
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, schedule, simtest.Options{}, "update_late_recipient_without_relay") })
	}
}

func TestOnlyASiblingsChangeIsReportedAsFromAnotherDevice(t *testing.T) {
	var reported sync.Map
	const schedule = twoDevices + "0s online alice.0\n1s crash alice.0 client.move.after-publish for=1s\n2s move alice.0 new"
	runStrictly(t, schedule, simtest.Options{OnEvent: func(device string, event client.Event) {
		if changed, isChange := event.(client.AnnouncementChanged); isChange && changed.IsFromOtherDevice {
			reported.Store(device, true)
		}
	}})
	for device, expected := range map[string]bool{"alice.0": false, "alice.1": true} {
		if _, actual := reported.Load(device); actual != expected {
			t.Errorf("IsFromOtherDevice on %s is %t, expected %t", device, actual, expected)
		}
	}
}

func TestTwoRelaysMakeOneSetWithoutALease(t *testing.T) {
	const twoRelays = "relay old\nrelay new\nuser alice old devices=2 offline\nuser bob old\ncontacts alice bob\n"
	for name, steps := range map[string]string{
		"burst":             "0s move alice.0 new\n5m move alice.1 old\n9m add alice.0 new",
		"hidden first":      "0s move alice.0 new\n5m move alice.0 old no_forward",
		"concurrent change": "0s add alice.0 new\n0s add alice.1 old",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, twoRelays+steps, simtest.Options{}) })
	}
}

func TestAccountThatHidesFromOneOfThreeRecordRelaysKeepsTheLease(t *testing.T) {
	const threeRelays = "relay old\nrelay new\nrelay other\nuser alice old devices=2 offline\nuser bob other\ncontacts alice bob\n"
	for name, steps := range map[string]string{
		"concurrent moves after it": "0s move alice.0 new no_forward\n1m sync alice.1\n2m move alice.0 other\n2m add alice.1 other",
		"first holder dies":         "0s move alice.0 new no_forward\n1m add alice.0 other\n5m destroy new",
		"concurrent with a move":    "0s online alice.0\n0s online alice.1\n1s move alice.0 new\n2m move alice.0 old no_forward\n2m move alice.1 other",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, threeRelays+steps, simtest.Options{}) })
	}
}

func TestRestoredRelayGetsTheUpdateAgain(t *testing.T) {
	for name, schedule := range map[string]string{
		"restore, mover online":  onlineMover + "0s backup far\n1m move alice new\n2h restore far",
		"late restore":           onlineMover + "0s backup far\n1m move alice new\n9h restore far",
		"restore, mover returns": offlineMover + "0s backup far\n1m move alice new\n2h restore far\n5h sync alice",
		"empty disk":             onlineMover + "1m move alice new\n2h erase far\n3h sync carol",
		"dead relay":             onlineMover + "1m move alice new\n2h destroy far\n3h move carol second",
	} {
		t.Run(name, func(t *testing.T) { simtest.RunText(t, schedule, simtest.Options{}) })
	}
}

func getStatus(t *testing.T, w *simtest.World, device string) (status client.Status) {
	err := w.UseClient(device, func(ctx context.Context, profile *client.Client) (err error) {
		status, err = profile.GetStatus(ctx)
		return err
	})
	if err != nil {
		t.Error(err)
	}
	return status
}

func runSteps(t *testing.T, w *simtest.World, steps ...string) {
	for _, step := range steps {
		if err := w.Do(step); err != nil {
			t.Errorf("%s: %v", step, err)
		}
	}
}

func TestSleepingDeviceCannotRemoveTheLastLiveAddress(t *testing.T) {
	runStrictly(t, twoDevices, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice.0 new", "sync alice.1", "add alice.0 second", "move alice.0 old now")
		time.Sleep(time.Hour)
		runSteps(t, w, "jump 31d")
		if err := w.Do("remove alice.1 old"); err == nil || !strings.Contains(err.Error(), "last address") {
			t.Errorf("the stale removal returned %v, expected a refusal to remove the last address", err)
		}
		runSteps(t, w, "send bob alice")
	}})
}

func TestRestoredSoleDeviceRecoversItsLaterAddress(t *testing.T) {
	for name, steps := range map[string][]string{
		"old relay drains":  {"move alice new now"},
		"old relay is dead": {"move alice new now", "destroy old"},
		"no forwarding":     {"move alice new now no_forward"},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
				runSteps(t, w, append([]string{"backup alice"}, steps...)...)
				time.Sleep(time.Hour)
				runSteps(t, w, "restore alice")
				time.Sleep(time.Minute)
				_ = w.Do("sync alice") // A dead relay fails it.
				if addresses := getStatus(t, w, "alice").Addresses; len(addresses) != 1 || addresses[0].Domain() != w.GetDomain("new") {
					t.Errorf("the restored device has %v, expected the address on new", addresses)
				}
				runSteps(t, w, "send bob alice")
			}})
		})
	}
}

// The update is late in each case, because it was first stored on a relay that is gone.
func TestUnfetchedUpdateFollowsTheContact(t *testing.T) {
	for name, schedule := range map[string]string{
		"holder dies with its own mailboxes":    withStandby + "user dave new offline\ncontacts alice dave\n20m destroy new\n25m move dave spare",
		"contact leaves after a clean closure":  onlineMover + "0s move alice new\n32m notice far in=2h suggest=spare\n92m close far\n122m move carol spare stay=0s",
		"contact adds an address, relay closes": withStandby + "4m add carol spare\n30m notice far in=2h suggest=spare\n150m close far",
	} {
		t.Run(name, func(t *testing.T) {
			runStrictly(t, schedule, simtest.Options{}, "update_late_recipient_relay_down", "update_late_partition")
		})
	}
}

// The reset ends the links that other relays have opened to their witness, on which it could send.
func TestRelayThatCannotConnectOutIsNamed(t *testing.T) {
	simtest.RunText(t, offlineMover+"0s destroy old\n0s no_outbound new\n0s reset new\n1s move alice new", simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(time.Hour)
		if status := getStatus(t, w, "alice"); !strings.Contains(status.Problem, "new.test cannot reach") || status.Contacts.Reached != 0 || status.WaitingFor == "" {
			t.Errorf("status is %+v, expected nobody reached and the relay named", status)
		}
	}})
}

func TestRefusalOfARecordRelayReachesTheUser(t *testing.T) {
	// The records of two moves leave no room for those of a third.
	const schedule = "relay old\nrelay new\nrelay other\nuser alice old offline\nuser dave old offline\nuser bob other\n" +
		"user erin old offline\ncontacts bob alice dave erin\n0s move dave new\n90m move erin new\n3h move alice new"
	runStrictly(t, schedule, simtest.Options{
		ConfigureRelay: func(config *relay.Config) { config.Records.QuotaBytes = 4600 },
		Script: func(w *simtest.World) {
			time.Sleep(3*time.Hour + time.Minute)
			if problem := getStatus(t, w, "alice").Problem; !strings.Contains(problem, "refuses your records") || !strings.Contains(problem, "quota") {
				t.Errorf("the problem is %q, expected the refusal of a record relay", problem)
			}
		},
	})
}

func TestHiddenRelayIsNoRecordRelayAndNoHolder(t *testing.T) {
	const threeRelays = "relay old\nrelay new\nrelay other\nuser alice old offline\nuser bob other\ncontacts alice bob\n"
	for _, option := range []string{"no_forward", "retire_locator"} {
		t.Run(option, func(t *testing.T) {
			runStrictly(t, threeRelays, simtest.Options{Script: func(w *simtest.World) {
				if before := getStatus(t, w, "alice").RecordRelays; !slices.Contains(before, w.GetDomain("old")) {
					t.Errorf("the record relays are %q, expected the own relay in the third position", before)
				}
				runSteps(t, w, "no_outbound new for=5m", "move alice new "+option)
				if status := getStatus(t, w, "alice"); slices.Contains(status.RecordRelays, w.GetDomain("old")) || status.OutboxRelay != w.GetDomain("new") {
					t.Errorf("status is %+v, expected no role for the removed relay", status)
				}
			}})
		})
	}
}

func TestBurstWithoutALeaseDoesNotDependOnARelayThatWasLeft(t *testing.T) {
	const burst = "settings no_record_relays\n" + offlineMover + "0s move alice new\n5m move alice second\n"
	for name, fault := range map[string]string{
		"no fault":                       "",
		"it dies":                        "8m destroy new",
		"it cannot reach a contact":      "8m partition far from=new for=1h",
		"it is down across the release":  "11m30s kill new for=3m",
		"a contact's relay is down then": "11m30s kill far for=3m",
		"a third change":                 "9m move alice spare",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, burst+fault, simtest.Options{}) })
	}
}
