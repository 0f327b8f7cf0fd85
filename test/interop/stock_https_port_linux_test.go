package interop

import (
	"context"
	"errors"
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/internal/testnet/stock"
)

func TestClientReachesAStockRelayThroughNginxOnTheHTTPSPort(t *testing.T) {
	t.Parallel()
	n := startMixedNetworkWith(t, stock.Options{HasNginx: true})
	firewalled := n.Network.Network().WithDialer(func(ctx context.Context, transport, hostPort string) (net.Conn, error) {
		if _, port, _ := net.SplitHostPort(hostPort); port == strconv.Itoa(n.stock.Node.IMAPPort) || port == strconv.Itoa(n.stock.Node.SubmissionPort) {
			return nil, errors.New("port is blocked")
		}
		return new(net.Dialer).DialContext(ctx, transport, hostPort)
	})
	device, err := client.Create(t.Context(), t.TempDir(), stockDomain, client.Options{Name: "Alice", Network: firewalled})
	require.NoError(t, err)
	defer func() { require.NoError(t, device.Close()) }()
	alice, bob := vostokUser{Client: device, t: t, relays: n.Network}, newVostokUser(t, n.Network, 0, "Bob")
	aliceFingerprint, bobFingerprint := bob.importCard(alice.exportCard()), alice.importCard(bob.exportCard())
	alice.sendText(bobFingerprint, "through nginx to Postfix")
	bob.waitForTexts("through nginx to Postfix")
	bob.sendText(aliceFingerprint, "from Dovecot through nginx")
	alice.waitForTexts("from Dovecot through nginx")
}
