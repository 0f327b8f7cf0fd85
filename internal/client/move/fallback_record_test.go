package move_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
	"example.org/vostok/internal/simtest"
)

const siblingsWithoutRecordRelays = "settings no_record_relays\n" + twoDevices

func TestSiblingsWithoutRecordRelaysMergeAfterTheirRelayDies(t *testing.T) {
	for name, steps := range map[string]string{
		"in one burst":                 "0s destroy old\n1m move alice.0 new stay=0s\n5m move alice.1 second stay=0s",
		"an hour apart":                "0s destroy old silent\n1m move alice.0 new stay=0s\n1h move alice.1 second stay=0s",
		"first move before the death":  "0s move alice.0 new\n30m destroy old\n1h move alice.1 second stay=0s",
		"one contact's relay has died": "0s destroy old\n1m move alice.0 new stay=0s\n30m destroy far silent\n1h move alice.1 second stay=0s",
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, siblingsWithoutRecordRelays+steps, simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(2 * time.Hour)
				runSteps(t, w, "sync alice.0", "send bob alice")
				requireAddressCount(t, w, "alice.0", 2)
				requireAddressCount(t, w, "alice.1", 2)
			}})
		})
	}
}

func requireAddressCount(t *testing.T, w *simtest.World, device string, expected int) {
	t.Helper()
	err := w.UseClient(device, func(_ context.Context, profile *client.Client) error {
		addresses, err := profile.ListAddresses()
		if len(addresses) != expected {
			t.Errorf("%s has the addresses %v, expected %d", device, addresses, expected)
		}
		return err
	})
	if err != nil {
		t.Error(err)
	}
}

func TestKnownIssueDeviceMissesAMoveOffAClosedRelay(t *testing.T) {
	simtest.RunText(t, siblingsWithoutRecordRelays, simtest.Options{Script: func(w *simtest.World) {
		runSteps(t, w, "move alice.0 new", "destroy old")
		err := w.Do("sync alice.1")
		addresses := getStatus(t, w, "alice.1").Addresses
		knownissue.ExpectFailure(t, addresses[0].Domain() == w.GetDomain("new"), "alice.1 has %v after a sync that returned %v", addresses, err)
	}})
}
