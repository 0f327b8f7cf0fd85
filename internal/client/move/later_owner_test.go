package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/relay/server"
	"example.org/vostok/internal/simtest"
)

// The erased relay stands for a later owner of the domain. It would create an account at any login.
func TestSiblingThatMissedAMoveGivesALaterOwnerNoPassword(t *testing.T) {
	for _, firstStep := range []string{"sync alice.1", "online alice.1"} {
		t.Run(firstStep, func(t *testing.T) {
			runScriptWithoutVerdict(t, twoDevices, func(w *simtest.World) {
				runSteps(t, w, "sync alice.1")
				former := getStatus(t, w, "alice.0").Addresses[0]
				runSteps(t, w, "move alice.0 new now stay=30s")
				time.Sleep(time.Minute)
				runSteps(t, w, "jump 40d", "erase old")
				time.Sleep(time.Minute)
				runSteps(t, w, firstStep)
				time.Sleep(10 * time.Minute)
				if addresses := getStatus(t, w, "alice.1").Addresses; addresses[0].Domain() != w.GetDomain("new") {
					t.Errorf("alice.1 has the addresses %v, expected one on the new relay", addresses)
				}
				if info, err := w.GetServer("old").ManageAccount(t.Context(), server.AccountRequest{Address: former.String(), Action: server.AccountShow}); err == nil {
					t.Errorf("the later owner has the account %+v, expected no login", info)
				}
			})
		})
	}
}
