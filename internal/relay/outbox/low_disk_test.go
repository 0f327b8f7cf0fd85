package outbox_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

type lowDiskFS struct{ vfs.FS }

func (lowDiskFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40}, nil
}

func TestAnnouncementIsReleasedOnALowDisk(t *testing.T) {
	t.Parallel()
	var isLow atomic.Bool
	relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *server.Options) {
		if isLow.Load() {
			options.FS = lowDiskFS{vfs.Default}
		}
	}})
	owner := relays.CreateAccount(0)
	f := &fixture{relays, relaytest.NewAnnouncer(t, owner.Address), t, owner, relays.CreateAccount(0), relays.CreateAccount(1)}
	f.upload(hold)
	isLow.Store(true)
	f.Restart(0)
	f.Clock().Jump(2 * hold)
	f.WaitUntil("the remote contact has the update", func() bool { return len(f.FetchMail(f.remote)) == 1 })
}
