package relay_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

type belowReserveFS struct{ vfs.FS }

func (belowReserveFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 200 << 20, TotalBytes: 1 << 40}, nil
}

func TestDrainWithABacklogForwardsItOnALowDisk(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.Default
	relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) { options.FS = fileSystem }})
	mover, target := relays.CreateAccount(0), relays.CreateAccount(1)
	submitMails(t, relays, mover, 1)
	fileSystem = belowReserveFS{vfs.Default}
	relays.Restart(0)
	_, err := relays.API().PutDrain(t.Context(), mover, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.WaitUntil("the target has the backlog", func() bool {
		relays.Clock().Jump(10 * time.Second)
		return len(relays.FetchMail(target)) == 1
	})
}
