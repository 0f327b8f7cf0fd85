package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Eviction may lose a row, and must never bring back an earlier value.
func TestRowArenaMatchesModelWithinItsBound(t *testing.T) {
	const maxBytes = 8 * arenaChunkBytes
	arena, model := newRowArena(maxBytes), map[string]cachedRow{}
	hotKey, random := buildTestKey(0), rand.New(rand.NewPCG(0, 1))
	arena.put(hashTestKey(hotKey), hotKey, cachedRow{})
	for step := range 50_000 {
		key := buildTestKey(1 + random.IntN(1+random.IntN(2000)))
		hash, expected := hashTestKey(key), model[string(key)]
		if actual, found := arena.get(hash, key); found && (actual.exists != expected.exists || actual.since != expected.since || !bytes.Equal(actual.value, expected.value)) {
			t.Fatalf("at step %d, key %x has %v, expected %v", step, key, actual, expected)
		}
		next := cachedRow{since: version(step)}
		if length := []int{-1, 0, 8, 8, 8, 300, maxCachedRowBytes}[random.IntN(7)]; length >= 0 {
			next.row = row{bytes.Repeat([]byte{byte(step)}, length), true}
		}
		arena.put(hash, key, next)
		model[string(key)] = next
		if _, found := arena.get(hashTestKey(hotKey), hotKey); !found || len(arena.chunks)*arenaChunkBytes > maxBytes {
			t.Fatalf("at step %d there are %d chunks, and the hot key is cached: %t", step, len(arena.chunks), found)
		}
	}
}

func hashTestKey(key []byte) uint64 {
	digest := sha256.Sum256(key)
	return binary.BigEndian.Uint64(digest[:])
}

// Few distinct hashes fill the buckets, and the positions run out on the way.
func TestRowArenaReturnsNoEarlierValueAfterCollisions(t *testing.T) {
	arena, model, random := newRowArena(4*arenaChunkBytes), map[string]version{}, rand.New(rand.NewPCG(0, 1))
	arena.index.start = positionMask + 1 - 20*arenaChunkBytes
	hitCount := 0
	for step := range version(50_000) {
		key := buildTestKey(random.IntN(60))
		hash := hashTestKey(key) & (0xf8<<56 | 1<<positionBits)
		if actual, found := arena.get(hash, key); found {
			require.Equal(t, model[string(key)], actual.since, "version at step %d", step)
			hitCount++
		}
		if model[string(key)] = step; random.IntN(5) == 0 {
			arena.index.remove(hash)
		} else {
			arena.put(hash, key, cachedRow{row{make([]byte, random.IntN(100)), true}, step})
		}
	}
	require.Positive(t, hitCount)
	require.Less(t, arena.index.start, uint64(positionMask/2))
}

// Each transaction moves a token to another key. Views of any age must find it exactly
// where their counter says, while the cache evicts and filters are built.
func TestConcurrentViewsSeeOneVersionThroughTheCache(t *testing.T) {
	const moveCount, keyCount = 3000, 200
	s := must(Open("store", Options{FS: vfs.NewMem(), MemoryBytes: 24 * 4096, CacheBytes: 1 << 20, MemTableBytes: 1 << 20}))
	counterKey := NewKey(tableTest + 1)
	locateToken := func(move uint64) Key { return buildTestKey(int(move % keyCount * (1 + move/1000))) }
	checkToken := func(reader Reader, random *rand.Rand) (move uint64, err error) {
		move, err = GetUint(reader, counterKey)
		for range 20 {
			key, expected := locateToken(move+uint64(random.IntN(3)*random.IntN(keyCount))), uint64(0)
			if string(key) == string(locateToken(move)) {
				expected = move
			}
			if actual := must(GetUint(reader, key)); actual != expected {
				t.Errorf("after move %d, key %x has %d, expected %d", move, key, actual, expected)
			}
		}
		return move, err
	}
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		readers.Go(func() {
			for random, move := rand.New(rand.NewPCG(seed, 0)), uint64(0); move < moveCount && !t.Failed(); {
				if err := s.View(t.Context(), func(reader Reader) (err error) { move, err = checkToken(reader, random); return err }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(0, 1))
	for range moveCount {
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
			move, err := checkToken(tx, random)
			tx.Delete(locateToken(move))
			tx.SetUint(locateToken(move+1), move+1)
			tx.SetUint(counterKey, move+1)
			return err
		}))
	}
	readers.Wait()
	require.NoError(t, s.Close())
}

func TestFilterAnswersForAbsentKeysOfItsVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return errors.Join(incrementRow(tx, 0), incrementRow(tx, 1)) }))
		require.NoError(t, s.View(t.Context(), func(earlier Reader) error {
			require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
				tx.Delete(buildTestKey(0))
				return nil
			}))
			for index := range minAbsentReads {
				must(GetUint(viewReader{cachedReader: s.disk.getLatestRows()}, buildTestKey(100+index)))
			}
			synctest.Wait()
			if value := must(GetUint(earlier, buildTestKey(0))); value != 1 {
				t.Errorf("an earlier view reads %d for a row that was deleted later, expected 1", value)
			}
			return nil
		}))
		answeredCount := 0
		for index := range 1000 {
			if cached, found := s.disk.rowCache.find(buildTestKey(1000+index), s.disk.rowCache.getVersion()); found && !cached.exists {
				answeredCount++
			}
		}
		if value := must(GetUint(viewReader{cachedReader: s.disk.getLatestRows()}, buildTestKey(1))); value != 1 || answeredCount < 990 {
			t.Errorf("a present row is %d, and %d of 1000 absent ones need no read; expected 1 and at least 990", value, answeredCount)
		}
	})
}

// BenchmarkRowCache reads and writes random rows of a full cache.
func BenchmarkRowCache(b *testing.B) {
	const keyCount = 400_000
	cache, value, key := newRowCache(planMemory(Options{}.ApplyDefaults()).rowBytes), make([]byte, 100), make(Key, 0, 9)
	cache.tables[TableAccount].isCached.Store(true)
	buildKey := func() Key {
		return binary.BigEndian.AppendUint64(append(key, byte(TableAccount)), rand.Uint64N(keyCount))
	}
	for range 4 * keyCount {
		cache.recordWrite(buildKey(), row{value, true})
	}
	hitCount := 0
	for b.Loop() {
		if _, found := cache.find(buildKey(), 0); found {
			hitCount++
		}
		cache.recordWrite(buildKey(), row{value[:90+rand.IntN(10)], true})
	}
	b.ReportMetric(float64(hitCount)/float64(b.N), "hits/op")
}
