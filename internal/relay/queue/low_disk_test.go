package queue

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

func TestRefusalIsSettledOnALowDisk(t *testing.T) {
	runFixture(t, func(_ *testing.T, f *fixture) {
		const banned address.Address = "banned@" + one
		f.queue.HandleResults(KindSubmission, func(tx *store.Tx, _ []byte, _ []Outcome) error {
			_, err := tx.PutBlob([]byte("notification"), 1)
			return err
		})
		f.useRemote(one, func(r *remote) { r.isDead, f.replyCodes[banned] = true, 550 })
		for _, recipient := range []address.Address{banned, alice} {
			_, err := f.tryAppend(buildMessage(envelope.Chat, "text", textBytes, recipient), Terms{Owner: sender, Origin: Origin{Kind: KindSubmission}})
			require.NoError(f.t, err)
		}
		time.Sleep(time.Minute)
		f.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 30 << 20, TotalBytes: 1 << 40})
		f.useRemote(one, func(r *remote) { r.isDead = false })
		time.Sleep(10 * time.Minute)
		f.requireCopies("text", 1, alice)
		f.requireEmpty()
	})
}
