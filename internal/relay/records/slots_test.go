package records

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
)

func TestWritesSentInASlotCommitInThatSlot(t *testing.T) {
	s := slots{slotInterval}
	for offset := time.Duration(0); offset < 2*slotInterval; offset += 7 * time.Millisecond {
		now, domain := time.Unix(1e9, 0).Add(offset), fmt.Sprintf("relay%d.test", offset/time.Millisecond)
		sendDelay := s.computeSendDelay(now, domain)
		if commitDelay := s.computeCommitDelay(now, domain); min(sendDelay, commitDelay) <= 0 || max(sendDelay, commitDelay) > slotInterval {
			t.Fatalf("send delay is %v and commit delay %v, expected 0 to %v", sendDelay, commitDelay, slotInterval)
		}
		for _, latency := range []time.Duration{0, 30 * time.Millisecond, 150 * time.Millisecond} {
			if delay := s.computeCommitDelay(now.Add(sendDelay+latency), domain); delay > 50*time.Millisecond {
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

func TestBatcherKeepsEachCallersOperationsInOneRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("refused")
		var requestCount atomic.Int32
		apply := func(_ context.Context, domain string, operations []api.RecordOperation) (results []api.RecordResult, err error) {
			if requestCount.Add(1); domain == "down.test" {
				return nil, errRefused
			}
			if len(operations) > api.MaxRecordOperations || len(operations)%3 != 0 {
				t.Errorf("request has %d operations", len(operations))
			}
			for _, operation := range operations {
				results = append(results, api.RecordResult{ReplacedBytes: int(operation.KnownSequence)})
			}
			return results, nil
		}
		var b batcher
		var waits []func(context.Context) ([]api.RecordResult, error)
		for index := range uint64(30) {
			waits = append(waits, b.add("up.test", []api.RecordOperation{{KnownSequence: index}, {}, {KnownSequence: index + 100}}, time.Second, apply))
		}
		if _, err := b.add("down.test", make([]api.RecordOperation, 1), time.Second, apply)(t.Context()); !errors.Is(err, errRefused) {
			t.Errorf("error is %v, expected %v", err, errRefused)
		}
		for index, wait := range waits {
			if results, err := wait(t.Context()); err != nil || len(results) != 3 || results[0].ReplacedBytes != index || results[2].ReplacedBytes != index+100 {
				t.Errorf("caller %d got %v, %v", index, results, err)
			}
		}
		if requestCount.Load() != 3 {
			t.Errorf("batcher made %d requests, expected 3", requestCount.Load())
		}
	})
}
