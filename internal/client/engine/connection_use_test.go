package engine

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// imapConnections records the connections to the IMAP port of one relay.
type imapConnections struct {
	mutex  sync.Mutex
	opened []net.Conn
}

func (c *imapConnections) listOpened() []net.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.opened)
}

func (c *imapConnections) buildOptions(d *testDevice, relayIndex int) types.Options {
	options := d.buildOptions()
	options.Network = options.Network.WithDialer(func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, protocol, hostPort)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil && hostPort == d.relays.Addr(relayIndex, network.IMAP).String() {
			c.opened = append(c.opened, connection)
		}
		return connection, err
	})
	return options
}

func TestAcknowledgementUsesOnlyTheConnectionThatCheckedTheCursor(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	relays.WaitUntilSettled()
	var connections imapConnections
	options := connections.buildOptions(bob, 1)
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.Path, api.PathDevices) {
				_ = connections.listOpened()[0].Close()
			}
			return next.RoundTrip(request)
		})
	}
	err := bob.adoptClient(Open(bob.directory, options)).Sync(t.Context())
	if mails := relays.FetchMail(bob.getFirstLogin()); len(mails) != 1 {
		t.Errorf("the relay keeps %d mails, expected the unacknowledged one; Sync returned %v", len(mails), err)
	}
}

func TestRunReadsItsBacklogOnOneConnectionBeforeItSubmits(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	_, err := alice.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "1"})
	require.NoError(t, err)
	var connections imapConnections
	alice.adoptClient(Open(alice.directory, connections.buildOptions(alice, 0))).startRun()
	alice.waitUntilQueueIsEmpty()
	if count := len(connections.listOpened()); count != 1 {
		t.Errorf("%d IMAP connections, expected 1", count)
	}
}
