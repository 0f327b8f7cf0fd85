package holder

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const closingRelay = "relay1.test"

func runFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newFixture(t, "store", store.Options{FS: vfs.NewMem(), CacheBytes: 1 << 20, MemTableBytes: 1 << 20}))
	})
}

func (f *fixture) putUpload(number, recipientCount int) api.Upload {
	upload := f.buildUpload(number, recipientCount, time.Second)
	_, err := f.holder.Put(f.t.Context(), formatOwner(number), upload)
	require.NoError(f.t, err)
	return upload
}

func (f *fixture) getStatus(number int) api.UploadStatus {
	list, err := f.holder.List(f.t.Context(), formatOwner(number), true)
	require.NoError(f.t, err)
	return list.Uploads[0]
}

func (f *fixture) countBlobs() (count int) {
	require.NoError(f.t, f.store.View(f.t.Context(), func(reader store.Reader) error {
		return store.ScanBlobs(reader, func(store.BlobID) error { count++; return nil })
	}))
	return count
}

func TestUploadRowRoundTrips(t *testing.T) {
	u, now := newModelUpload(t, 7, 9, time.Time{}), time.UnixMicro(1_800_000_000_000_000).UTC()
	packed := packGroup((&fixture{t: t}).buildUpload(1, 100, 0).Groups[0])
	u.groups = []group{packed.group}
	u.deleteRecipients(func(held recipient) bool { return held.index%3 == 0 })
	u.holdEnd, u.isStandby, u.skip, u.delivered, u.leaseCount = now, true, release.TagSet{5}, release.TagSet{6, 8}, 2
	u.hasNewer, u.publishedSequence, u.isAdvisory, u.waits = true, 11, true, waitTimes{now, now.Add(time.Hour), now.Add(time.Second), now.Add(2 * time.Second), seenProgress{12, 13, now.Add(time.Minute)}}
	u.redirects = []api.Redirect{{Former: release.TagSet{21}, Successors: release.TagSet{22, 23}}}
	u.groups[0].destinations[1].ticket, u.groups[0].destinations[2].retryAt = queue.Ticket{Epoch: 3, Sequence: 4}, now
	u.attempts = []queue.Ticket{{Epoch: 3, Sequence: 4}}
	u.exceptions = map[release.Tag]api.UndeliveredRecipient{3: {Address: "user@d2.test", Refused: true, Reason: "no"}}
	decoded, err := decodeUpload(u.rowID, encodeUpload(u), func(entry group) ([]byte, error) { return packed.encoded[entry.indexOffset:], nil })
	require.NoError(t, err)
	if u.arrays = decoded.arrays; !reflect.DeepEqual(decoded, u) {
		t.Errorf("the row decodes to %+v, expected %+v", decoded, u)
	}
}

func TestShortOutageNeedsOneLeaseAndNoCopyOfTheUpload(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const recipientCount = 2500
		f.setDown(func(domain string) bool { return domain == closingRelay })
		rowsBefore := counter.GetAll()["queue_rows"]
		f.putUpload(1, recipientCount)
		blobCount := f.countBlobs()
		time.Sleep(20 * time.Second)
		f.stop()
		f.start()
		if count := f.countBlobs(); count > blobCount {
			t.Errorf("the release has made %d blobs of %d", count, blobCount)
		}
		time.Sleep(40 * time.Second)
		f.setDown(nil)
		time.Sleep(time.Minute)
		status, rowCount := f.getStatus(1), counter.GetAll()["queue_rows"]-rowsBefore
		if status.LeaseCount != 1 || len(status.Delivered) != recipientCount || f.countDeliveries() != recipientCount || rowCount != 0 || f.countBlobs() != 0 {
			t.Errorf("%d leases, %d delivered tags, %d deliveries, %d rows and %d blobs", status.LeaseCount, len(status.Delivered), f.countDeliveries(), rowCount, f.countBlobs())
		}
	})
}

func TestDeadRelayHoldsNoClaimAfterTheLeaseAndGetsTheUpdateOnce(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.setDown(func(domain string) bool { return domain == closingRelay })
		upload := f.putUpload(1, 400)
		time.Sleep(timing.LeaseDuration + 2*timing.RoundInterval)
		expected := upload.Groups[0]
		expected.Recipients = slices.DeleteFunc(expected.Recipients, func(each api.TaggedRecipient) bool { return each.Address.Domain() != closingRelay })
		if groups := f.getStatus(1).Groups; len(groups) != 1 || !slices.Equal(groups[0], api.AppendGroup(nil, expected)) {
			t.Errorf("the upload holds other recipients than the %d of the dead relay", len(expected.Recipients))
		}
		f.mutex.Lock()
		for location, sealed := range f.records {
			if progress, err := release.OpenProgress(sealed, location.key, [32]byte(upload.EncryptionKey)); err != nil || progress.Claimant != 0 {
				t.Errorf("%s has the claimant %d and the error %v, expected a report", location.relay, progress.Claimant, err)
			}
		}
		f.mutex.Unlock()
		time.Sleep(5 * time.Minute)
		f.setDown(nil)
		time.Sleep(20 * time.Second) // The queue's backoff, a timing.RoundAlignment and a slot.
		if status := f.getStatus(1); status.LeaseCount != 2 || f.countDeliveries() != 400 || f.countBlobs() != 0 {
			t.Errorf("%d leases, %d deliveries and %d blobs, expected 2, 400 and 0", status.LeaseCount, f.countDeliveries(), f.countBlobs())
		}
	})
}
