package move_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

func requireRefusal(t *testing.T, w *simtest.World, step, expected string) {
	t.Helper()
	if err := w.Do(step); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%q returned %v, expected an error with %q", step, err, expected)
	}
}

// requireContactDomain fails t unless the first address that device has for alice is on relay.
func requireContactDomain(t *testing.T, w *simtest.World, device, relay string) {
	t.Helper()
	err := w.UseClient(device, func(_ context.Context, profile *client.Client) error {
		contact, err := profile.FindContact("alice")
		if err == nil && contact.Addresses[0].Domain() != w.GetDomain(relay) {
			t.Errorf("%s has %v for alice, expected the first address on %s", device, contact.Addresses, relay)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestRemovalOfTheLastWorkingAddressIsRefused(t *testing.T) {
	runStrictly(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice new", "destroy old")
		requireRefusal(t, w, "remove alice new", "no remaining address")
		requireRefusal(t, w, "move alice old", "no remaining address")
		runSteps(t, w, "remove alice old", "send bob alice")
	}})
}

func TestOfflineRemovalOfTheLastWorkingAddressIsUndone(t *testing.T) {
	simtest.RunText(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice new", "partition alice for=30m", "remove alice new stay=0s", "destroy old")
		time.Sleep(time.Hour)
		_ = w.Do("sync alice") // The dead relay fails it.
		time.Sleep(20 * time.Minute)
		requireContactDomain(t, w, "bob", "new")
		if drains := getStatus(t, w, "alice").Drains; len(drains) > 0 {
			t.Errorf("the drains are %+v, expected none", drains)
		}
	}})
}

func TestMergeOfConflictingRemovalsKeepsTheWorkingAddress(t *testing.T) {
	for name, loss := range map[string]string{"retired": "jump 32d", "dead": "destroy old"} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, twoDevices, simtest.Options{Script: func(w *simtest.World) {
				runSteps(t, w, "add alice.0 new", "sync alice.1", "partition alice.1 for=10m", "remove alice.1 new stay=0s")
				time.Sleep(20 * time.Minute)
				runSteps(t, w, "remove alice.0 old")
				time.Sleep(7 * time.Hour)
				runSteps(t, w, loss)
				time.Sleep(time.Hour)
				_ = w.Do("sync alice.1") // The lost address can fail it.
				time.Sleep(20 * time.Minute)
				requireContactDomain(t, w, "bob", "new")
				runSteps(t, w, "send bob alice")
			}})
		})
	}
}

func TestLocatorIsNotRetiredWithAnAddressThatItNames(t *testing.T) {
	runStrictly(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice new")
		requireRefusal(t, w, "move alice new retire_locator", "another relay")
		runSteps(t, w, "move alice second retire_locator", "move alice second retire_locator")
	}})
}

func TestRemovalsThatLeaveOnlyADeadAddressAreUndone(t *testing.T) {
	for name, device := range map[string]string{"one offline device": "alice.1", "two devices": "alice.0"} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, twoDevices, simtest.Options{Script: func(w *simtest.World) {
				runSteps(t, w, "add alice.0 new", "add alice.0 second", "sync alice.1", "partition alice.1 for=30m",
					"remove alice.1 new stay=0s", "remove "+device+" old stay=0s", "destroy old", "destroy second")
				time.Sleep(time.Hour)
				_ = w.Do("sync alice.1") // The dead relays fail it.
				time.Sleep(30 * time.Minute)
				requireContactDomain(t, w, "bob", "new")
			}})
		})
	}
}

func TestShortOutageRevertsNoMergeOnAThirdDevice(t *testing.T) {
	const threeDevices = network + "user alice old devices=3 offline\ncontacts alice bob\n"
	simtest.RunText(t, threeDevices, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice.0 new", "sync alice.1", "sync alice.2", "partition alice.1 for=3m", "remove alice.1 new stay=0s")
		time.Sleep(4 * time.Minute)
		runSteps(t, w, "remove alice.0 old", "sync alice.1")
		time.Sleep(20 * time.Minute)
		runSteps(t, w, "kill old for=2m")
		_ = w.Do("sync alice.2") // The stopped relay fails it.
		time.Sleep(20 * time.Minute)
		requireContactDomain(t, w, "bob", "old")
	}})
}

func TestNoForwardWithinARelayLeavesItsLaterDrainForwarding(t *testing.T) {
	simtest.RunText(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice old", "move alice old no_forward", "move alice new")
		if drains := getStatus(t, w, "alice").Drains; len(drains) != 2 || drains[0].Forwarding == drains[1].Forwarding {
			t.Errorf("the drains are %+v, expected one of two to forward", drains)
		}
	}})
}

// alice.1 has merged, verified and announced the list before alice.0 sees it.
func TestShortOutageRevertsNoMergeThatASiblingHasVerified(t *testing.T) {
	simtest.RunText(t, twoDevices, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "add alice.0 new", "sync alice.1", "partition alice.1 for=3m", "remove alice.1 new stay=0s")
		time.Sleep(4 * time.Minute)
		runSteps(t, w, "remove alice.0 old stay=0s", "sync alice.1")
		time.Sleep(20 * time.Minute)
		runSteps(t, w, "kill old for=2m")
		_ = w.Do("sync alice.0") // The stopped relay fails it.
		time.Sleep(20 * time.Minute)
		requireContactDomain(t, w, "bob", "old")
	}})
}

func TestUnverifiedRemovalIsUndoneAlthoughADrainingRelayHoldsIt(t *testing.T) {
	simtest.RunText(t, offlineMover+"0s move alice new\n1m add alice second\n30m destroy second\n31m kill new for=5m\n32m remove alice new stay=0s\n40m online alice",
		simtest.Options{Script: func(w *simtest.World) {
			time.Sleep(80 * time.Minute)
			requireContactDomain(t, w, "bob", "new")
		}})
}
