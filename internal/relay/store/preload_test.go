package store

import (
	"errors"
	"maps"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// preloadRows has cache miss until it is cold, and preloads it with one page per
// element of afterRead. Each page has all test rows, and its function runs between
// the read and the insertion.
func preloadRows(t *testing.T, s *Store, cache *Cache[uint64], afterRead ...func() error) error {
	t.Helper()
	requireNoError(t, s.Update(t.Context(), func(tx *Tx) error {
		for range preloadMissCount {
			cache.Get(tx, "missing")
		}
		return nil
	}))
	return cache.Preload(t.Context(), s, func(reader Reader) (page []CacheEntry[uint64], hasMore bool, err error) {
		err = reader.Scan(NewKey(tableTest), NewKey(tableTest).End(), func(key, value []byte) (bool, error) {
			page = append(page, CacheEntry[uint64]{strconv.Itoa(int(NewKeyDecoder(key).ReadUint32())), NewDecoder(value, 1).ReadUint()})
			return true, nil
		})
		err = errors.Join(err, afterRead[0]())
		afterRead = afterRead[1:]
		return page, len(afterRead) > 0, err
	})
}

func TestPreloadSkipsWhatChangedAfterItsRead(t *testing.T) {
	var s *Store
	var cache *Cache[uint64]
	changeRows := func() error {
		return s.Update(t.Context(), func(tx *Tx) error {
			cache.Put(tx, "0", 2)
			cache.Remove(tx, "1")
			return errors.Join(incrementRow(tx, 0), incrementRow(tx, 1))
		})
	}
	changeNothing := func() error { return nil }
	for name, test := range map[string]struct {
		afterRead   []func() error
		expected    map[string]uint64
		expectedErr error
	}{
		"no change":     {[]func() error{changeNothing}, map[string]uint64{"0": 1, "1": 1, "2": 1}, nil},
		"transaction":   {[]func() error{changeRows}, map[string]uint64{"0": 2, "2": 1}, nil},
		"earlier page":  {[]func() error{changeRows, changeNothing}, map[string]uint64{"0": 2, "1": 2, "2": 1}, nil},
		"error in page": {[]func() error{func() error { return errAborted }}, nil, errAborted},
	} {
		t.Run(name, func(t *testing.T) {
			s, cache = openTestStore(t, vfs.NewMem()), NewCache[uint64](1<<20, 8)
			requireNoError(t, s.Update(t.Context(), func(tx *Tx) error {
				return errors.Join(incrementRow(tx, 0), incrementRow(tx, 1), incrementRow(tx, 2))
			}))
			if err := preloadRows(t, s, cache, test.afterRead...); !errors.Is(err, test.expectedErr) {
				t.Errorf("Preload returned %v, expected %v", err, test.expectedErr)
			}
			if !maps.Equal(cache.entries.young, test.expected) || cache.staleKeys != nil {
				t.Errorf("cache has %v and tracks %v, expected %v and nothing", cache.entries.young, cache.staleKeys, test.expected)
			}
		})
	}
}

func TestPreloadEvictsNothing(t *testing.T) {
	s, cache := openTestStore(t, vfs.NewMem()), NewCache[uint64](100*cacheEntryOverhead, 0)
	requireNoError(t, s.Update(t.Context(), func(tx *Tx) error {
		for index := range 500 {
			tx.SetUint(buildTestKey(index), 1)
		}
		cache.Put(tx, "in use", 1)
		return nil
	}))
	requireNoError(t, preloadRows(t, s, cache, func() error { return nil }, func() error { return errAborted }))
	if count := len(cache.entries.young); count < 40 || count > 51 || cache.entries.young["in use"] != 1 {
		t.Errorf("cache has %v, expected the entry in use and about 50 others", cache.entries.young)
	}
}
