package check

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/sim/history"
)

// runCases checks each edited history on one host, and with each user on a host
// of their own. Exactly the expected promises must have violations.
func runCases(t *testing.T, expected []string, cases map[string]func(*fixture)) {
	for name, edit := range cases {
		for _, hostCount := range []uint32{1, 4} {
			t.Run(fmt.Sprintf("%s/%d hosts", name, hostCount), func(t *testing.T) {
				f := newFixture()
				edit(f)
				promises := f.checkHosts(t, hostCount).Promises
				var actual []string
				for _, promise := range promises.List() {
					if promise.Violations > 0 {
						actual = append(actual, promise.Name)
					}
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("violated promises are %q, expected %q: %+v", actual, expected, promises)
				}
			})
		}
	}
}

func TestCorrectHistoriesPass(t *testing.T) {
	runCases(t, nil, map[string]func(*fixture){
		"unedited":                    func(*fixture) {},
		"crash hid ChangeSaved":       func(f *fixture) { f.removeAll(history.ChangeSaved) },
		"crash hid the last save":     func(f *fixture) { f.removeLast(history.ChangeSaved, moverUser) },
		"crash hid the device events": func(f *fixture) { f.removeAll(history.ContactUpdated, history.ChatStored) },
		"restart repeats the save after a replacement of record relays": func(f *fixture) {
			f.add(history.Event{Kind: history.ChangeRequested, At: 9 * time.Minute, Version: finalVersion + 9, List: finalList},
				history.Event{Kind: history.ChangeSaved, At: 9 * time.Minute, Version: finalVersion + 9, List: finalList})
		},
		"second upload was cancelled": func(f *fixture) {
			f.add(history.Event{Kind: history.AnnouncementUploaded, Message: 2, Version: finalVersion, Count: 1},
				history.Event{Kind: history.AnnouncementCancelled, Message: 2})
		},
		"drain forwarded the update": func(f *fixture) {
			forwarded := makeUpdate(offlineUser)
			forwarded.Mailbox++
			f.add(forwarded)
		},
		"outage explains the delay": func(f *fixture) {
			f.find(history.UpdateFetched, offlineUser).Reference = 80 * time.Minute
			f.add(makeRelayFault(blockedUser, 10*time.Minute, time.Hour, 0))
		},
		"contact has no mailbox left": func(f *fixture) {
			f.removeLast(history.UpdateFetched, offlineUser)
			f.plan.unreachable = []uint32{offlineUser}
		},
		"lost device lacks the chat": func(f *fixture) {
			f.removeLast(history.ChatStored, moverUser)
			f.removeLast(history.ChatAudited, moverUser)
			f.add(history.Event{Kind: history.DeviceLost, Device: 1})
		},
	})
}

func TestReachViolationsAreCaught(t *testing.T) {
	runCases(t, []string{"reach"}, map[string]func(*fixture){
		"update is missing": func(f *fixture) { f.removeLast(history.UpdateFetched, offlineUser) },
		"update has an older list": func(f *fixture) {
			stale := f.find(history.UpdateFetched, offlineUser)
			stale.Version, stale.List = firstVersion, firstList
		},
		"update is late for the first change": func(f *fixture) { f.find(history.UpdateFetched, offlineUser).Reference = 32 * time.Minute },
		"update is unreadable":                func(f *fixture) { f.find(history.UpdateFetched, offlineUser).Flags = history.Unreadable },
		"online device applies late":          func(f *fixture) { f.find(history.ContactUpdated, onlineUser).At = time.Hour },
		"device never applies": func(f *fixture) {
			f.removeLast(history.ContactUpdated, onlineUser)
			f.removeLast(history.ContactAudited, onlineUser)
		},
		"crash after the save and nothing is sent": func(f *fixture) {
			f.removeAll(history.ChangeSaved, history.AnnouncementUploaded, history.UpdateFetched)
		},
		"fault after the deadline excuses nothing": func(f *fixture) {
			f.find(history.UpdateFetched, offlineUser).Reference = 80 * time.Minute
			f.add(makeRelayFault(blockedUser, 50*time.Minute, 70*time.Minute, 0))
		},
	})
}

