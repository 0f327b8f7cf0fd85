package engine

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/network"
)

func TestRunningDeviceLeavesASendDuringAnOutageToRun(t *testing.T) {
	type sendKey struct{}
	relays, alice, bob := startChat(t, 2)
	options, submissionAddress := alice.buildOptions(), relays.Addr(0, network.Submission).String()
	var attemptCount atomic.Int64
	options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		if hostPort == submissionAddress && ctx.Value(sendKey{}) != nil {
			attemptCount.Add(1)
		}
		return new(net.Dialer).DialContext(ctx, protocol, hostPort)
	})
	alice = alice.adoptClient(Open(alice.directory, options))
	countAttempts := func(text string) int64 {
		message, err := alice.Send(context.WithValue(t.Context(), sendKey{}, true), bob.Fingerprint(), text)
		require.NoError(t, err)
		require.Equal(t, types.MessageStateQueued, message.State)
		return attemptCount.Swap(0)
	}
	relays.Stop(0)
	require.Positive(t, countAttempts("1"), "submission attempts of a device that does not run")
	relays.Restart(0)
	alice.startRun()
	bob.startRun()
	bob.waitForInbox("1")

	relays.Stop(0)
	relays.WaitUntil("Run has noticed the outage", alice.isRunRetrying)
	require.Zero(t, countAttempts("2"), "submission attempts of a running device")

	relays.Restart(0)
	bob.waitForInbox("1", "2")
}
