package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

func TestRecipientThatIsReplacedDuringTheClaimIsSentWithinTheLease(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.buildUpload(0, 1, 0), f.buildUpload(0, 2, 0)
		recipients := &second.Groups[0].Recipients
		*recipients = slices.DeleteFunc(*recipients, func(each api.TaggedRecipient) bool { return each.Tag == first.Groups[0].Recipients[0].Tag })
		f.setRelease(&first, release.Release{Reference: release.Reference{Version: 1}})
		f.setRelease(&second, release.Release{Reference: release.Reference{Version: 1}, Revision: 1, Skip: release.TagSet{first.Groups[0].Recipients[0].Tag}})
		f.synchronize(func() {
			f.beforeExchange = func() {
				_, err := f.holder.Put(t.Context(), formatOwner(0), second)
				require.NoError(t, err)
			}
		})
		_, err := f.holder.Put(t.Context(), formatOwner(0), first)
		require.NoError(t, err)
		time.Sleep(timing.LeaseDuration / 2)
		require.Equal(t, 1, f.countDeliveries())
	})
}
