package move_test

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

func TestDrainOfAnAddressThatAMergeBringsBackIsStopped(t *testing.T) {
	simtest.RunText(t, twoDevices, simtest.Options{Script: func(w *simtest.World) {
		requireDrainCounts := func(expected map[string]uint64) {
			for relay, count := range expected {
				if status, err := w.GetServer(relay).GetStatus(context.Background()); err != nil || status.Drains != count {
					t.Errorf("%s has %d drains and the error %v, expected %d", relay, status.Drains, err, count)
				}
			}
		}
		runSteps(t, w, "add alice.0 new", "sync alice.1")
		time.Sleep(time.Hour)
		runSteps(t, w, "partition alice.1 for=10m", "remove alice.1 old stay=0s")
		time.Sleep(time.Hour)
		runSteps(t, w, "remove alice.0 new")
		requireDrainCounts(map[string]uint64{"old": 0, "new": 1})
		time.Sleep(20 * time.Minute)
		runSteps(t, w, "sync alice.1")
		requireDrainCounts(map[string]uint64{"old": 1, "new": 0})
	}})
}

// The second device cannot learn of Carol's move, because its update and the sync of the
// contact are lost with the relay old.
func TestBudgetHoldsWhenOnlyASiblingKnowsThatAContactMoved(t *testing.T) {
	runStrictly(t, twoDevices+"0s move carol second now\n5m sync alice.0\n6m destroy old\n7m move alice.0 new\n9m add alice.1 spare", simtest.Options{})
}
