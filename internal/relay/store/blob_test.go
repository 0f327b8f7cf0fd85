package store

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEqualSharedBlobsAreStoredOnce(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	var ids []BlobID
	for _, data := range []string{"payload", "payload", "other"} {
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
			id, err := tx.PutSharedBlob([]byte(data), 1)
			ids = append(ids, id)
			return err
		}))
	}
	if ids[0] != ids[1] || ids[0] == ids[2] {
		t.Fatalf("blob IDs are %v, expected only the first two to be equal", ids)
	}
}

// Aborted transactions give their IDs to other data, and large blobs evict others.
func TestSharedBlobsMatchModel(t *testing.T) {
	type reference struct {
		id   BlobID
		data []byte
	}
	rapid.Check(t, func(r *rapid.T) {
		s, err := Open("", Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		defer func() { require.NoError(t, s.Close()) }()
		s.blobs.maxBytes = blobSegmentBytes
		var references []reference
		for range 20 {
			next, isAborted := slices.Clone(references), rapid.Bool().Draw(r, "isAborted")
			operations := rapid.SliceOfN(rapid.IntRange(-3, 3), 1, 3).Draw(r, "operations")
			err := s.Update(t.Context(), func(tx *Tx) (err error) {
				for _, operation := range operations {
					if operation >= 0 {
						added := reference{data: bytes.Repeat([]byte{byte(operation)}, operation*blobSegmentBytes/5)}
						added.id, err = tx.PutSharedBlob(added.data, 1)
						next = append(next, added)
					} else if len(next) > 0 {
						index := -operation % len(next)
						err = tx.ReleaseBlob(next[index].id, 1)
						next = slices.Delete(next, index, index+1)
					}
					if err != nil {
						return err
					}
				}
				if isAborted {
					return errAborted
				}
				return nil
			})
			if !isAborted {
				require.NoError(t, err)
				references = next
			}
			expectedCounts, storedCounts := map[BlobID]uint64{}, map[BlobID]uint64{}
			require.NoError(t, s.View(t.Context(), func(reader Reader) error {
				for _, expected := range references {
					expectedCounts[expected.id]++
					if data, err := reader.GetBlob(expected.id); err != nil || !bytes.Equal(data, expected.data) {
						r.Errorf("blob %d has %d bytes and error %v, expected %d other bytes", expected.id, len(data), err, len(expected.data))
					}
				}
				table := NewKey(tableBlobReferences)
				return reader.Scan(table, table.End(), func(key, _ []byte) (_ bool, err error) {
					storedCounts[parseBlobKey(key)], err = GetUint(reader, key)
					return true, err
				})
			}))
			if !maps.Equal(storedCounts, expectedCounts) {
				r.Fatalf("reference counts are %v, expected %v", storedCounts, expectedCounts)
			}
		}
		require.NoError(t, s.Verify(t.Context()))
	})
}
