package keytable_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
)

func TestTableMatchesMap(t *testing.T) {
	var table keytable.Table[int]
	counts, random := map[string]int{}, rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		key := fmt.Sprint(random.IntN(20_000))[1:]
		table.Prefetch(slices.Values(slices.Repeat([]string{key, "absent"}, random.IntN(40)))) // It must change no result.
		if _, found := table.Find(key); found != (counts[key] > 0) {
			t.Fatalf("Find(%q) reports %v after %d insertions", key, found, counts[key])
		}
		index := table.FindOrAdd(key)
		*table.At(index)++
		if counts[key]++; *table.At(index) != counts[key] || string(table.GetKey(index)) != key || table.Len() != len(counts) {
			t.Fatalf("key %q has the key %q and the value %d, expected %d", key, table.GetKey(index), *table.At(index), counts[key])
		}
	}
}

// The cache is smaller than the keys, and every fifth transaction fails.
func TestCacheNeverReturnsAnOutdatedValue(t *testing.T) {
	database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	cache, random, errAbort := keytable.NewCache[int](50_000), rand.New(rand.NewPCG(3, 4)), errors.New("abort")
	committed, hitCount := map[string]int{}, 0
	for round := range 300 {
		increments := map[string]int{}
		err := database.Update(t.Context(), func(tx *store.Tx) error {
			for range 100 {
				key := fmt.Sprint(random.IntN(10_000))
				cache.Preload(key, 0)
				value := cache.Get(tx, key)
				if value != nil {
					hitCount++
				} else if value = cache.Put(tx, key, committed[key]); increments[key] > 0 {
					t.Errorf("key %s was evicted during its transaction", key)
				}
				if expected := committed[key] + increments[key]; *value != expected {
					t.Errorf("key %s has the value %d, expected %d", key, *value, expected)
				}
				*value++
				increments[key]++
			}
			if round%5 == 0 {
				return errAbort
			}
			return nil
		})
		for key, increment := range increments {
			if err == nil {
				committed[key] += increment
			}
		}
	}
	if hitCount == 0 || !cache.IsFull() {
		t.Errorf("the cache had %d hits and IsFull is %v, expected hits in a full cache", hitCount, cache.IsFull())
	}
}
