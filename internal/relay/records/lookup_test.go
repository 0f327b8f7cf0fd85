package records

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/budget"
)

const testMemoryBytes = 1 << 20

var errUnreachable = errors.New("connection refused")

// lookupFixture connects a lookupService to the subscriptions of one record relay.
type lookupFixture struct {
	t       *testing.T
	service *lookupService

	mutex         sync.Mutex
	subscriptions *subscriptions
	sequences     map[record.Key]uint64
	// losesResponse makes the next poll fail after its effect.
	isDown, losesResponse, lacksPolls bool
	readBatches                       [][]api.RecordOperation
	pollCount                         int
}

func runLookupTest(t *testing.T, limitBytes int64, test func(*lookupFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &lookupFixture{t: t, subscriptions: newSubscriptions(testMemoryBytes), sequences: map[record.Key]uint64{}}
		f.service = newLookupService(f, clock.System(), limitBytes)
		defer f.service.stop()
		test(f)
	})
}

func (f *lookupFixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *lookupFixture) sendPoll(_ context.Context, _ string, request changePoll) (changePoll, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pollCount++; f.isDown {
		return changePoll{}, errUnreachable
	} else if f.lacksPolls {
		return changePoll{isReset: true}, nil
	}
	response := f.subscriptions.answerPoll("own.test", request, time.Now())
	if f.losesResponse {
		f.losesResponse = false
		return changePoll{}, errUnreachable
	}
	return decodePoll(response.encode())
}

func (f *lookupFixture) MeterResults(ctx context.Context, _ budget.Owner) (context.Context, *ResultMeter) {
	return ctx, nil
}

func (f *lookupFixture) ExchangeBatch(_ context.Context, operations []api.RecordOperation) (results []api.RecordResult) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(operations) > 0 {
		f.readBatches = append(f.readBatches, operations)
	}
	for _, operation := range operations {
		sequence := f.sequences[operation.Key]
		result := buildReadResult(sequence, &record.Record{Sequence: sequence, Ciphertext: make([]byte, 1000)}, 0)
		result.IsWatched = f.subscriptions.subscribe("own.test", operation.Key)
		results = append(results, result)
	}
	return results
}

func (f *lookupFixture) writeRecord(key byte) {
	f.update(func() {
		f.sequences[record.Key{key}]++
		f.subscriptions.recordWrite(record.Key{key})
	})
}

func (f *lookupFixture) countReads() (count int) {
	f.update(func() { count = len(slices.Concat(f.readBatches...)) })
	return count
}

func (f *lookupFixture) newWatcher() *Watcher { return &Watcher{service: f.service, wake: func() {}} }

// lookUp checks that each result without an error is current. watcher may be nil.
func (f *lookupFixture) lookUp(owner address.Address, watcher *Watcher, keys ...byte) []api.RecordResult {
	f.t.Helper()
	var reads []api.RecordOperation
	for _, key := range keys {
		reads = append(reads, api.RecordOperation{Relay: "records.test", Key: record.Key{key}, Watch: true})
	}
	results, err := f.service.lookUp(watcher.Attach(f.t.Context()), owner, reads)
	if err != nil || len(results) != len(keys) {
		f.t.Errorf("lookUp returned %d results and %v, expected %d", len(results), err, len(keys))
	}
	f.update(func() {
		for index, result := range results {
			if actual, expected := getSequence(result.Record), f.sequences[reads[index].Key]; result.Error == nil && actual != expected {
				f.t.Errorf("key %d has the sequence %d, expected %d", keys[index], actual, expected)
			}
		}
	})
	return results
}

func (f *lookupFixture) checkChanges(watcher *Watcher, expected ...byte) {
	f.t.Helper()
	time.Sleep(pollBackoff.Max + time.Second)
	var actual []byte
	for _, key := range watcher.TakeChanges() {
		actual = append(actual, key[0])
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		f.t.Errorf("the notified keys are %v, expected %v", actual, expected)
	}
}

func TestLookupsOfSeveralAccountsShareOneRequestWithoutRepeats(t *testing.T) {
	runLookupTest(t, testMemoryBytes, func(f *lookupFixture) {
		f.writeRecord(3)
		var accounts sync.WaitGroup
		accounts.Go(func() { f.lookUp("a@own.test", nil, 1, 2, 3) })
		accounts.Go(func() { f.lookUp("b@own.test", nil, 3, 4, 5) })
		accounts.Wait()
		if len(f.readBatches) != 1 || f.countReads() != 5 {
			f.t.Errorf("the record relay got %v, expected one request with 5 keys", f.readBatches)
		}
	})
}

