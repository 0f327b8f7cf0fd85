package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTransactionReadsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := openTestStore(t, vfs.NewMem())
		committed, indexes := map[int]uint64{}, rapid.IntRange(0, 12)
		var sealedChanges []byte
		commitSealed := func() {
			if sealedChanges != nil {
				require.NoError(t, s.log.Commit(sealedChanges))
			}
			sealedChanges = nil
		}
		for range 5 {
			// The test goroutine stands in for the commit loop, which is idle.
			tx, model := &Tx{overlay: s.overlay}, maps.Clone(committed)
			for range rapid.IntRange(0, 20).Draw(t, "operationCount") {
				if rapid.IntRange(0, 9).Draw(t, "commitsPreviousGroup") == 0 {
					commitSealed()
				}
				index, value := indexes.Draw(t, "index"), rapid.Uint64Range(0, 3).Draw(t, "value")
				tx.SetUint(buildTestKey(index), value)
				if model[index] = value; value == 0 {
					delete(model, index)
				}
				checkReads(t, tx, model, indexes.Draw(t, "lower"), indexes.Draw(t, "upper"), rapid.IntRange(1, 8).Draw(t, "limit"))
			}
			succeeded := rapid.Bool().Draw(t, "succeeded")
			if s.overlay.endTransaction(succeeded); succeeded {
				committed = model
			}
			if rapid.Bool().Draw(t, "endsGroup") {
				commitSealed()
				s.overlay.sealed.reset()
				sealedChanges = must(s.overlay.sealChanges(nil))
			}
		}
	})
}

func checkReads(t *rapid.T, tx *Tx, model map[int]uint64, lower, upper, limit int) {
	if value, err := GetUint(tx, buildTestKey(lower)); err != nil || value != model[lower] {
		t.Fatalf("row %d is %d with error %v, expected %d", lower, value, err, model[lower])
	}
	var actual, expected []string
	for _, index := range slices.Sorted(maps.Keys(model)) {
		if lower <= index && index < upper && len(expected) < limit {
			expected = append(expected, fmt.Sprint(index, model[index]))
		}
	}
	require.NoError(t, tx.Scan(buildTestKey(lower), buildTestKey(upper), func(key, value []byte) (bool, error) {
		actual = append(actual, fmt.Sprint(NewKeyDecoder(key).ReadUint32(), NewDecoder(value, 1).ReadUint()))
		return len(actual) < limit, nil
	}))
	if !slices.Equal(actual, expected) {
		t.Fatalf("scan returned %q, expected %q", actual, expected)
	}
}

func TestUpdateWithinWaitsForDeadlineOrAnotherWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		increment := func(tx *Tx) error { return incrementRow(tx, 0) }
		var counts []uint64
		for _, release := range []func(){
			func() { time.Sleep(time.Hour) },
			func() { require.NoError(t, s.Update(t.Context(), increment)) },
		} {
			go func() { _ = s.UpdateWithin(t.Context(), time.Hour, increment) }() // counts shows the result
			synctest.Wait()
			counts = append(counts, readRows(t, s)[0])
			release()
			synctest.Wait()
			counts = append(counts, readRows(t, s)[0])
		}
		if expected := []uint64{0, 1, 1, 3}; !slices.Equal(counts, expected) {
			t.Fatalf("row values are %v, expected %v", counts, expected)
		}
	})
}
