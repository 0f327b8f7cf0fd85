package records

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
)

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