func TestLookupsOfOneAccountAreCoveredByUncachedOnesOfOthers(t *testing.T) {
	runLookupTest(t, testMemoryBytes, func(f *lookupFixture) {
		f.lookUp("a@own.test", nil, 1, 2, 3, 4, 5)
		f.lookUp("a@own.test", f.newWatcher(), 6, 7, 8, 9, 10)
		time.Sleep(2 * maxUnwatchedAge)
		f.lookUp("b@own.test", nil, 11, 12, 13)
		coverCount := 0
		for _, operation := range f.readBatches[2] {
			if operation.Key[0] <= 5 {
				coverCount++
			}
		}
		if len(f.readBatches[2]) != 6 || coverCount != 3 {
			f.t.Errorf("the last request has %d keys, %d of them cover; expected 6 and 3", len(f.readBatches[2]), coverCount)
		}
	})
}

func TestRecordIsReadOncePerChangeForAllWatchers(t *testing.T) {
	runLookupTest(t, testMemoryBytes, func(f *lookupFixture) {
		watchers := []*Watcher{f.newWatcher(), f.newWatcher(), f.newWatcher()}
		for _, watcher := range watchers {
			f.lookUp("a@own.test", watcher, 1, 2)
		}
		time.Sleep(24 * time.Hour)
		f.writeRecord(2)
		f.writeRecord(3)
		for _, watcher := range watchers {
			f.checkChanges(watcher, 2)
			f.lookUp("a@own.test", watcher, 1, 2)
		}
		if count := f.countReads(); count != 3 {
			f.t.Errorf("the record relay got %d reads, expected 3", count)
		}
	})
}

func TestWatchReportsTheStartAndTheEndOfAnOutage(t *testing.T) {
	runLookupTest(t, testMemoryBytes, func(f *lookupFixture) {
		watcher := f.newWatcher()
		f.lookUp("a@own.test", watcher, 1)
		f.update(func() { f.isDown = true })
		f.checkChanges(watcher, 1)
		for _, result := range f.lookUp("a@own.test", watcher, 1, 2) {
			if result.Error == nil || !result.IsWatched {
				f.t.Errorf("the result is %+v, expected an error with a watch", result)
			}
		}
		f.checkChanges(watcher)
		f.update(func() { f.isDown = false })
		f.checkChanges(watcher, 1, 2)
	})
}

func TestRecordRelayWithoutPollsIsReadEachTime(t *testing.T) {
	runLookupTest(t, testMemoryBytes, func(f *lookupFixture) {
		f.lacksPolls = true
		for range 2 {
			if result := f.lookUp("a@own.test", f.newWatcher(), 1)[0]; result.Error != nil || result.IsWatched {
				f.t.Errorf("the result is %+v, expected neither an error nor a watch", result)
			}
			f.writeRecord(1)
		}
	})
}

func TestOneWatcherLeavesMemoryForAnother(t *testing.T) {
	runLookupTest(t, 32<<10, func(f *lookupFixture) {
		keys := make([]byte, 200)
		for index := range keys {
			keys[index] = byte(index)
		}
		if results := f.lookUp("a@own.test", f.newWatcher(), keys...); !results[0].IsWatched || results[len(keys)-1].IsWatched {
			f.t.Errorf("the results are %+v and %+v, expected a watch of the first only", results[0], results[len(keys)-1])
		}
		if !f.lookUp("b@own.test", f.newWatcher(), 255)[0].IsWatched {
			f.t.Error("the second watcher got no watch")
		}
	})
}

func TestOneOperatorLeavesSubscriptionsForAnother(t *testing.T) {
	table := newSubscriptions(16 << 10)
	count := 0
	for _, sender := range []string{"a.first.example", "b.first.example"} {
		table.answerPoll(sender, changePoll{}, time.Now())
		for table.subscribe(sender, record.Key{byte(count)}) {
			count++
		}
	}
	table.answerPoll("second.example", changePoll{}, time.Now())
	if expected := (8<<10 - subscriberBytes) / (topicBytes + subscriptionBytes); count != expected || !table.subscribe("second.example", record.Key{}) {
		t.Errorf("the first operator has %d subscriptions, expected %d and one for the second", count, expected)
	}
}

