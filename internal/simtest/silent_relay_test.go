package simtest

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/internal/relay/counter"
)

// Run's steps hold locks that a move needs, and must not keep them while they wait for the silent relay.
// The users with an odd index have moved to that relay before, so it also holds their updates.
func TestRunningDeviceLeavesASilentRelayQuickly(t *testing.T) {
	const maxMeanDuration = 18 * time.Second // In virtual time. Retries with jitter make single moves vary.
	delays := []time.Duration{50 * time.Second, 65 * time.Second, 90 * time.Second, 2 * time.Minute}
	setup := "settings final_phase=15m\nrelay old\nrelay dying\nrelay new\nrelay r1\nrelay r2\nrelay r3\nuser bob r1\n"
	var steps string
	for index := range 2 * len(delays) {
		setup += fmt.Sprintf("user u%d %s devices=%d\ncontacts bob u%[1]d\n", index, []string{"dying", "old"}[index%2], 1+index/2%2)
		if index%2 == 1 {
			steps += fmt.Sprintf("0s move u%d dying\n", index)
		}
	}
	RunText(t, setup+steps, Options{Script: func(w *World) {
		time.Sleep(14 * time.Minute)
		requireNoError(w.Do("destroy dying silent"))
		var movers sync.WaitGroup
		var totalDuration atomic.Int64
		for index := range 2 * len(delays) {
			movers.Go(func() {
				time.Sleep(delays[index/2])
				start := time.Now()
				if err := w.Do(fmt.Sprintf("move u%d new", index)); err != nil {
					t.Errorf("the move of u%d has failed: %v", index, err)
				}
				totalDuration.Add(int64(time.Since(start)))
			})
		}
		movers.Wait()
		mean := time.Duration(totalDuration.Load()) / time.Duration(2*len(delays))
		if t.Logf("a move took %v on average", mean); mean > maxMeanDuration {
			t.Errorf("that exceeds %v", maxMeanDuration)
		}
	}})
}

// The relay that alice has moved to dies during the hold. Her next move takes over once the failover is due.
func TestFailoverAfterALostHolderAsksAboutFewContacts(t *testing.T) {
	const contactCount = 40
	setup := "settings final_phase=15m\nrelay old\nrelay dying\nrelay new\nrelay r1\nrelay r2\nrelay r3\nuser alice old offline\n"
	for index := range contactCount {
		setup += fmt.Sprintf("user u%d r1 offline\ncontacts alice u%[1]d\n", index)
	}
	RunText(t, setup+"0s move alice dying\n5m destroy dying\n", Options{Script: func(w *World) {
		time.Sleep(18 * time.Minute)
		before := counter.GetAll()
		requireNoError(w.Do("move alice new"))
		queryCount := counter.GetAll()["queries_received"] - before["queries_received"]
		time.Sleep(2 * time.Minute)
		storedCount := counter.GetAll()["stored_messages"] - before["stored_messages"]
		if queryCount == 0 || queryCount > contactCount/2 || storedCount < contactCount {
			t.Errorf("the move has asked about %d IDs and delivered %d updates, expected 1 to %d and %d", queryCount, storedCount, contactCount/2, contactCount)
		}
	}})
}
