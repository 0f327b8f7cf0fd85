package slot

import (
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/timing"
)

func TestWritesSentInASlotCommitInThatSlot(t *testing.T) {
	for offset := time.Duration(0); offset < 2*interval; offset += 7 * time.Millisecond {
		now, domain := time.Unix(1e9, 0).Add(offset), fmt.Sprintf("relay%d.test", offset/time.Millisecond)
		s := New(clock.System(), domain)
		sendDelay := s.ComputeSendDelay(now, domain)
		if age := s.measureAge(now.Add(s.computeCommitDelay(now, false)), domain); age != 50*time.Millisecond {
			t.Fatalf("a step of a move commits %v after the slot, expected 50ms", age)
		}
		if commitDelay := s.computeCommitDelay(now, true); min(sendDelay, commitDelay) <= 0 || max(sendDelay, commitDelay) > interval {
			t.Fatalf("send delay is %v and commit delay %v, expected 0 to %v", sendDelay, commitDelay, interval)
		}
		for latencyMilliseconds, expectedMilliseconds := range map[int]int{0: 50, 30: 50, 60: 200, 150: 200} {
			latency, expected := time.Duration(latencyMilliseconds)*time.Millisecond, time.Duration(expectedMilliseconds)*time.Millisecond
			if age := latency + s.computeCommitDelay(now.Add(sendDelay+latency), true); age != expected {
				t.Fatalf("a write that arrives %v after the slot commits after %v, expected %v", latency, age, expected)
			}
		}
	}
}

func TestLoadMeterIsBusyOnlyUnderSustainedLoadOfSeveralCallers(t *testing.T) {
	for _, test := range []struct {
		callerCount  int
		gap          time.Duration
		expectedBusy bool
	}{{1, time.Millisecond, false}, {5, 2 * time.Second, false}, {5, 10 * time.Millisecond, true}} {
		var meter loadMeter
		now, isBusy := time.Unix(1e9, 0), false
		for index := range 100 {
			now = now.Add(test.gap)
			isBusy = meter.addRequest(now, fmt.Sprint(index%test.callerCount), time.Second)
		}
		if isBusy != test.expectedBusy {
			t.Errorf("%+v: isBusy is %v", test, isBusy)
		}
		if meter.addRequest(now.Add(time.Minute), "other", time.Second) {
			t.Errorf("%+v: the meter is busy after a quiet minute", test)
		}
	}
}

func TestLoadMeterStaysBusyBetweenTheRoundsOfHolders(t *testing.T) {
	var meter loadMeter
	start := time.Unix(1e9, 0)
	for round := range 4 {
		for index := range 30 {
			now := start.Add(time.Duration(round)*timing.RoundAlignment + time.Duration(index)*time.Millisecond)
			if isBusy := meter.addRequest(now, fmt.Sprint(index), interval); !isBusy && round > 0 {
				t.Fatalf("request %d of round %d does not wait for a slot", index, round)
			}
		}
	}
}
