package network

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOverloadAlertEndsTheSearchForOtherNodesAndPorts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := Node{Host: "10.0.0.1", HTTPSPort: 443, IMAPPort: 993}
		relays, dialCount := Public(PublicOptions{}), new(atomic.Int32)
		relays.resolver = staticResolver{nodes: map[string][]Node{"relay.test": {node, node, node}}}
		relays = relays.WithDialer(func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			client, server := net.Pipe()
			go func() {
				defer server.Close()
				if _, err := server.Read(make([]byte, 16<<10)); err == nil {
					time.Sleep(fallbackDelay + handshakeDelay/2)
					SendOverloadAlert(server)
				}
			}()
			return client, nil
		})
		start := time.Now()
		_, err := relays.DialMail(t.Context(), "relay.test", IMAP)
		if elapsed := time.Since(start); !errors.Is(err, ErrOverloaded) || dialCount.Load() != 2 || elapsed < 2*time.Second || elapsed > 5*time.Second {
			t.Errorf("the dial returned %v after %d connections and %v, expected ErrOverloaded after 2 connections and 2 to 5 s", err, dialCount.Load(), elapsed)
		}
	})
}
