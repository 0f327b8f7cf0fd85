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
