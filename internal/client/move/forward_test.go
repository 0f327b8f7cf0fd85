package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

// Both move within one hold, so the update is stored on the relay that carol has left, which then closes.
func TestUpdateThatAClosedRelayDidNotPassOnIsSentAgain(t *testing.T) {
	const closing = onlineMover + "0s notice far in=1h suggest=spare\n1m move alice new\n"
	for name, steps := range map[string]string{
		"no forwarding":         "5m move carol spare no_forward\n1h close far",
		"restore of the target": "5m move carol spare\n6m backup spare\n1h close far\n90m restore spare\n2h sync alice",
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, closing+steps, simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(150 * time.Minute)
				runSteps(t, w, "sync carol")
				requireContactDomain(t, w, "carol", "new")
			}})
		})
	}
}

func TestContactsChangeAfterTheExpiryRepeatsNoForwardedUpdate(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n1h close far\n2h jump 35d\n+30m add carol second"
	simtest.RunText(t, onlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		if counts := getStatus(t, w, "alice").Contacts; counts.Redirected != 0 {
			t.Errorf("the contacts are %+v, expected no redirected one", counts)
		}
	}})
}

func TestUpdateThatWasForwardedToADeadRelayIsSentAgainAfterTheExpiry(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n1h close far\n110m destroy spare\n2h jump 35d\n+30m move carol second stay=1h"
	simtest.RunText(t, onlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		if counts := getStatus(t, w, "alice").Contacts; counts.Redirected != 1 || counts.Pending != 0 {
			t.Errorf("the contacts are %+v, expected a redirected one and no pending one", counts)
		}
	}})
}

func TestForwardIsRepeatedOnlyIfItsFormerTargetHasLostIt(t *testing.T) {
	const closing = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n6m backup spare\n1h close far\n"
	for steps, expected := range map[string]int{
		"2h jump 35d\n+1m partition alice for=1h\n+1m restore spare\n+28m move carol second stay=1h":      1,
		"2h jump 35d\n+1m partition alice for=1h\n+29m move carol second stay=1h\n+30m kill spare for=8m": 0,
	} {
		runScriptWithoutVerdict(t, onlineMover+closing+steps, func(w *simtest.World) {
			time.Sleep(5 * time.Hour)
			if counts := getStatus(t, w, "alice").Contacts; counts.Redirected != expected || counts.Pending != 0 {
				t.Errorf("the contacts are %+v, expected %d redirected ones and no pending one", counts, expected)
			}
		})
	}
}

func TestForwardToADeadRelayIsPending(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n1h close far\n110m destroy spare"
	runScriptWithoutVerdict(t, onlineMover+steps, func(w *simtest.World) {
		time.Sleep(3 * time.Hour)
		if counts := getStatus(t, w, "alice").Contacts; counts.Pending != 1 {
			t.Errorf("the contacts are %+v, expected a pending one", counts)
		}
	})
}

func TestForwardCountsAsReachedOnceItsTargetReturns(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n1h close far\n110m kill spare for=80m"
	simtest.RunText(t, onlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(5 * time.Hour)
		if counts := getStatus(t, w, "alice").Contacts; counts.Pending+counts.Redirected+counts.Repaired != 0 {
			t.Errorf("the contacts are %+v, expected only reached ones", counts)
		}
	}})
}

