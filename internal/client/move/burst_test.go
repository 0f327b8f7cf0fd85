package move_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/vostok/internal/simtest"
)

func TestOnlyTheNewestUploadIsSentIfTheLastChangeIsNeverUploaded(t *testing.T) {
	const crash = "\n6m crash alice client.move.after-publish\n+1s move alice other\n7m destroy alice"
	for name, changes := range map[string]string{
		"three holders":         "0s move alice new\n2m move alice second\n4m move alice spare",
		"in reverse order":      "0s move alice spare\n2m move alice second\n4m move alice new",
		"holders with standbys": "0s add alice new\n1m add alice second\n2m move alice spare\n3m add alice far",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, offlineMover+changes+crash, simtest.Options{}) })
	}
}

func TestHoldersWithoutALeaseSendOneUpdate(t *testing.T) {
	const twoRelays = "relay old\nrelay new\nuser alice old offline\nuser bob old\ncontacts alice bob\n"
	for name, steps := range map[string]string{
		"first holder misses the second change": "0s move alice new\n1m kill new for=30m\n2m move alice old",
		"holder returns after a failover":       "0s move alice new\n1m kill new for=40m\n2m online alice for=25m",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, twoRelays+steps, simtest.Options{}) })
	}
}

// The relay of the contact stores the update, and crashes before its reply. When it returns,
// the standby reaches it first.
func TestUnconfirmedUpdateIsNotRepeatedAfterALongOutage(t *testing.T) {
	const schedule = network + "user alice old offline\ncontacts alice carol\n0s add alice new\n" +
		"11m crash far relay.inbound.after-commit for=20m\n31m partition new from=far for=3m"
	runStrictly(t, schedule, simtest.Options{})
}

func TestBurstThatHidesFromItsRecordRelaysCostsOneSet(t *testing.T) {
	for name, hiddenIndexes := range map[string][]int{"first and second": {0, 1}, "first and third": {0, 2}, "second and third": {1, 2}, "all": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runStrictly(t, "relay a\nrelay b\nrelay c\n"+offlineMover, simtest.Options{Script: func(w *simtest.World) {
				recordRelays := getStatus(t, w, "alice").RecordRelays
				others := slices.DeleteFunc([]string{"a", "b", "c", "new", "second"}, func(name string) bool { return slices.Contains(recordRelays, w.GetDomain(name)) })
				runSteps(t, w, "move alice "+others[0])
				for _, index := range hiddenIndexes {
					runSteps(t, w, "add alice "+strings.TrimSuffix(recordRelays[index], ".test"))
				}
				runSteps(t, w, "move alice "+others[1]+" retire_locator")
			}})
		})
	}
}

func TestChangeSavedOfflineUnderASlowClockKeepsItsHold(t *testing.T) {
	runStrictly(t, withStandby+"40m wrong_clock alice -20m\n40m partition alice for=3m\n+1s remove alice old stay=0s\n44m sync alice\n47m move alice second", simtest.Options{})
}
