package engine

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/network"
)

func TestMailPassesOverTheHTTPSPortIfItsOwnPortsAreBlocked(t *testing.T) {
	t.Parallel()
	for name, block := range map[string]func(context.Context) error{
		"rejected": func(context.Context) error { return errors.New("connection refused") },
		"dropped": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 2)
			options := alice.buildOptions()
			options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
				if hostPort == relays.Addr(0, network.IMAP).String() || hostPort == relays.Addr(0, network.Submission).String() {
					return nil, block(ctx)
				}
				return new(net.Dialer).DialContext(ctx, protocol, hostPort)
			})
			alice = alice.adoptClient(Open(alice.directory, options))
			// A mail of this size does not use the IMAP connection.
			_, err := alice.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "question", File: &types.File{Name: "a", Data: make([]byte, 100_000)}})
			require.NoError(t, err)
			syncDevices(alice)
			relays.WaitUntilSettled()
			bob.syncAndExpectInbox("question")
			_, err = bob.Send(t.Context(), alice.Fingerprint(), "answer")
			require.NoError(t, err)
			relays.WaitUntilSettled()
			alice.syncAndExpectInbox("answer")
		})
	}
}
