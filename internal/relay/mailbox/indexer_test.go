package mailbox_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// Each sender's transaction fills a group, so an indexer that waited for its turn would finish last.
func TestFullJournalIsIndexedBeforeWaitingSenders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount, memoryBytes = 40, 100 << 10
		const owner address.Address = "owner@" + mailboxtest.Domain
		f := mailboxtest.New(t, mailbox.Limits{}, owner)
		f.MemoryBytes = memoryBytes
		f.SimulatePowerLoss()
		for index := 0; f.Mailboxes.MeasureJournal() < memoryBytes/2; index++ {
			f.Deliver(envelope.Envelope{
				From: "keyupdate@other.test", Class: envelope.Update, Data: []byte("payload"),
				Recipients: []address.Address{owner}, KeyPackets: [][]byte{fmt.Append(nil, index)},
			})
		}
		var senders sync.WaitGroup
		turns := make(chan struct{})
		for range senderCount {
			senders.Go(func() {
				f.Update(func(tx *store.Tx) error {
					<-turns
					_, err := tx.PutBlob(make([]byte, 512<<10), 1)
					return err
				})
			})
		}
		synctest.Wait()
		indexed := make(chan error, 1)
		go func() { indexed <- f.Mailboxes.IndexJournal(t.Context()) }()
		turnCount := 0
		for synctest.Wait(); len(indexed) == 0 && turnCount < senderCount/2; synctest.Wait() {
			turns <- struct{}{}
			turnCount++
		}
		if len(indexed) == 0 {
			t.Errorf("the journal is not indexed after the transactions of %d senders", turnCount)
		}
		close(turns)
		senders.Wait()
		requireElements(t, []error{<-indexed}, nil)
	})
}

// runWithIndexer calls test with a mailbox whose journal has memoryBytes, and returns the number of runs that were written meanwhile.
func runWithIndexer(t *testing.T, memoryBytes int64, test func(f *mailboxtest.Fixture, deliver func(sliceCount int))) (runCount uint64) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		f.MemoryBytes = memoryBytes
		f.SimulatePowerLoss()
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = f.Mailboxes.Run(ctx) })
		synctest.Wait()
		before, deliveredCount := counter.GetAll()["mailbox_runs"], 0
		test(f, func(sliceCount int) {
			f.Deliver(newSlices(slices.Repeat([]address.Address{alice}, sliceCount)...))
			deliveredCount += sliceCount
		})
		time.Sleep(time.Minute)
		runCount = counter.GetAll()["mailbox_runs"] - before
		cancel()
		running.Wait()
		require.True(t, f.Mailboxes.IsJournalEmpty())
		require.Equal(t, deliveredCount, f.GetStatus(alice).MessageCount)
	})
	return runCount
}

func TestBacklogThatWaitsForRoomWritesNoRunPerSlice(t *testing.T) {
	const batchCount, batchSize = 200, 20
	runCount := runWithIndexer(t, 32<<10, func(f *mailboxtest.Fixture, deliver func(int)) {
		for range batchCount {
			f.Mailboxes.WaitForJournalRoom(context.Background())
			deliver(batchSize)
		}
	})
	require.Less(t, runCount, uint64(batchCount))
}

// Each pass would write a run for every mailbox that the stragglers have reached.
func TestBurstIsIndexedTogetherWithItsStragglers(t *testing.T) {
	runCount := runWithIndexer(t, 0, func(_ *mailboxtest.Fixture, deliver func(int)) {
		deliver(100)
		for range 20 {
			time.Sleep(10 * time.Second)
			deliver(1)
			time.Sleep(time.Second)
		}
	})
	require.EqualValues(t, 1, runCount)
}
