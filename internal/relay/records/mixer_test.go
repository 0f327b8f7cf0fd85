package records

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
)

// mixerFixture answers each key with a record whose sequence is the key's first byte.
type mixerFixture struct {
	mixer   mixer
	batches [][]api.RecordOperation
}

func (f *mixerFixture) lookUp(t *testing.T, owner address.Address, keys ...byte) {
	var reads []api.RecordOperation
	for _, key := range keys {
		reads = append(reads, api.RecordOperation{Relay: "records.test", Key: record.Key{key}})
	}
	results, err := f.mixer.lookUp(t.Context(), owner, reads, time.Second, func(operations []api.RecordOperation) (results []api.RecordResult) {
		f.batches = append(f.batches, operations)
		for _, operation := range operations {
			results = append(results, api.RecordResult{Record: &record.Record{Sequence: uint64(operation.Key[0])}})
		}
		return results
	})
	if err != nil || len(results) != len(keys) {
		t.Errorf("lookUp returned %d results and %v, expected %d", len(results), err, len(keys))
	}
	for index, result := range results {
		if result.Record.Sequence != uint64(keys[index]) {
			t.Errorf("key %d got the record of key %d", keys[index], result.Record.Sequence)
		}
	}
}

func TestLookupsOfSeveralAccountsShareOneRequestWithoutRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f mixerFixture
		var accounts sync.WaitGroup
		accounts.Go(func() { f.lookUp(t, "a@own.test", 1, 2, 3) })
		accounts.Go(func() { f.lookUp(t, "b@own.test", 3, 4, 5) })
		accounts.Wait()
		if len(f.batches) != 1 || len(f.batches[0]) != 5 {
			t.Errorf("the record relay got %v, expected one request with 5 keys", f.batches)
		}
	})
}

func TestLookupsOfOneAccountAreCoveredByThoseOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f mixerFixture
		f.lookUp(t, "a@own.test", 1, 2, 3, 4, 5)
		f.lookUp(t, "b@own.test", 11, 12, 13)
		coverCount := 0
		for _, operation := range f.batches[1] {
			if operation.Key[0] <= 5 {
				coverCount++
			}
		}
		if len(f.batches[1]) != 6 || coverCount != 3 {
			t.Errorf("the second request has %d keys, %d of them cover; expected 6 and 3", len(f.batches[1]), coverCount)
		}
	})
}
