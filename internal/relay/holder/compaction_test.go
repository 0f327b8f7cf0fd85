package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

func (f *fixture) countBlobBytes() (byteCount int64) {
	require.NoError(f.t, f.store.View(f.t.Context(), func(reader store.Reader) error {
		return store.ScanBlobs(reader, func(id store.BlobID) error {
			size, err := reader.GetBlobSize(id)
			byteCount += size
			return err
		})
	}))
	return byteCount
}

func TestUploadKeepsOnlyTheRecipientsOfADeadRelay(t *testing.T) {
	for name, outageAge := range map[string]time.Duration{"dies at the release": 0, "died before": 10 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(t *testing.T, f *fixture) {
				f.setDown(func(domain string) bool { return domain == closingRelay })
				f.queue.Probe(closingRelay)
				time.Sleep(outageAge)
				expected := f.putUpload(1, 400).Groups[0]
				wholeBytes := f.countBlobBytes()
				time.Sleep(10 * time.Minute)
				require.Less(t, f.countBlobBytes(), wholeBytes*2/5)
				f.stop()
				f.start()
				expected.Recipients = slices.DeleteFunc(expected.Recipients, func(each api.TaggedRecipient) bool { return each.Address.Domain() != closingRelay })
				f.requireHeldGroup(expected)

				f.setDown(nil)
				time.Sleep(5 * time.Minute)
				status := f.getStatus(1)
				require.Equal(t, []int{2, 400, 400, 0}, []int{status.LeaseCount, len(status.Delivered), f.countDeliveries(), f.countBlobs()})
			})
		})
	}
}

func TestUploadKeepsOnlyTheRecipientThatIsStillDeferred(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		expected := f.buildUpload(1, 400, time.Second).Groups[0]
		index := slices.IndexFunc(expected.Recipients, func(each api.TaggedRecipient) bool { return each.Address.Domain() == fixtureDomain })
		expected.Recipients = expected.Recipients[index : index+1]
		f.synchronize(func() {
			f.waitCauses = map[address.Address]api.DeliveryCause{expected.Recipients[0].Address: api.CauseNoMailbox}
		})
		f.putUpload(1, 400)
		time.Sleep(time.Hour)
		require.Less(t, f.countBlobBytes(), int64(2<<10))
		f.requireHeldGroup(expected)
		require.Len(t, f.getStatus(1).Exceptions, 1)

		f.synchronize(func() { f.waitCauses = nil })
		time.Sleep(time.Hour)
		require.Equal(t, []int{400, 0}, []int{f.countDeliveries(), f.countBlobs()})
	})
}
