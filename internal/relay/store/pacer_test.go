package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerDelaysOnlyFrequentSharedRounds(t *testing.T) {
	const interval = 10 * time.Millisecond
	pacer, now := Pacer{Interval: interval}, time.Unix(1, 0)
	for _, phase := range []struct {
		name          string
		gap           time.Duration
		rounds        int
		memberCount   int
		expectedDelay time.Duration
	}{
		{"burst", 0, pacerBurst, 5, 0},
		{"after the burst", 0, 1, 5, interval},
		{"paced", interval, 1000, 5, interval},
		{"sequential caller", 0, 1000, 1, 0},
		{"after a quiet period", 2 * pacerBurst * interval, 1, 5, 0},
		{"low rate", interval, 1000, 5, 0},
	} {
		for range phase.rounds {
			now = now.Add(phase.gap)
			pacer.RecordRound(now, phase.memberCount)
		}
		if delay := pacer.GetNextStart().Sub(now); delay != phase.expectedDelay {
			t.Errorf("%s: delay is %v, expected %v", phase.name, delay, phase.expectedDelay)
		}
	}
}

func TestUrgentRequestEndsPacedWait(t *testing.T) {
	for name, test := range map[string]struct {
		first, second request
		expected      time.Duration
	}{
		"ordinary":         {request{}, request{}, pacedGroupInterval},
		"urgent first":     {request{isUrgent: true}, request{}, 0},
		"urgent second":    {request{}, request{isUrgent: true}, 0},
		"both delayed":     {request{maxDelay: time.Minute}, request{maxDelay: time.Second}, time.Second},
		"only one delayed": {request{maxDelay: time.Minute}, request{}, pacedGroupInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start := &Store{requests: make(chan *request, 1)}, time.Now()
			s.requests <- &test.second
			s.collectRequests(&test.first, start.Add(pacedGroupInterval))
			if elapsed := time.Since(start); elapsed != test.expected {
				t.Errorf("%s: waited %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}
