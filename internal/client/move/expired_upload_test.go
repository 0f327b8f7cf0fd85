package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

// Carol's relay dies with the update, and no holder reports that any more when alice returns.
func TestDeathOfAContactsRelayIsNoticedAfterTheUploadHasExpired(t *testing.T) {
	for name, steps := range map[string]string{
		"contact has added an address": "5m add carol spare\n1h destroy far",
		"contact moves afterwards":     "1h destroy far\n2h move carol spare",
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, offlineMover+"0s move alice new\n"+steps+"\n3h jump 100d\n+1m online alice for=30m", simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(4 * time.Hour)
				_ = w.Do("sync carol") // The dead relay can fail it.
				requireContactDomain(t, w, "carol", "new")
			}})
		})
	}
}

func TestCleanShutdownCausesNoUpdateAfterTheUploadHasExpired(t *testing.T) {
	runStrictly(t, offlineMover+"0s notice far in=2h suggest=spare\n1m move alice new\n5m move carol spare\n2h close far\n3h jump 100d", simtest.Options{})
}

func TestRestoreOfAContactsRelayIsNoticedAfterTheUploadHasExpired(t *testing.T) {
	const steps = "0s backup far\n1m move alice new\n30m sync alice\n1h restore far\n3h jump 33d\n+1m online alice for=30m"
	simtest.RunText(t, offlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	}})
}
