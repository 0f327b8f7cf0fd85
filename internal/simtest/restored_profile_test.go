package simtest

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/client"
)

// Only the record relays have the addition, because the own relay was down.
func TestSyncOfARestoredProfileFindsAnAddedAddress(t *testing.T) {
	const text = `
settings final_phase=35m
relay home
relay added
relay r1
relay r2
user bob home offline
1m backup bob
2m kill home for=10m
3m add bob added stay=1m
8m restore bob
`
	countAddresses := func(w *World, shouldSync bool) (addressCount int) {
		requireNoError(w.UseClient("bob", func(ctx context.Context, bob *client.Client) error {
			if shouldSync {
				if err := bob.Sync(ctx); err != nil {
					return err
				}
			}
			status, err := bob.GetStatus(ctx)
			addressCount = len(status.Addresses)
			return err
		}))
		return addressCount
	}
	var countAfterSync, countAfterRun int
	RunText(t, text, Options{
		Script: func(w *World) {
			time.Sleep(20 * time.Minute)
			countAfterSync = countAddresses(w, true)
		},
		Inspect: func(w *World) { countAfterRun = countAddresses(w, false) },
	})
	if countAfterRun != 2 {
		t.Errorf("the profile has %d addresses after Run, expected 2", countAfterRun)
	}
	if countAfterSync != 2 {
		t.Errorf("the profile has %d addresses after Sync, expected 2", countAfterSync)
	}
}