func TestManyRelaysShareTheMemoryOfOneKey(t *testing.T) {
	const relayCount, keyCount, limitBytes = 300, 200, 2 << 20
	table, now, cursors := newSubscriptions(limitBytes), time.Now(), map[string]uint64{}
	for index := range relayCount {
		sender := fmt.Sprintf("relay%d.test", index)
		cursors[sender] = table.answerPoll(sender, changePoll{}, now).cursor
		for key := range byte(keyCount) {
			if !table.subscribe(sender, record.Key{key}) {
				t.Fatalf("subscription %d of %s is refused", key, sender)
			}
		}
	}
	// The reset of one relay is too small for a sweep, and its former subscriptions must have no effect.
	cursors["relay0.test"] = table.answerPoll("relay0.test", changePoll{}, now).cursor
	table.recordWrite(record.Key{7})
	for sender, cursor := range cursors {
		expected := []record.Key{{7}}
		if sender == "relay0.test" {
			expected = nil
		}
		if response := table.answerPoll(sender, changePoll{cursor: cursor}, now); response.isReset || !slices.Equal(response.keys, expected) {
			t.Fatalf("the poll of %s has returned %+v, expected the keys %v", sender, response, expected)
		}
	}
	table.recordWrite(record.Key{8})
	table.answerPoll("other.test", changePoll{}, now.Add(subscriberTimeout))
	if len(table.byKey) != 0 || table.freeBytes != limitBytes-subscriberBytes {
		t.Errorf("after the timeout %d keys remain and %d bytes are free, expected 0 and %d", len(table.byKey), table.freeBytes, limitBytes-subscriberBytes)
	}
}

// The small limits make the cache evict records, and refuse entries, watches and subscriptions.
func TestNoFaultHidesAChangeOrLeaksMemory(t *testing.T) {
	for seed := range uint64(40) {
		limitBytes := int64(4 << 10 << (seed % 4))
		runLookupTest(t, limitBytes, func(f *lookupFixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			watchers := []*Watcher{f.newWatcher(), f.newWatcher()}
			// known has the sequences that each watcher may take for current.
			known := []map[record.Key]uint64{{}, {}}
			for range 200 {
				index, key := random.IntN(len(watchers)), byte(random.IntN(16))
				switch action := random.IntN(20); {
				case action < 8:
					if result := f.lookUp("a@own.test", watchers[index], key)[0]; result.IsWatched && result.Error == nil {
						known[index][record.Key{key}] = getSequence(result.Record)
					}
				case action < 13:
					f.writeRecord(key)
				case action == 13:
					f.update(func() { f.isDown = random.IntN(3) == 0 })
				case action == 14:
					f.update(func() { f.losesResponse = true })
				case action == 15:
					f.update(func() { f.subscriptions = newSubscriptions(limitBytes) })
				case action == 16:
					watchers[index].Close()
					watchers[index], known[index] = f.newWatcher(), map[record.Key]uint64{}
				default:
					time.Sleep(pollBackoff.Max + time.Duration(1+random.IntN(1000))*time.Second)
					for _, changed := range watchers[index].TakeChanges() {
						delete(known[index], changed)
					}
					for watched, sequence := range known[index] {
						if sequence != f.sequences[watched] {
							f.t.Fatalf("seed %d: the write of key %d was not notified", seed, watched[0])
						}
					}
				}
			}
			watchers[0].Close()
			watchers[1].Close()
			time.Sleep(2 * maxUnwatchedAge)
			f.service.stop()
			if cache := f.service.cache; cache.freeBytes != cache.totalBytes || len(f.service.sources) != 0 {
				f.t.Errorf("seed %d: %d of %d bytes are free, with %d sources", seed, cache.freeBytes, cache.totalBytes, len(f.service.sources))
			}
			f.subscriptions.answerPoll("other.test", changePoll{}, time.Now())
			if table := f.subscriptions; len(table.byKey) != 0 || len(table.operatorBytes) != 1 {
				f.t.Errorf("seed %d: the record relay keeps %d keys, and charges %v", seed, len(table.byKey), table.operatorBytes)
			}
		})
	}
}
