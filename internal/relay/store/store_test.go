package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const tableTest Table = 0xf0

const testSegmentBytes = 256 << 10

var errAborted = errors.New("aborted by the test")

type testingT interface {
	require.TestingT
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
}

func openTestStore(t testingT, fileSystem vfs.FS) *Store {
	t.Helper()
	s, err := Open("store", Options{FS: fileSystem, CacheBytes: 1 << 20, MemTableBytes: 256 << 10, SegmentBytes: testSegmentBytes})
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() }) // fails after an injected error
	return s
}

func buildTestKey(index int) Key { return NewKey(tableTest).AppendUint32(uint32(index)) }

func readRows(t testingT, s *Store) map[int]uint64 {
	t.Helper()
	rows := map[int]uint64{}
	require.NoError(t, s.View(context.Background(), func(reader Reader) error {
		return reader.Scan(NewKey(tableTest), NewKey(tableTest).End(), func(key, value []byte) (bool, error) {
			rows[int(NewKeyDecoder(key).ReadUint32())] = NewDecoder(value, 1).ReadUint()
			return true, nil
		})
	}))
	return rows
}

func incrementRow(tx *Tx, index int) error {
	value, err := GetUint(tx, buildTestKey(index))
	tx.SetUint(buildTestKey(index), value+1)
	return err
}

// interceptLogSyncs returns a file system that calls hook before each fsync of
// a segment.
func interceptLogSyncs(hook func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && strings.HasSuffix(operation.Path, ".seg") {
			return hook()
		}
		return nil
	}))
}

// updateAsOneGroup queues all functions while the commit loop is busy.
func updateAsOneGroup(t testingT, s *Store, functions []func(*Tx) error) (results []error) {
	var requests []*request
	require.NoError(t, s.Update(context.Background(), func(*Tx) error {
		for _, function := range functions {
			pending := &request{ctx: context.Background(), function: function, done: make(chan struct{})}
			requests = append(requests, pending)
			s.requests.push(pending)
		}
		return nil
	}))
	for _, pending := range requests {
		<-pending.done
		results = append(results, pending.err)
	}
	return results
}

func TestGroupMatchesSerialModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := openTestStore(t, vfs.NewMem())
		expected := map[int]uint64{}
		var functions []func(*Tx) error
		var expectedOutcomes []string
		for range rapid.IntRange(1, 12).Draw(t, "transactionCount") {
			operations := rapid.SliceOfN(rapid.IntRange(0, 23), 0, 5).Draw(t, "operations")
			outcome := rapid.SampledFrom([]string{"commit", "commit", "error", "panic"}).Draw(t, "outcome")
			next := maps.Clone(expected)
			for _, operation := range operations {
				switch index := operation / 4; operation % 4 {
				case 0:
					delete(next, index)
				case 1:
					delete(next, index)
					delete(next, index+1)
				default:
					next[index]++
				}
			}
			if outcome == "commit" {
				expected = next
			}
			expectedOutcomes = append(expectedOutcomes, outcome)
			functions = append(functions, func(tx *Tx) error { return applyOperations(tx, operations, outcome) })
		}
		for index, err := range updateAsOneGroup(t, s, functions) {
			if (err == nil) != (expectedOutcomes[index] == "commit") {
				t.Fatalf("transaction %d: error %v, expected outcome %s", index, err, expectedOutcomes[index])
			}
		}
		if actual := readRows(t, s); !maps.Equal(actual, expected) {
			t.Fatalf("rows are %v, expected %v", actual, expected)
		}
	})
}

func applyOperations(tx *Tx, operations []int, outcome string) (err error) {
	for _, operation := range operations {
		switch index := operation / 4; operation % 4 {
		case 0:
			tx.Delete(buildTestKey(index))
		case 1:
			err = errors.Join(err, tx.Scan(buildTestKey(index), buildTestKey(index+2), func(key, _ []byte) (bool, error) {
				tx.Delete(key)
				return true, nil
			}))
		default:
			err = errors.Join(err, incrementRow(tx, index))
		}
	}
	switch outcome {
	case "error":
		return errAborted
	case "panic":
		panic(errAborted)
	}
	return err
}

