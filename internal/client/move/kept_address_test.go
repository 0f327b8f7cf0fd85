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