func TestRepeatedSaveThatRestoresAnAnnouncedListIsOwed(t *testing.T) {
	f := newFixture()
	f.add(history.Event{Kind: history.ChangeRequested, At: 8 * time.Minute, Version: finalVersion + 1, List: firstList},
		history.Event{Kind: history.ChangeRequested, At: 9 * time.Minute, Version: finalVersion + 9, List: finalList},
		history.Event{Kind: history.ChangeSaved, At: 9 * time.Minute, Version: finalVersion + 9, List: finalList})
	if reach := f.checkHosts(t, 1).Promises.Reach; reach.Violations != 2 {
		t.Errorf("reach is %+v, expected a violation for each of the 2 contacts", reach)
	}
}

func TestRegressionsAreCaught(t *testing.T) {
	storeList := func(version uint32, list uint64) func(*fixture) {
		return func(f *fixture) {
			f.add(history.Event{Kind: history.ContactUpdated, At: time.Hour, User: onlineUser, Version: version, List: list})
		}
	}
	runCases(t, []string{"no_regression"}, map[string]func(*fixture){
		"replay restores an older list": storeList(firstVersion, firstList),
		"tie replaces the list":         storeList(finalVersion, firstList),
		"forged list is stored":         storeList(finalVersion+1, 0xBAD),
	})
}

func TestDrainViolationsAreCaught(t *testing.T) {
	runCases(t, []string{"drain"}, map[string]func(*fixture){
		"no device has the message": func(f *fixture) { f.removeAll(history.ChatStored, history.ChatAudited) },
		"one device lacks the message": func(f *fixture) {
			f.removeLast(history.ChatStored, moverUser)
			f.removeLast(history.ChatAudited, moverUser)
		},
		"message was stored and then lost": func(f *fixture) { f.removeLast(history.ChatAudited, moverUser) },
		"message was stored twice":         func(f *fixture) { f.add(*f.find(history.ChatStored, moverUser)) },
		"inbox has the message twice":      func(f *fixture) { f.add(*f.find(history.ChatAudited, moverUser)) },
		"recipient was never audited": func(f *fixture) {
			f.add(history.Event{Kind: history.ChatSent, User: onlineUser, Peer: offlineUser, Message: chatMessage + 1})
		},
	})
}

func TestBudgetViolationsAreCaught(t *testing.T) {
	runCases(t, []string{"budget"}, map[string]func(*fixture){
		"too many chunks": func(f *fixture) { f.find(history.AnnouncementUploaded, moverUser).Count = 2 },
		"sibling uploads a second set": func(f *fixture) {
			f.add(history.Event{Kind: history.AnnouncementUploaded, Device: 1, Message: 2, Version: finalVersion, Count: 1})
		},
		"save that is recorded again is no second burst": func(f *fixture) {
			f.add(history.Event{Kind: history.ChangeSaved, At: 20 * time.Minute, Version: finalVersion, List: finalList},
				history.Event{Kind: history.AnnouncementUploaded, At: 20 * time.Minute, Message: 2, Version: finalVersion, Count: 1})
		},
		"same set is on two relays": func(f *fixture) {
			f.add(history.Event{Kind: history.AnnouncementReleased, At: time.Hour, Message: 1, Mailbox: 5, Version: finalVersion, Count: 1})
		},
		"contact gets a set that no device saw": func(f *fixture) {
			second := makeUpdate(offlineUser)
			second.Message, second.UID = 10, 2
			f.add(second)
		},
	})
}

func TestPrivacyViolationsAreCaught(t *testing.T) {
	runCases(t, []string{"privacy"}, map[string]func(*fixture){
		"update names another recipient": func(f *fixture) { f.find(history.UpdateFetched, offlineUser).Flags |= history.RevealsRecipient },
		"blocked contact gets an update": func(f *fixture) { f.add(makeUpdate(blockedUser)) },
	})
}

