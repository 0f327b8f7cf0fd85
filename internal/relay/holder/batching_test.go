package holder

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

// putStandby stores an upload that is due after timing.StandbyDelay, and then queries all its recipients.
func (f *fixture) putStandby(number, recipientCount int) []api.TaggedRecipient {
	upload := f.buildUpload(number, recipientCount, time.Second)
	upload.IsStandby = true
	for index := range upload.Groups[0].Recipients {
		upload.Groups[0].Recipients[index].ID = api.DeliveryID{byte(index + 1)}
	}
	_, err := f.holder.Put(f.t.Context(), formatOwner(number), upload)
	require.NoError(f.t, err)
	return upload.Groups[0].Recipients
}

func TestDomainThatAnswersNoQueryDelaysNoOther(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.synchronize(func() { f.silentDomain = formatRelay(2) })
		recipients := f.putStandby(0, 200)
		expectedCount := len(slices.DeleteFunc(slices.Clone(recipients), func(each api.TaggedRecipient) bool { return each.Address.Domain() == formatRelay(2) }))
		time.Sleep(timing.StandbyDelay + timing.LeaseDuration)
		if count := f.countDeliveries(); count != expectedCount || count == len(recipients) {
			t.Errorf("%d of %d deliveries under the first lease, expected the %d to the other domains", count, len(recipients), expectedCount)
		}
	})
}

func TestSlowCommitOfAPostponementIsNoFailure(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.synchronize(func() { f.queryStatus = api.DeliveryRetryAfter })
		f.putStandby(0, 10)
		time.Sleep(timing.StandbyDelay)
		for isQueried := false; !isQueried; f.synchronize(func() { isQueried = f.queryCount > 0 }) {
			time.Sleep(commitDelay / 4)
		}
		time.Sleep(commitDelay / 4)
		// This shares the commit of the postponement, and outlasts that.
		require.NoError(f.t, f.store.Update(t.Context(), func(*store.Tx) error {
			time.Sleep(timing.RoundInterval + time.Second)
			return nil
		}))
		f.synchronize(func() { f.queryStatus = api.DeliveryAbsent })
		time.Sleep(2 * timing.RoundInterval)
		if count := f.countDeliveries(); count != 10 {
			t.Errorf("%d deliveries two rounds after the commit, expected 10", count)
		}
	})
}

func TestStandbysShareTheirQueriesAndWaitForAnswersWithinALimit(t *testing.T) {
	const uploadCount, recipientCount = 3, 100
	for finalStatus, expectedCount := range map[api.DeliveryStatus]int{api.DeliveryStored: 0, api.DeliveryRetryAfter: uploadCount * recipientCount} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.synchronize(func() { f.queryStatus = api.DeliveryRetryAfter })
			time.Sleep(time.Until(roundUp(time.Now(), timing.RoundAlignment))) // The uploads are then due together.
			for number := range uploadCount {
				f.putStandby(number, recipientCount)
			}
			time.Sleep(timing.StandbyDelay + timing.RoundInterval/2)
			f.synchronize(func() {
				if f.queryStatus = finalStatus; f.queryRequestCount != 1 || f.queryCount != uploadCount*recipientCount || f.deliveryCount != 0 {
					t.Errorf("%d requests with %d IDs, and %d deliveries, expected one with all IDs, and none", f.queryRequestCount, f.queryCount, f.deliveryCount)
				}
			})
			time.Sleep(2 * timing.MaxUnconfirmedRounds * timing.RoundInterval)
			if count, stats := f.countDeliveries(), f.holder.GetStats(); count != expectedCount || stats != (Stats{}) {
				t.Errorf("%s: %d deliveries and the uploads %+v, expected %d and none", finalStatus, count, stats, expectedCount)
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
			require.NoError(f.t, err)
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

func TestAllUploadsOfABusyHolderAreReleasedOnceAMinute(t *testing.T) {
	s, releaseTimes := newScheduler(fixtureDomain), map[time.Time]bool{}
	for number := range 3 * severalUploads {
		now := modelStart.Add(time.Duration(number) * 2 * timing.RoundAlignment)
		s.add(rowID{1, identifier{formatOwner(number), 1}}, "", now.Add(modelHold), time.Time{}, now)
	}
	for _, held := range s.entries {
		if releaseTimes[held.runAt] = true; held.runAt.Before(held.dueAt) || held.runAt.Sub(held.dueAt) >= timing.ReleaseAlignment {
			t.Errorf("an upload that is due at %v runs at %v", held.dueAt, held.runAt)
		}
	}
	for runAt := range releaseTimes {
		if runAt.Sub(s.byTime[0].runAt)%timing.ReleaseAlignment != 0 {
			t.Errorf("releases run at %v and %v, expected whole minutes apart", s.byTime[0].runAt, runAt)
		}
	}
}
