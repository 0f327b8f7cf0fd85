package relay_test

import (
	"net"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestCloseDoesNotWaitForDiskSpace(t *testing.T) {
	t.Parallel()
	var isFull, hasRefused atomic.Bool
	defer isFull.Store(false)
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.Stop(0)
	server, err := relay.Start(t.Context(), relays.Config(0), relay.Options{
		Network: relays.Network(), Listeners: listenOnFreePorts(t), DisableAdminSocket: true,
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
				hasRefused.Store(true)
				return syscall.ENOSPC
			}
			return nil
		})),
	})
	require.NoError(t, err)
	isFull.Store(true)
	result := make(chan error)
	go func() {
		_, err := server.ManageAccount(t.Context(), relay.AccountRequest{Address: "created-user", Action: relay.AccountCreate})
		result <- err
	}()
	relays.WaitUntil("a write waits for space", hasRefused.Load)
	require.ErrorIs(t, server.Close(), store.ErrDiskFull)
	require.Error(t, <-result)
}

// smallStoreFS has the store on a file system of its own.
type smallStoreFS struct{ vfs.FS }

func (smallStoreFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if filepath.Base(path) == "store" {
		return vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

func TestStatusMeasuresTheDiskOfTheStore(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) { options.FS = smallStoreFS{vfs.Default} }})
	status := relays.GetStatus(0)
	require.EqualValues(t, 200<<20, status.FreeDiskBytes)
	require.Zero(t, status.FreeAccounts)
}

func listenOnFreePorts(t *testing.T) map[network.Service]net.Listener {
	listeners := map[network.Service]net.Listener{}
	for _, service := range network.Services() {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[service] = socket
	}
	return listeners
}
