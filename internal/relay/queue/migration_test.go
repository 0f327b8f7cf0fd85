package queue

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

type transportFunc func(Batch) Reply

func (f transportFunc) Deliver(_ context.Context, batch Batch) (Reply, error) { return f(batch), nil }

// The fixture is the store of a relay at commit 7266670. It has two chat messages and an
// update for a relay that was down, and the same update for a recipient who deferred it.
func TestQueueOfFormat2IsDelivered(t *testing.T) {
	disk := vfs.NewMem()
	if _, err := vfs.Clone(vfs.Default, disk, "testdata/format2", "store"); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, disk: disk}
		f.openStore()
		require.NoError(f.t, f.store.Migrate(t.Context(), []store.Migration{Migration(nil)}))
		var delivered []string
		dataByTicket := map[Ticket]string{}
		transport := transportFunc(func(batch Batch) Reply {
			f.modify(func() {
				for _, queued := range batch.Messages {
					message := queued.Unpack(batch.Domain)
					delivered = append(delivered, fmt.Sprint(message.From, message.Recipients, len(message.KeyPackets), len(message.Data) > 600))
					dataByTicket[queued.FirstTicket] = string(message.Data)
				}
			})
			return Reply{MessageCount: len(batch.Messages)}
		})
		ctx, cancel := context.WithCancel(t.Context())
		var err error
		f.queue, err = New(ctx, Options{Domain: "relay1.test", Store: f.store, Transport: transport, Clock: clock.New(clock.Settings{Offset: 30 * 365 * 24 * time.Hour})})
		require.NoError(f.t, err)
		if count := f.queue.Stats().PendingDeliveries; count != 4 {
			t.Errorf("%d deliveries are pending, expected 4", count)
		}
		finished := make(chan error)
		go func() { finished <- f.queue.Run(ctx) }()
		f.stop = func() { cancel(); require.NoError(f.t, <-finished) }
		defer f.close()
		f.requireEmpty()
		chat := "ann@relay1.test[cat@relay3.test] 0 true"
		expected := []string{chat, chat, "keyupdate@relay1.test[cat@relay3.test] 1 true", "keyupdate@relay1.test[later@relay2.test] 1 true"}
		if slices.Sort(delivered); !slices.Equal(delivered, expected) || len(dataByTicket) != 3 || f.countRows(tableFormat2Ready, tableFormat2Retry) > 0 {
			t.Errorf("%q were delivered with %d different first tickets, expected %q with 3", delivered, len(dataByTicket), expected)
		}
	})
}

func TestReceiptsOfFormat5AreFoundAfterTheMigration(t *testing.T) {
	const receiptCount = 700
	runFixture(t, func(t *testing.T, f *fixture) {
		formatOwner := func(sequence uint64) address.Address {
			return address.Address(fmt.Sprintf("%d@%s", sequence%7, localDomain))
		}
		require.NoError(t, f.store.Update(t.Context(), func(tx *store.Tx) error {
			for sequence := range uint64(receiptCount) {
				key := store.NewKey(tableReceipts).AppendString(formatOwner(sequence).String()).AppendUint64(sequence)
				tx.Set(key, receipt{epoch: 1, hasExceptions: true, domains: []byte(one + " ")}.encode())
				tx.Set(key.AppendString(one).AppendUint64(sequence), exceptionRow{isSkipped: true}.encode())
			}
			return nil
		}))
		for cursor, isFirst := []byte(nil), true; isFirst || len(cursor) > 0; isFirst = false {
			require.NoError(t, f.store.Update(t.Context(), func(tx *store.Tx) (err error) {
				cursor, err = reorderReceipts(tx, cursor)
				return err
			}))
		}
		require.Equal(t, 2*receiptCount, f.countRows(tableReceipts))
		require.NoError(t, f.store.View(t.Context(), func(reader store.Reader) error {
			for sequence := range uint64(receiptCount) {
				progress, err := f.queue.GetProgress(reader, formatOwner(sequence), Ticket{1, sequence})
				require.NoError(t, err)
				require.Equal(t, []string{one}, progress.Skipped)
			}
			return nil
		}))
	})
}
