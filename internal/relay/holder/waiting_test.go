package holder

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

const (
	slowDomain, slowBytesPerSecond = "slow.test", 50_000
	// An upload of putSlowUploads takes about a second of the path, as does a forward of appendForwards.
	slowRecipientCount, forwardBytes = 450, queue.SmallBytes
)

// slowPath records what the stream to slowDomain carries. Its fields require fixture.mutex.
type slowPath struct {
	// numbers has the number of each upload by its payload.
	numbers map[string]int
	// arrivals has those numbers in order, and -1 for each forward.
	arrivals []int
}

// limitRate returns once the stream has measured the rate.
func (f *fixture) limitRate() *slowPath {
	path := &slowPath{numbers: map[string]int{}}
	f.synchronize(func() {
		f.carryBatch = func(batch queue.Batch) (duration time.Duration) {
			for _, message := range batch.Messages {
				number, isUpload := path.numbers[string(message.Envelope.Data)]
				if !isUpload {
					number = -1
				}
				path.arrivals = append(path.arrivals, number)
				duration += time.Duration(len(message.Envelope.Data)+len(message.PackedRecipients)) * time.Second / slowBytesPerSecond
			}
			return duration
		}
	})
	f.appendForwards(2 * queue.MaxBatchBytes / forwardBytes)
	time.Sleep(timing.LeaseDuration)
	f.synchronize(func() { path.arrivals = nil })
	return path
}

// putSlowUploads stores count uploads for slowDomain, which are due in the order of their numbers.
func (f *fixture) putSlowUploads(path *slowPath, count int, interval time.Duration) {
	for number := range count {
		upload := f.buildUpload(number, slowRecipientCount, time.Second)
		for index := range upload.Groups[0].Recipients {
			each := &upload.Groups[0].Recipients[index]
			each.Address, each.ID = address.Address(fmt.Sprintf("u%d@%s", index, slowDomain)), api.DeliveryID{1}
		}
		f.synchronize(func() { path.numbers[string(upload.Groups[0].Payload)] = number })
		_, err := f.holder.Put(f.t.Context(), formatOwner(number), upload)
		require.NoError(f.t, err)
		time.Sleep(interval)
	}
}

// requireServiceInOrder requires one lease and one delivery for each upload, and that none was overtaken by more than a lease carries.
func (f *fixture) requireServiceInOrder(path *slowPath, count int) {
	leaseCount := 0
	for number := range count {
		leaseCount += f.getStatus(number).LeaseCount
	}
	require.Equal(f.t, count, leaseCount, "leases")
	f.synchronize(func() {
		require.Len(f.t, path.arrivals, count)
		for position, number := range path.arrivals {
			require.InDelta(f.t, number, position, timing.LeaseDuration.Seconds(), "the position of upload %d", number)
		}
	})
	require.Equal(f.t, Stats{}, f.holder.GetStats())
	require.Empty(f.t, f.holder.scheduler.listBlockingDomains())
}

func TestBacklogIsServedInOrderWithOneLeaseEach(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const uploadCount = 500
		path := f.limitRate()
		f.putSlowUploads(path, uploadCount, 200*time.Millisecond)
		require.Greater(t, f.holder.GetOldestDueAge(), time.Minute)
		time.Sleep(15 * time.Minute)
		f.requireServiceInOrder(path, uploadCount)
		require.Zero(t, f.holder.GetOldestDueAge())
	})
}

func TestOldestUploadsGoFirstAfterAnOutageWithOneQueryEach(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const uploadCount = 400
		path := f.limitRate()
		f.setDown(func(domain string) bool { return domain == slowDomain })
		f.queue.NoteContact(slowDomain)
		time.Sleep(timing.LeaseDuration)
		f.putSlowUploads(path, uploadCount, 2*time.Second)
		f.setDown(nil)
		time.Sleep(15 * time.Minute)
		f.requireServiceInOrder(path, uploadCount)
		f.synchronize(func() { require.Less(t, f.queryCount, uploadCount*slowRecipientCount) })
	})
}

func (f *fixture) appendForwards(count int) {
	message := envelope.Envelope{
		From: address.UpdateSender(fixtureDomain), Class: envelope.Update, IsForwarded: true, Data: bytes.Repeat([]byte{1}, forwardBytes),
		Recipients: []address.Address{"mover@" + slowDomain}, KeyPackets: [][]byte{{1}},
	}
	for range count {
		require.NoError(f.t, f.store.Update(f.t.Context(), func(tx *store.Tx) error {
			return f.queue.Enqueue(tx, message, queue.Origin{Kind: queue.KindForwardedSlices})
		}))
	}
}

func TestForwardsAndHeldUpdatesTakeTurns(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		const count = 400
		path := f.limitRate()
		f.appendForwards(count)
		f.putSlowUploads(path, count, 0)
		time.Sleep(30 * time.Minute)
		f.synchronize(func() {
			require.Len(t, path.arrivals, 2*count)
			forwardCount := 0
			for _, number := range path.arrivals[:count] {
				if number < 0 {
					forwardCount++
				}
			}
			require.InDelta(t, count/2, forwardCount, count/5, "forwards in the first half")
		})
	})
}

func TestOverloadedRelayIsListedAsDownOnlyAfterTheThreshold(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.synchronize(func() { f.downErr = network.ErrOverloaded })
		f.setDown(func(domain string) bool { return domain == slowDomain })
		f.putSlowUploads(&slowPath{numbers: map[string]int{}}, 1, timing.OutageThreshold/2)
		require.Empty(t, f.getStatus(0).Down)
		time.Sleep(timing.OutageThreshold)
		require.Contains(t, f.getStatus(0).Down, slowDomain)
	})
}
