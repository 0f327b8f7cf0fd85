package engine

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/clock"
)

func TestNoCommandErasesByAClockThatHasJumped(t *testing.T) {
	t.Parallel()
	for name, runCommand := range map[string]func(device *testDevice, isOffline *atomic.Bool){
		"backup": func(device *testDevice, _ *atomic.Bool) { device.writeBackup() },
		"export": func(device *testDevice, _ *atomic.Bool) { device.exportLinkFile() },
		"send that reaches the relay at its last attempt": func(device *testDevice, isOffline *atomic.Bool) {
			isOffline.Store(true)
			require.NoError(device.t, device.send(device.t.Context(), func(context.Context) error {
				isOffline.Store(false)
				return nil
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			relays, bob, alice := startChat(t, 2)
			require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Contact: alice.Fingerprint()}, time.Hour))
			bob.sendText(alice, "1", types.MessageStateSubmitted)
			syncInTurn(alice, alice)
			var isOffline atomic.Bool
			fast := &testDevice{t: t, relays: relays, directory: alice.directory}
			options := fast.buildOptions()
			options.Clock = clock.New(clock.Settings{Offset: 2 * time.Hour})
			options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
				if isOffline.Load() {
					return nil, syscall.ENETUNREACH
				}
				return new(net.Dialer).DialContext(ctx, protocol, hostPort)
			})
			runCommand(fast.adoptClient(Open(fast.directory, options)), &isOffline)
			syncInTurn(fast)
			fast.expectTexts("1", hourTimerText)
		})
	}
}
