package holder

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

// scanlessReader fails every scan.
type scanlessReader struct{ store.Reader }

func (scanlessReader) Scan([]byte, []byte, func(key, value []byte) (bool, error)) error {
	return errors.New("unexpected scan")
}

// listVersions returns those of the uploads of the owner with number.
func (f *fixture) listVersions(number int, firstVersion uint32) (versions []uint32) {
	require.NoError(f.t, f.store.View(f.t.Context(), func(reader store.Reader) error {
		uploads, err := listUploads(scanlessReader{reader}, formatOwner(number), firstVersion, skipIndexes)
		for _, u := range uploads {
			versions = append(versions, u.version)
		}
		return err
	}))
	return versions
}

func TestUploadsAreListedWithoutAScanUntilTheyExpire(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for _, version := range []uint32{5, 2, 9, 5} {
			upload := f.buildUpload(1, 3, time.Minute)
			f.setRelease(&upload, release.Release{Reference: release.Reference{Version: version}})
			upload.RecordRelays = nil
			_, err := f.holder.Put(t.Context(), formatOwner(1), upload)
			require.NoError(t, err)
		}
		require.Equal(t, []uint32{2, 5, 9}, f.listVersions(1, 0))
		require.Equal(t, []uint32{5, 9}, f.listVersions(1, 3))
		require.Empty(t, f.listVersions(2, 0))
		time.Sleep(time.Hour)

		f.stop()
		f.clock.Jump(timing.UploadLifetime)
		f.start()
		time.Sleep(time.Hour)
		require.Equal(t, []uint32{9}, f.listVersions(1, 0), "the newest keeps its delivered tags")

		f.stop()
		f.clock.Jump(evidenceLifetime + timing.UploadLifetime)
		f.start()
		time.Sleep(time.Hour)
		require.Empty(t, f.listVersions(1, 0))
	})
}

func TestMigrationIndexesEveryUploadAcrossPages(t *testing.T) {
	const ownerCount = 700
	runFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.Update(t.Context(), func(tx *store.Tx) error {
			for number := range ownerCount {
				for _, version := range []uint32{1, 2, 300} {
					u := &upload{rowID: rowID{identifier: identifier{formatOwner(number), version}}}
					tx.Set(u.buildKey(tableUploads), encodeUpload(u))
				}
			}
			return nil
		}))
		stepCount := 0
		for cursor := []byte(nil); stepCount == 0 || len(cursor) > 0; stepCount++ {
			require.NoError(t, f.store.Update(t.Context(), func(tx *store.Tx) (err error) {
				cursor, err = IndexVersions(tx, cursor)
				return err
			}))
		}
		require.Greater(t, stepCount, 1)
		for number := range ownerCount {
			require.Equal(t, []uint32{1, 2, 300}, f.listVersions(number, 0))
		}
	})
}

func TestKeysOfUploadsAreInTheOrderOfArrival(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		var expected, actual []address.Address
		for number := range 10 {
			f.putUpload(number, 1)
			expected = append(expected, formatOwner(number))
		}
		require.NoError(t, f.store.View(t.Context(), func(reader store.Reader) error {
			return reader.Scan(store.NewKey(tableUploads), store.NewKey(tableUploads).End(), func(key, _ []byte) (bool, error) {
				id, err := parseKey(key)
				actual = append(actual, id.owner)
				return true, err
			})
		}))
		require.Equal(t, expected, actual)
	})
}