func TestGroupSharesOneSyncAndRunsCallbacksInOrder(t *testing.T) {
	var syncCount atomic.Int32
	s := openTestStore(t, interceptLogSyncs(func() error { syncCount.Add(1); return nil }))
	var order string
	var functions []func(*Tx) error
	for _, name := range []string{"a", "b", "fail", "c"} {
		functions = append(functions, func(tx *Tx) error {
			tx.OnCommit(func() { order += name })
			if name == "fail" {
				return errAborted
			}
			return incrementRow(tx, 0)
		})
	}
	syncCount.Store(0)
	updateAsOneGroup(t, s, functions)
	if order != "abc" || syncCount.Load() != 1 {
		t.Fatalf("callback order %q with %d syncs, expected abc with 1", order, syncCount.Load())
	}
}

func TestWriteIsInvisibleAndUnconfirmedBeforeSync(t *testing.T) {
	var isArmed, isConfirmed atomic.Bool
	syncStarted, resumeSync := make(chan struct{}), make(chan struct{})
	s := openTestStore(t, interceptLogSyncs(func() error {
		if isArmed.Swap(false) {
			close(syncStarted)
			<-resumeSync
		}
		return nil
	}))
	isArmed.Store(true)
	result := make(chan error, 1)
	go func() {
		result <- s.Update(t.Context(), func(tx *Tx) error {
			tx.OnCommit(func() { isConfirmed.Store(true) })
			return incrementRow(tx, 0)
		})
	}()
	<-syncStarted
	if rows := readRows(t, s); len(rows) != 0 || isConfirmed.Load() || len(result) != 0 {
		t.Errorf("during the fsync: rows %v, callback ran %v, Update returned %v", rows, isConfirmed.Load(), len(result) != 0)
	}
	close(resumeSync)
	require.NoError(t, <-result)
	if rows := readRows(t, s); rows[0] != 1 {
		t.Fatalf("rows after the fsync are %v, expected row 0", rows)
	}
}

func TestUrgentUpdateOvertakesWaitingOnes(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	var order []int
	var writers sync.WaitGroup
	require.NoError(t, s.Update(t.Context(), func(*Tx) error {
		for index, update := range []func(context.Context, func(*Tx) error) error{s.Update, s.Update, s.UpdateUrgently} {
			writers.Go(func() {
				if err := update(t.Context(), func(*Tx) error { order = append(order, index); return nil }); err != nil {
					t.Error(err)
				}
			})
			for countWaitingRequests(s) <= index {
				runtime.Gosched()
			}
		}
		return nil
	}))
	if writers.Wait(); !slices.Equal(order, []int{2, 0, 1}) {
		t.Fatalf("transactions ran in the order %v, expected [2 0 1]", order)
	}
}

func countWaitingRequests(s *Store) int {
	s.requests.mutex.Lock()
	defer s.requests.mutex.Unlock()
	return s.requests.urgent.count + s.requests.ordinary.count
}

func TestOwnerWithManyLargeTransactionsDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		var order []Owner
		var writers sync.WaitGroup
		require.NoError(t, s.Update(t.Context(), func(*Tx) error {
			for _, owner := range slices.Concat(slices.Repeat([]Owner{"heavy"}, 50), slices.Repeat([]Owner{"light"}, 20)) {
				writers.Go(func() {
					require.NoError(t, s.Update(WithOwner(t.Context(), owner), func(tx *Tx) error {
						if order = append(order, owner); owner == "heavy" {
							return putTestBlob(tx)
						}
						return incrementRow(tx, 1)
					}))
				})
				synctest.Wait()
			}
			return nil
		}))
		if writers.Wait(); slices.Contains(order[22:], "light") {
			t.Fatalf("transactions ran in the order %v, expected at most two heavy ones before the last light one", order)
		}
	})
}

func TestFailedSyncOfATableStopsTheStore(t *testing.T) {
	var isFailing atomic.Bool
	s := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(operation.Path, ".sst") && isFailing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})))
	isFailing.Store(true)
	go func() {
		for err := error(nil); err == nil; {
			err = s.Update(t.Context(), func(tx *Tx) error { tx.Set(buildTestKey(0), make([]byte, 20<<10)); return nil })
		}
	}()
	<-s.Failed()
	if err := s.Close(); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("Close returned %v, expected the injected error", err)
	}
}

