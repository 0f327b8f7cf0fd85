package holder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
)

// The holder would keep the former address, which only the outranked record skips, and add its successor.
func TestConditionalUploadIsRefusedIfItsSkipListIsOutranked(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		upload := f.buildUpload(0, 2, time.Hour)
		recipients, reference := upload.Groups[0].Recipients, release.Reference{Version: 1}
		upload.Groups[0].Recipients = recipients[:1]
		f.setRelease(&upload, release.Release{Reference: reference, Revision: 2})
		_, err := f.holder.Put(t.Context(), formatOwner(0), upload)
		require.NoError(t, err)

		upload.Groups[0].Recipients, upload.IfStored = recipients[1:], &api.UploadCounts{RecipientCount: 1}
		for revision := uint32(1); revision <= 3; revision++ {
			f.setRelease(&upload, release.Release{Reference: reference, Revision: revision, Skip: release.TagSet{recipients[0].Tag}})
			_, err = f.holder.Put(t.Context(), formatOwner(0), upload)
			require.Equal(t, revision <= 2, api.HasCode(err, api.CodeConflict), "revision %d: %v", revision, err)
		}
		require.Equal(t, release.TagSet{recipients[1].Tag}, f.getStatus(0).Held)
	})
}
