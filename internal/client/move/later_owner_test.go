package move_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/simtest"
	"example.org/vostok/relay"
)

func changeOwner(t *testing.T, w *simtest.World, name string) {
	if err := w.ChangeOwner(name); err != nil {
		t.Error(err)
	}
}

// hasAccount is for the relay of a later owner of the domain, which creates an account at any login.
func hasAccount(t *testing.T, w *simtest.World, domain string, former address.Address) bool {
	_, err := w.GetServer(domain).ManageAccount(context.WithoutCancel(t.Context()), relay.AccountRequest{Address: former.String(), Action: relay.AccountShow})
	return err == nil
}

func TestSiblingThatMissedAMoveGivesALaterOwnerNoPassword(t *testing.T) {
	for _, firstStep := range []string{"sync alice.1", "online alice.1"} {
		t.Run(firstStep, func(t *testing.T) {
			runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
				runSteps(t, w, "sync alice.1")
				former := getStatus(t, w, "alice.0").Addresses[0]
				runSteps(t, w, "move alice.0 new now stay=30s")
				time.Sleep(time.Minute)
				runSteps(t, w, "jump 40d")
				changeOwner(t, w, "old")
				time.Sleep(time.Minute)
				runSteps(t, w, firstStep)
				time.Sleep(10 * time.Minute)
				if addresses := getStatus(t, w, "alice.1").Addresses; addresses[0].Domain() != w.GetDomain("new") {
					t.Errorf("alice.1 has the addresses %v, expected one on the new relay", addresses)
				}
				if hasAccount(t, w, "old", former) {
					t.Errorf("the later owner has the account %s, expected no login", former)
				}
			})
		})
	}
}

// Without a progress record, and while its new relay is down, the device asks the earlier relay of its burst for evidence.
func TestMoverWithoutALeaseGivesALaterOwnerNoPassword(t *testing.T) {
	runScriptWithoutVerdict(t, "settings no_record_relays\n"+offlineMover, func(w *simtest.World) {
		runSteps(t, w, "move alice second stay=0s")
		former := getStatus(t, w, "alice").Addresses[0]
		runSteps(t, w, "move alice new stay=0s")
		time.Sleep(20 * time.Minute)
		runSteps(t, w, "jump 40d")
		changeOwner(t, w, "second")
		runSteps(t, w, "kill new for=1h")
		for range 3 {
			time.Sleep(time.Minute)
			_ = w.Do("sync alice") // It may fail at the new relay.
		}
		time.Sleep(time.Minute)
		if hasAccount(t, w, "second", former) {
			t.Errorf("the later owner has the account %s, expected no login", former)
		}
	})
}
