package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAbandonedBlobKeepsItsIntactRanges(t *testing.T) {
	const blobBytes, rangeBytes = 20 << 10, 100
	fileSystem := vfs.NewMem()
	s, data := openTestStore(t, fileSystem), buildRandomBytes(1, blobBytes)
	id := putBlob(t, s, data)
	flipFirstBit(t, fileSystem, data[:rangeBytes])
	if err := s.Verify(t.Context()); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Verify returned %v, expected ErrCorrupt", err)
	}
	must(s.disk.AbandonDamagedBlobs())
	require.NoError(t, s.View(t.Context(), func(reader Reader) error {
		if _, err := reader.GetBlobRange(id, 0, rangeBytes); !errors.Is(err, ErrBlobLost) {
			t.Errorf("the damaged range returned %v, expected ErrBlobLost", err)
		}
		if intact, err := reader.GetBlobRange(id, blobBytes-rangeBytes, rangeBytes); !bytes.Equal(intact, data[blobBytes-rangeBytes:]) {
			t.Errorf("the intact range has %d bytes and error %v, expected its %d bytes", len(intact), err, rangeBytes)
		}
		return nil
	}))
	require.NoError(t, s.Verify(t.Context()))
}