func TestContactsChangeRepeatsNoForwardedUpdate(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n1h close far\n2h add carol second"
	runScriptWithoutVerdict(t, onlineMover+steps, func(w *simtest.World) {
		time.Sleep(3 * time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Redirected != 0 {
			t.Errorf("the contacts are %+v, expected no redirected one", counts)
		}
	})
}

// Carol has applied the forward. After the expiry she leaves its target, which closes without having had contact with alice's relay.
func TestShutdownOfAForwardsTargetRepeatsNoUpdate(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n1h close far\n90m sync carol\n2h jump 35d\n" +
		"+1m partition alice for=1h\n+1m notice spare in=1h suggest=second\n+1m move carol second stay=30m\n+40m close spare"
	runScriptWithoutVerdict(t, onlineMover+steps, func(w *simtest.World) {
		time.Sleep(5 * time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Redirected != 0 {
			t.Errorf("the contacts are %+v, expected no redirected one", counts)
		}
	})
}

func TestForwardIsRepeatedAfterARollbackOfItsTargetButNotAfterARestart(t *testing.T) {
	const closing = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n6m backup spare\n1h close far\n"
	for fault, expected := range map[string]int{"90m rollback spare": 1, "90m kill spare for=5m": 0, "7m kill spare for=8m": 0} {
		t.Run(fault, func(t *testing.T) {
			runScriptWithoutVerdict(t, onlineMover+closing+fault, func(w *simtest.World) {
				time.Sleep(3 * time.Hour)
				if counts := getStatus(t, w, "alice").Contacts; counts.Redirected != expected || counts.Pending != 0 {
					t.Errorf("the contacts are %+v, expected %d redirected ones and no pending one", counts, expected)
				}
			})
		})
	}
}

// The forward waits for its target until after the snapshot.
func TestRollbackToJustBeforeAForwardRepeatsIt(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m move alice new\n5m move carol spare\n6m partition spare from=far for=30m\n30m backup spare\n1h close far\n90m rollback spare"
	runScriptWithoutVerdict(t, onlineMover+steps, func(w *simtest.World) {
		time.Sleep(3 * time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Redirected != 1 {
			t.Errorf("the contacts are %+v, expected a redirected one", counts)
		}
	})
}

// Alice's first request only makes her relay probe the former target, and nothing else causes a second one.
func TestRunningDeviceAsksAgainAboutTheFormerTargetOfAForward(t *testing.T) {
	const steps = "0s notice far in=1h suggest=spare\n1m add alice new\n5m move carol spare\n1h close far\n70m online alice for=30m\n110m destroy spare\n" +
		"111m kill new for=1m\n111m kill old for=1m\n2h jump 31d\n+5m move carol second stay=30m\n+40m online alice for=90m"
	runScriptWithoutVerdict(t, offlineMover+steps, func(w *simtest.World) {
		time.Sleep(5 * time.Hour)
		_ = w.Do("sync carol") // The dead relays can fail it.
		requireContactDomain(t, w, "carol", "new")
	})
}

// Dave had left spare before the forward, which he has applied.
func TestRestoreOfAnEarlierRelayRepeatsNoForwardedUpdate(t *testing.T) {
	const steps = "user dave spare offline\ncontacts alice dave\n0s move dave far now\n0s backup spare\n20m notice far in=1h suggest=second\n21m move alice new\n25m move dave second\n25m move carol second\n" +
		"80m close far\n100m sync dave\n110m restore spare\n2h jump 35d\n+30m move dave other stay=1h"
	runScriptWithoutVerdict(t, onlineMover+steps, func(w *simtest.World) {
		time.Sleep(5 * time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Redirected != 0 {
			t.Errorf("the contacts are %+v, expected no redirected one", counts)
		}
	})
}

// A change that hides the list replaces the IDs, and its drain forwards none.
func TestHiddenMoveRepeatsOnlyAnUpdateThatWasNotFetchedBefore(t *testing.T) {
	for steps, expected := range map[string]int{
		"15m sync carol\n20m move carol spare no_forward now":                               0,
		"15m sync carol\n20m move carol spare retire_locator now":                           0,
		"15m sync carol\n20m move carol spare no_forward\n25m move carol second no_forward": 0,
		"5m move carol spare no_forward":                                                    1,
	} {
		t.Run(steps, func(t *testing.T) {
			schedule := onlineMover + "0s notice far in=1h suggest=spare\n1m move alice new\n" + steps + "\n1h close far"
			simtest.RunText(t, schedule, simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(165 * time.Minute)
				if counts := getStatus(t, w, "alice").Contacts; counts.Redirected != expected || counts.Pending != 0 {
					t.Errorf("the contacts are %+v, expected %d redirected ones and no pending one", counts, expected)
				}
			}})
		})
	}
}
