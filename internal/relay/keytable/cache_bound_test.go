package keytable

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/store"
)

func TestCacheIsBoundedAndPreloadEvictsNothing(t *testing.T) {
	database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	const maxEntryCount, keyCount = 100, 3 * maxOverflowLength
	for name, add := range map[string]func(*Cache[int], *store.Tx, string){
		"Put":     func(cache *Cache[int], tx *store.Tx, key string) { cache.Put(tx, key, 0) },
		"Preload": func(cache *Cache[int], _ *store.Tx, key string) { cache.Preload(key, 0) },
	} {
		cache := NewCache[int](maxEntryCount * entryOverheadBytes)
		err := database.Update(t.Context(), func(tx *store.Tx) error {
			cache.Put(tx, "first", 1)
			for index := range keyCount {
				add(cache, tx, strconv.Itoa(index))
			}
			return nil
		})
		entryCount := 0
		for index := range keyCount {
			if cache.Get(nil, strconv.Itoa(index)) != nil {
				entryCount++
			}
		}
		if hasFirst := cache.Get(nil, "first") != nil; err != nil || !hasFirst || entryCount == 0 || entryCount > maxEntryCount {
			t.Errorf("%s leaves %d entries, hasFirst = %t, error %v; expected 1 to %d and the first", name, entryCount, hasFirst, err, maxEntryCount)
		}
	}
}
