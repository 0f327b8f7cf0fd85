package holder

import (
	"testing"
	"time"

	"example.org/vostok/internal/api"
)

const soleRecipientCount = 100

// putSoleUpload stores the upload with number for the owner with ownerNumber. Another owner stands for another holder.
func (f *fixture) putSoleUpload(number, ownerNumber int) {
	upload := f.buildUpload(number, soleRecipientCount, time.Second)
	upload.IsSole = true
	for index := range upload.Groups[0].Recipients {
		upload.Groups[0].Recipients[index].ID = api.DeliveryID{byte(index + 1)}
	}
	_, err := f.holder.Put(f.t.Context(), formatOwner(ownerNumber), upload)
	f.requireNoError(err)
}

func TestSoleHolderReportsOnlyWhatNoQueryCanFind(t *testing.T) {
	// A reply with the epoch 0 has no receipt.
	for epoch, expectedCount := range map[api.Epoch]int{7: majority, 0: 2 * majority} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.setEpoch(epoch)
			f.putSoleUpload(1, 1)
			time.Sleep(time.Minute)
			stats := f.holder.GetStats()
			f.synchronize(func() {
				if f.writeCount != expectedCount || f.queryCount != 0 || f.deliveryCount != soleRecipientCount || stats != (Stats{}) {
					t.Errorf("epoch %d: %d record writes, %d queries, %d deliveries and the uploads %+v, expected %d, 0, %d and none",
						epoch, f.writeCount, f.queryCount, f.deliveryCount, stats, expectedCount, soleRecipientCount)
				}
			})
		})
	}
}

func TestSuccessorOfASoleHolderWaitsForAnswersWithinALimit(t *testing.T) {
	const uploadCount = 3
	for finalStatus, expectedSetCount := range map[api.DeliveryStatus]int{api.DeliveryStored: 1, api.DeliveryRetryAfter: 2} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.setEpoch(7)
			f.synchronize(func() { f.queryStatus = api.DeliveryRetryAfter })
			for _, ownerOffset := range []int{0, uploadCount} {
				for number := range uploadCount {
					f.putSoleUpload(number, ownerOffset+number)
				}
				time.Sleep(time.Minute)
			}
			time.Sleep(TakeoverTimeout + 2*RoundInterval)
			f.synchronize(func() {
				if f.queryStatus = finalStatus; f.queryCount == 0 || f.deliveryCount != uploadCount*soleRecipientCount {
					t.Errorf("%d deliveries after %d unanswered queries, expected one set after some", f.deliveryCount, f.queryCount)
				}
			})
			time.Sleep(2 * maxUnconfirmedRounds * RoundInterval)
			if count, stats := f.countDeliveries(), f.holder.GetStats(); count != expectedSetCount*uploadCount*soleRecipientCount || stats != (Stats{}) {
				t.Errorf("%s: %d deliveries and the uploads %+v, expected %d sets and none", finalStatus, count, stats, expectedSetCount)
			}
		})
	}
}

// The uploads end within half a minute, so they span at most two alignments of either length.
func TestPublicationIsNotRepeatedAndKeepsTheAlignment(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const uploadCount = 12
		for number := range uploadCount {
			upload := f.buildUpload(number, 1, 3*time.Minute)
			upload.IsPublished, upload.Groups[0].Recipients[0].Address = false, "user@"+closingRelay
			_, err := f.holder.Put(t.Context(), formatOwner(number), upload)
			f.requireNoError(err)
			f.holder.Publish(t.Context(), formatOwner(number), upload)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(5 * time.Minute)
		f.synchronize(func() {
			// Each upload has three copies of its release record, a claim and a report.
			if expectedCount := uploadCount * (3 + 2*majority); f.writeCount != expectedCount || f.deliveryCount != uploadCount || f.batchCount > 4 {
				t.Errorf("%d record writes, and %d deliveries in %d batches, expected %d, %d and at most 4", f.writeCount, f.deliveryCount, f.batchCount, expectedCount, uploadCount)
			}
		})
	})
}
