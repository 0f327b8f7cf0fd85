package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

// Alice repairs the first restore of carol's relay. No holder reports the second one.
func TestSecondLossOfAnUnmonitoredUpdateIsRepaired(t *testing.T) {
	const afterExpiry = "90m restore far\n3h jump 33d\n+1m online alice for=30m"
	for name, steps := range map[string]string{
		"expired upload":    "1m move alice new\n30m restore far\n40m online alice for=30m\n" + afterExpiry,
		"unobserved repeat": "1m move alice new\n30m restore far\n50m sync alice stay=0s\n" + afterExpiry,
		"dead holder":       "1m add alice new\n30m restore far\n40m online alice for=30m\n85m destroy new\n90m restore far\n2h online alice for=1h",
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, offlineMover+"0s backup far\n"+steps, simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(4 * time.Hour)
				runSteps(t, w, "sync carol")
				requireContactDomain(t, w, "carol", "new")
			}})
		})
	}
}

func TestOneLossRepeatsAnUnmonitoredUpdateOnce(t *testing.T) {
	for name, steps := range map[string]string{
		"expired upload":          "1m move alice new\n30m restore far\n40m online alice for=30m\n3h jump 33d\n+1m online alice for=1h",
		"loss spans the expiry":   "1m move alice new\n3h jump 33d\n+1m restore far\n+5m send dave carol\n+10m online alice for=1h",
		"backup after the repeat": "1m move alice new\n30m restore far\n40m online alice for=30m\n80m backup far\n90m restore far\n3h jump 33d\n+1m online alice for=1h",
	} {
		t.Run(name, func(t *testing.T) {
			runStrictly(t, offlineMover+"user dave new\nknows dave carol\n0s backup far\n"+steps, simtest.Options{}, "update_late_recipient_relay_down", "update_late_calendar_jump")
		})
	}
}

func TestRestoreAfterTheExpiryLosesNoUpdate(t *testing.T) {
	result := runWithoutVerdict(t, offlineMover+"0s backup far\n1m move alice new\n3h jump 33d\n+1m restore far\n+10m online alice for=1h")
	if result.Summary.Promises.Reach.Violations != 0 {
		t.Errorf("the violations are %q, expected none", result.Violations)
	}
}

// The stored clock offset is still that of the slow clock.
func TestCorrectedClockHidesNoLossOfAnUpdate(t *testing.T) {
	const steps = "0s backup far\n0s wrong_clock alice -2h for=50m\n1m add alice new\n20m online alice for=10m\n40m destroy new\n60m restore far\n70m online alice for=1h"
	simtest.RunText(t, offlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(3 * time.Hour)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	}})
}

// Dave's relay returns after the second restore of carol's.
func TestLaterDeliveryHidesNoSecondLoss(t *testing.T) {
	result := runWithoutVerdict(t, network+"user alice old offline\nuser dave second\ncontacts alice carol dave\n"+
		"0s backup far\n0s kill second for=100m\n1m move alice new\n30m restore far\n40m online alice for=30m\n90m restore far\n3h jump 33d\n+1m online alice for=30m")
	if result.Summary.Promises.Reach.Violations != 0 {
		t.Errorf("the violations are %q, expected none", result.Violations)
	}
}

// Alice sees the delivery after the correction, with the stored offset of the slow clock. The backup has the update.
func TestCorrectedClockRepeatsNoUpdateAfterALosslessRestore(t *testing.T) {
	const steps = "0s wrong_clock alice -6h for=2m\n1m add alice new stay=0s\n6m online alice for=16m\n23m destroy new\n" +
		"29m online alice for=19m\n50m backup far\n51m restore far\n57m online alice for=40m"
	runScriptWithoutVerdict(t, offlineMover+steps, func(w *simtest.World) {
		time.Sleep(3 * time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Repaired != 0 {
			t.Errorf("the contacts are %+v, expected no repaired one", counts)
		}
	})
}
