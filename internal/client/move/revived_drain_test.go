package move_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

// A merge keeps the draining address, whose relay then returns to a backup or a disk that has the drain.
// No device connects before that drain retires the address.
func TestReturningDeviceReactivatesAnAddressThatARevivedDrainHasRetired(t *testing.T) {
	for _, fault := range []string{"restore", "rollback"} {
		t.Run(fault, func(t *testing.T) { checkReactivation(t, fault) })
	}
}

func checkReactivation(t *testing.T, fault string) {
	steps := "0s add alice.0 new\n20m sync alice.1\n21m sync alice.1\n22m partition alice.1 for=5m\n23m remove alice.1 new stay=0s\n24m remove alice.0 old stay=0s\n" +
		"25m backup old\n30m online alice.0 for=30m\n30m online alice.1 for=30m\n70m " + fault + " old\n80m jump 15d\n90m jump 16d\n2h send bob alice\n130m online alice.0 for=30m"
	runScriptWithoutVerdict(t, twoDevices+steps, func(w *simtest.World) {
		time.Sleep(170 * time.Minute)
		if addresses := getStatus(t, w, "alice.0").Addresses; len(addresses) != 1 || addresses[0].Domain() != w.GetDomain("old") {
			t.Fatalf("alice has %v, expected only the address on old", addresses)
		}
		_ = w.Do("sync alice.0")
		err := w.UseClient("alice.0", func(_ context.Context, profile *client.Client) error {
			messages, err := profile.ListMessages(client.MessageQuery{IncomingOnly: true})
			if len(messages) != 1 {
				t.Errorf("alice has received %d messages, expected 1", len(messages))
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	})
}
