package mailbox_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"

	"example.org/vostok/internal/address"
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