func TestSyncErrorFailsThisAndLaterUpdates(t *testing.T) {
	var isFailing atomic.Bool
	s := openTestStore(t, interceptLogSyncs(func() error {
		if isFailing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	isFailing.Store(true)
	for attempt := range 2 {
		if err := s.Update(t.Context(), func(tx *Tx) error { return incrementRow(tx, 0) }); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("attempt %d returned %v, expected the injected error", attempt, err)
		}
	}
	if rows := readRows(t, s); len(rows) != 0 {
		t.Fatalf("rows are %v, expected none", rows)
	}
	<-s.Failed()
	if err := s.Close(); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("Close returned %v, expected the injected error", err)
	}
}

func TestPowerLossKeepsConfirmedAndObservedWrites(t *testing.T) {
	const writerCount = 8
	random := rand.New(rand.NewPCG(1, 2))
	fileSystem := vfs.NewCrashableMem()
	s := openTestStore(t, fileSystem)
	var confirmed [writerCount]atomic.Uint64
	progress := make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	for writer := range writerCount {
		writers.Go(func() {
			// Each transaction changes two rows, and fills the memtable with a third.
			for s.Update(ctx, func(tx *Tx) error {
				tx.Set(NewKey(tableTest+1), make([]byte, 2048))
				return errors.Join(incrementRow(tx, writer), incrementRow(tx, writer+writerCount))
			}) == nil {
				confirmed[writer].Add(1)
				select {
				case progress <- struct{}{}:
				case <-ctx.Done():
				}
			}
		})
	}
	for round := range 40 {
		for range 1 + random.IntN(100) {
			<-progress
		}
		expected := readRows(t, s)
		for writer := range writerCount {
			expected[writer] = max(expected[writer], confirmed[writer].Load())
		}
		recovered := openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: round % 2 * 50, RNG: random}))
		rows := readRows(t, recovered)
		for writer := range writerCount {
			if rows[writer] < expected[writer] || rows[writer] != rows[writer+writerCount] {
				t.Fatalf("round %d: writer %d has rows %d and %d, expected equal values of at least %d",
					round, writer, rows[writer], rows[writer+writerCount], expected[writer])
			}
		}
		require.NoError(t, recovered.Close())
	}
}

func TestCancelledAndClosedCallsHaveNoEffect(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 20 {
		if err := s.Update(ctx, func(tx *Tx) error { return incrementRow(tx, 0) }); !errors.Is(err, context.Canceled) {
			t.Fatalf("Update returned %v, expected context.Canceled", err)
		}
	}
	if rows := readRows(t, s); len(rows) != 0 {
		t.Fatalf("rows are %v, expected none", rows)
	}
	require.NoError(t, s.Close())
	updateErr := s.Update(t.Context(), func(*Tx) error { return nil })
	viewErr := s.View(t.Context(), func(Reader) error { return nil })
	if !errors.Is(updateErr, ErrClosed) || !errors.Is(viewErr, ErrClosed) {
		t.Fatalf("after Close: Update returned %v and View %v, expected ErrClosed", updateErr, viewErr)
	}
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openTestStore(t, fileSystem)
	require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
		tx.Set(NewKey(tableFormat), []byte{formatVersion + 1})
		return nil
	}))
	require.NoError(t, s.Close())
	if _, err := Open("store", Options{FS: fileSystem}); err == nil || !strings.Contains(err.Error(), "format version") {
		t.Fatalf("Open returned %v, expected a format version error", err)
	}
}

func TestBlobIsDeletedWithItsLastReference(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	var id BlobID
	require.NoError(t, s.Update(t.Context(), func(tx *Tx) (err error) {
		id, err = tx.PutBlob([]byte("body"), 2)
		return errors.Join(err, tx.RetainBlob(id, 1))
	}))
	for remaining := 2; remaining >= 0; remaining-- {
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.ReleaseBlob(id, 1) }))
		require.NoError(t, s.View(t.Context(), func(reader Reader) error {
			if data, err := reader.GetBlob(id); (err == nil && string(data) == "body") != (remaining > 0) {
				t.Errorf("with %d references GetBlob returned %q, %v", remaining, data, err)
			}
			return nil
		}))
	}
	if s.Update(t.Context(), func(tx *Tx) error { return tx.RetainBlob(id, 1) }) == nil {
		t.Fatal("RetainBlob accepted a deleted blob")
	}
}

