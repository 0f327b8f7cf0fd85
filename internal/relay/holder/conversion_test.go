package holder

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/store"
)

// loadLegacyUpload restarts f with the rows that commit dcdf494 has written for an upload of 1,100
// recipients, and returns the held ones. It is due after 12 minutes, and the last 100 after 20.
func (f *fixture) loadLegacyUpload() api.Group {
	readFile := func(name string) []byte {
		content, err := os.ReadFile("testdata/dcdf494-" + name + ".bin")
		require.NoError(f.t, err)
		return content
	}
	f.stop()
	require.NoError(f.t, f.store.Update(f.t.Context(), func(tx *store.Tx) error {
		id := rowID{identifier: identifier{formatOwner(1), 7}}
		blob, err := tx.PutBlob(readFile("group"), 1)
		// The row names its blob as 1, before the count of 11 destinations and the first domain.
		const destinations = "\x0b\x08r03.test"
		tx.Set(id.buildKey(tableUploads), bytes.Replace(readFile("upload"), []byte("\x01"+destinations), append([]byte{byte(blob)}, destinations...), 1))
		tx.Set(id.buildKey(tableActive), readFile("active"))
		_, migrationErr := IndexVersions(tx, nil)
		return errors.Join(err, migrationErr)
	}))
	f.start()
	held, _, err := api.ReadGroup(readFile("group"))
	require.NoError(f.t, err)
	skippedOrDelivered := release.TagSet{1, 5, 6, 200, 201}
	held.Recipients = slices.DeleteFunc(held.Recipients, func(each api.TaggedRecipient) bool { return skippedOrDelivered.Contains(each.Tag) })
	return held
}

func (f *fixture) requireHeldGroup(expected api.Group) {
	var actual api.Group
	for _, encoded := range f.getStatus(1).Groups {
		part, _, err := api.ReadGroup(encoded)
		require.NoError(f.t, err)
		part.Recipients = append(actual.Recipients, part.Recipients...)
		actual = part
	}
	if f.t.Helper(); !reflect.DeepEqual(actual, expected) {
		f.t.Errorf("the %d held recipients differ from the expected %d", len(actual.Recipients), len(expected.Recipients))
	}
}

func TestUploadOfThePreviousReleaseIsSentOnce(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		held := f.loadLegacyUpload()
		f.requireHeldGroup(held)
		time.Sleep(15 * time.Minute)
		expectedCount := len(held.Recipients)
		held.Recipients = held.Recipients[expectedCount-100:]
		f.requireHeldGroup(held)
		time.Sleep(10 * time.Minute)
		if f.countDeliveries() != expectedCount || f.countBlobs() != 0 {
			t.Errorf("%d deliveries and %d blobs, expected %d and 0", f.countDeliveries(), f.countBlobs(), expectedCount)
		}
	})
}

func TestUploadOfThePreviousReleaseSurvivesANewerUpload(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		held := f.loadLegacyUpload()
		newer := f.buildUpload(1, 10, time.Minute)
		f.setRelease(&newer, release.Release{Reference: release.Reference{Version: 8}})
		_, err := f.holder.Put(t.Context(), formatOwner(1), newer)
		require.NoError(f.t, err)
		f.requireHeldGroup(held)
	})
}
