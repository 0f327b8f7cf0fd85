package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// describeReads returns the results of the gets and nested scans that seed selects. Most keys ascend.
func describeReads(reader Reader, seed uint64, keyCount int) (description string, err error) {
	random, index := rand.New(rand.NewPCG(seed, 0)), 0
	var read func(depth int) error
	read = func(depth int) error {
		if index += random.IntN(3); random.IntN(20) == 0 {
			index = random.IntN(keyCount)
		}
		if random.IntN(2) == 0 {
			value, found, err := reader.Get(buildTestKey(index))
			description += fmt.Sprintf("%d %x %v\n", index, value, found)
			return err
		}
		return reader.Scan(buildTestKey(index), buildTestKey(index+random.IntN(6)), func(key, value []byte) (_ bool, err error) {
			if depth < 2 && random.IntN(4) == 0 {
				err = read(depth + 1)
			}
			description += fmt.Sprintf("%x %x\n", key, value)
			return random.IntN(4) > 0, err
		})
	}
	for range 500 {
		err = errors.Join(err, read(0))
	}
	return description, err
}

func TestSequentialReaderAgreesWithItsView(t *testing.T) {
	const keyCount = 500
	s, random := openTestStore(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	changeRows := func() error {
		return s.Update(t.Context(), func(tx *Tx) (err error) {
			for range keyCount / 2 {
				tx.Delete(buildTestKey(random.IntN(keyCount)))
				err = errors.Join(err, incrementRow(tx, random.IntN(keyCount)))
			}
			return err
		})
	}
	for round := range uint64(4) {
		require.NoError(t, errors.Join(s.disk.flush(), changeRows()))
		require.NoError(t, s.View(t.Context(), func(view Reader) error {
			expected, err := describeReads(view, round, keyCount)
			// The view must not see this change.
			return errors.Join(err, changeRows(), ReadSequentially(view, func(reader Reader) error {
				actual, err := describeReads(reader, round, keyCount)
				if actual != expected {
					t.Errorf("in round %d, the sequential reader returns\n%s\nexpected\n%s", round, actual, expected)
				}
				return err
			}))
		}))
	}
}