// Each transaction fills a group, so it runs while its predecessor is being committed.
func TestOverlappingGroupsSeeEachOtherAndFailTogether(t *testing.T) {
	const transactionCount, failingSync = 8, 6
	var syncCount atomic.Int32
	s := openTestStore(t, interceptLogSyncs(func() error {
		if syncCount.Add(1) == 2*failingSync {
			return errorfs.ErrInjected
		}
		return nil
	}))
	var functions []func(*Tx) error
	for index := range transactionCount {
		functions = append(functions, func(tx *Tx) error {
			if previous := BlobID(must(GetUint(tx.BypassCache(), buildTestKey(index)))); index > 0 {
				if data, err := tx.GetBlobRange(previous, 9000, 1); err != nil || data[0] != byte(index-1) {
					t.Errorf("transaction %d read %v, %v from its predecessor's blob", index, data, err)
				}
			}
			id, err := tx.PutBlob(slices.Repeat([]byte{byte(index)}, maxGroupBytes), 1)
			tx.SetUint(buildTestKey(index+1), uint64(id))
			return err
		})
	}
	results := updateAsOneGroup(t, s, functions)
	confirmedCount := slices.IndexFunc(results, func(err error) bool { return err != nil })
	if rows := readRows(t, s); confirmedCount < 2 || len(rows) != confirmedCount || slices.Contains(results[confirmedCount:], nil) {
		t.Fatalf("the transactions returned %v, and the rows are %v", results, rows)
	}
}

func TestTransactionThatRunsDuringACommitWaitsForItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBlocking atomic.Bool
		resumeSync := make(chan struct{})
		s := openTestStore(t, interceptLogSyncs(func() error {
			if isBlocking.Load() {
				<-resumeSync
			}
			return nil
		}))
		require.NoError(t, s.BeginEpoch(t.Context()))
		var executedCount, confirmedCount atomic.Uint64
		increment := func(tx *Tx) error {
			executedCount.Add(1)
			tx.OnCommit(func() { confirmedCount.Add(1) })
			return incrementRow(tx, 0)
		}
		requireState := func(expected ...uint64) {
			t.Helper()
			synctest.Wait()
			if actual := []uint64{executedCount.Load(), confirmedCount.Load(), readRows(t, s)[0], s.GetPosition().Sequence}; !slices.Equal(actual, expected) {
				t.Errorf("the executed and confirmed transactions, the row and the position are %v, expected %v", actual, expected)
			}
		}
		isBlocking.Store(true)
		go updateAsOneGroup(t, s, []func(*Tx) error{increment, increment})
		requireState(2, 0, 0, 1)
		go func() { _ = s.UpdateUrgently(t.Context(), increment) }() // requireState shows the result.
		requireState(3, 0, 0, 1)
		resumeSync <- struct{}{}
		requireState(3, 2, 2, 2)
		close(resumeSync)
		requireState(3, 3, 3, 3)
	})
}

func TestBusyStoreSharesCommitsAndALoneCallerNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		increment := func(tx *Tx) error { return incrementRow(tx, 0) }
		measureDelay := func(update func(context.Context, func(*Tx) error) error) time.Duration {
			start := time.Now()
			require.NoError(t, update(WithOwner(t.Context(), "account:a"), increment))
			return time.Since(start)
		}
		updateAsOneGroup(t, s, []func(*Tx) error{increment, increment})
		delays := []time.Duration{measureDelay(s.Update), measureDelay(s.Update)}
		updateAsOneGroup(t, s, []func(*Tx) error{increment, increment})
		if delays = append(delays, measureDelay(s.UpdateUrgently)); !slices.Equal(delays, []time.Duration{overlapInterval, 0, 0}) {
			t.Fatalf("the delays are %v, expected one only for the first ordinary update after a shared commit", delays)
		}
		for owner := range 4 * crowdOwnerCount {
			require.NoError(t, s.Update(WithOwner(t.Context(), Owner(fmt.Sprint("peer:", owner))), increment))
		}
		delays = []time.Duration{measureDelay(s.Update), measureDelay(s.UpdateUrgently)}
		time.Sleep(2 * crowdWindow)
		if delays = append(delays, measureDelay(s.Update), measureDelay(s.Update)); !slices.Equal(delays, []time.Duration{crowdInterval, 0, 0, 0}) {
			t.Fatalf("the delays are %v, expected one only for the first ordinary update after those of many owners", delays)
		}
	})
}
