//go:build unix

package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

// startOnDisk returns the leader's store of three nodes with default options.
func startOnDisk(b *testing.B) *store.Store {
	var addresses [NodeCount]string
	var sockets []net.Listener
	for index := range addresses {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		sockets, addresses[index] = append(sockets, socket), socket.Addr().String()
	}
	membership, err := NewMembership(addresses)
	require.NoError(b, err)
	leaders := make(chan *store.Store, 16)
	var node *Node
	for index, socket := range sockets {
		directory := b.TempDir()
		if membership.Node = uint64(index + 1); index == 0 {
			database, err := store.Open(filepath.Join(directory, "store"), store.Options{})
			require.NoError(b, err)
			require.NoError(b, errors.Join(Found(database), database.Close()))
		}
		started, err := Start(Options{
			Membership: membership, MembershipPath: filepath.Join(directory, "cluster.json"), Listener: socket,
			StoreDirectory: filepath.Join(directory, "store"), Directory: filepath.Join(directory, "raft"),
			Lead: func(ctx context.Context, database *store.Store) error { leaders <- database; <-ctx.Done(); return nil },
		})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, started.Close()) })
		node = started
	}
	for !node.GetStatus().IsRedundant() {
		time.Sleep(defaultTickInterval)
	}
	return <-leaders
}

// BenchmarkRequest reports the CPU time of all three nodes for a request that reads
// and then stores a blob. A size of 0 measures an idle second instead.
func BenchmarkRequest(b *testing.B) {
	for _, load := range []struct{ clientCount, size int }{{1, 0}, {1, 2 << 10}, {8, 2 << 10}, {8, 64 << 10}} {
		b.Run(fmt.Sprintf("clients=%d/bytes=%d", load.clientCount, load.size), func(b *testing.B) {
			database, data := startOnDisk(b), make([]byte, load.size)
			startTime, requestCount := testutil.MeasureCPUTime(), 1500
			if load.size == 0 {
				time.Sleep(5 * time.Second)
				b.ReportMetric(float64((testutil.MeasureCPUTime()-startTime).Microseconds())/5, "cpu-µs/s")
				return
			}
			var clients sync.WaitGroup
			for client := range load.clientCount {
				clients.Go(func() {
					for index := range requestCount / load.clientCount {
						time.Sleep(time.Duration((index*7+client*3)%10*load.clientCount) * 200 * time.Microsecond)
						err := errors.Join(database.View(b.Context(), func(store.Reader) error { return nil }), database.Update(b.Context(), func(tx *store.Tx) error {
							_, err := tx.PutBlob(data, 1)
							return err
						}))
						if err != nil {
							b.Error(err)
						}
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64((testutil.MeasureCPUTime()-startTime).Microseconds())/float64(requestCount), "cpu-µs/request")
		})
	}
}
