package slot

import (
	"fmt"
	"testing"
	"time"

	"example.org/vostok/internal/clock"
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
		for _, latency := range []time.Duration{0, 30 * time.Millisecond, 150 * time.Millisecond} {
			if delay := s.computeCommitDelay(now.Add(sendDelay+latency), true); delay > 50*time.Millisecond {
				t.Fatalf("a write that arrives %v after the slot waits %v, expected at most 50ms", latency, delay)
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
