package simtest_test

import (
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/check"
	"example.org/vostok/internal/simtest"
)

func TestRelaysThatSuggestEachOtherCauseOneMoveADay(t *testing.T) {
	var mutex sync.Mutex
	var replacedDomains []string
	countMoves := func() int {
		mutex.Lock()
		defer mutex.Unlock()
		return len(replacedDomains)
	}
	simtest.RunText(t, `
		settings auto_move
		relay first
		relay second
		relay third
		user alice first
		0s notice first in=9d suggest=second
	`, simtest.Options{
		OnEvent: func(_ string, event client.Event) {
			if replaced, isReplacement := event.(client.AddressReplaced); isReplacement {
				mutex.Lock()
				defer mutex.Unlock()
				replacedDomains = append(replacedDomains, replaced.Address.Domain())
			}
		},
		Script: func(w *simtest.World) {
			time.Sleep(61 * time.Minute)
			// The first relay takes accounts again.
			if _, err := w.GetServer("first").SetShutdown(t.Context(), nil); err != nil {
				t.Error(err)
			}
			for _, step := range []struct {
				text          string
				expectedCount int
			}{
				{"notice second in=9d suggest=third", 1}, {"notice second in=9d suggest=first", 1}, {"jump 2d", 1}, {"notice second in=7d suggest=third", 2},
			} {
				if err := w.Do(step.text); err != nil {
					t.Error(err)
				}
				if time.Sleep(61 * time.Minute); countMoves() != step.expectedCount {
					t.Errorf("an hour after %q there were %d moves, expected %d", step.text, countMoves(), step.expectedCount)
				}
			}
		},
	})
}

func TestOfflineDeviceReplacesNoAddress(t *testing.T) {
	result := simtest.RunText(t, `
		settings auto_move partners
		relay own
		relay partner
		relay other
		user offline own
		user blocked own
		0s   partition offline
		0s   partition blocked from=own
		15m  jump 10d
		+30m sync blocked
	`, simtest.Options{})
	if count := result.Summary.Counters[check.CounterAutomaticMoves]; count != 0 {
		t.Errorf("there were %d automatic moves, expected none while the relay works", count)
	}
}