func TestFiguresDoNotDependOnHostCount(t *testing.T) {
	for _, hostCount := range []uint32{1, 2, 4} {
		summary := newFixture().checkHosts(t, hostCount)
		actual := fmt.Sprint(summary.ContactDeliveries, summary.Promises.Reach.Checked, summary.Promises.Drain.Checked,
			summary.Promises.Budget.Checked, summary.SaveToApplied.Count(), summary.SaveToApplied.Max, summary.ChatLatency.Max)
		if expected := "2 2 1 1 4 16m2s 1s"; actual != expected {
			t.Errorf("%d hosts: figures are %q, expected %q", hostCount, actual, expected)
		}
	}
}

func TestUnappliedChangeHasInfiniteLatency(t *testing.T) {
	f := newFixture()
	f.removeAll(history.ContactUpdated, history.ContactAudited)
	if maximum := f.checkHosts(t, 1).SaveToApplied.ComputeQuantile(1); !math.IsInf(maximum, 1) {
		t.Errorf("maximum is %g s, expected infinity", maximum)
	}
}

// newWideFixture has contactCount offline contacts, of which the first
// missingCount lack the update.
func newWideFixture(contactCount, missingCount int) *fixture {
	f := newFixture()
	for index := range contactCount {
		contact := uint32(blockedUser + 1 + index)
		f.plan.eligible = append(f.plan.eligible, contact)
		if index >= missingCount {
			f.add(makeUpdate(contact))
		}
	}
	return f
}

func TestMergedHostsCountMissingDeliveriesExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		missingCount := rapid.IntRange(0, 1000).Draw(t, "missingCount")
		hostCount := rapid.Uint32Range(1, 7).Draw(t, "hostCount")
		if reach := newWideFixture(1000, missingCount).checkHosts(t, hostCount).Promises.Reach; reach.Violations != int64(missingCount) {
			t.Fatalf("result is %+v, expected %d violations", reach, missingCount)
		}
	})
}

func TestLatencyBetweenHostsCountsFromTheReleaseOfTheBurst(t *testing.T) {
	latencies := newFixture().checkHosts(t, 2).ReleaseToApplied
	if longest := latencies.ComputeQuantile(1); latencies.Count() != 4 || longest > 2.1 {
		t.Errorf("the longest of %d latencies is %v s, expected 4 of 2 s", latencies.Count(), longest)
	}
}

func TestSummarySizeIsBounded(t *testing.T) {
	f := newWideFixture(50_000, 25_000)
	summary := f.checkHost(t, 0, 2)
	// Latencies from 1 ms to 3 years fill every bucket.
	for latency := firstBucketLimit; latency < 3*365*24*time.Hour; latency += latency / 50 {
		for _, histogram := range []*Histogram{&summary.SaveToApplied, &summary.ReleaseToApplied, &summary.ChatLatency} {
			histogram.AddInterval(0, latency)
		}
	}
	if encoded, err := json.Marshal(summary); err != nil || len(encoded) > 45_000 {
		t.Errorf("summary has %d bytes, expected at most 45,000; error %v", len(encoded), err)
	}
}

func TestQuantileIsATightUpperBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Int64Range(int64(time.Millisecond), int64(1000*time.Hour)), 1, 200).Draw(t, "samples")
		fraction := rapid.Float64Range(0.01, 1).Draw(t, "fraction")
		var halves [2]Histogram
		for index, sample := range samples {
			halves[index%2].AddInterval(0, time.Duration(sample))
		}
		halves[0].Merge(halves[1])
		slices.Sort(samples)
		expected := time.Duration(samples[int(math.Ceil(fraction*float64(len(samples))))-1]).Seconds()
		if actual := halves[0].ComputeQuantile(fraction); actual < expected*0.999999 || actual > expected*1.040001 {
			t.Fatalf("quantile is %g s, expected %g s to 4%% more", actual, expected)
		}
	})
}

func BenchmarkCheckMillionDeliveries(b *testing.B) {
	f := newWideFixture(1_000_000, 0)
	for b.Loop() {
		f.checkHosts(b, 1)
	}
}
