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
		requireOverload := func() {
			if _, err := relays.DialMail(t.Context(), "relay.test", IMAP); !errors.Is(err, ErrOverloaded) {
				t.Fatalf("the dial returned %v, expected ErrOverloaded", err)
			}
		}
		start := time.Now()
		if requireOverload(); dialCount.Load() != 2 || time.Since(start) > 5*time.Second {
			t.Errorf("the dial took %d connections and %v, expected 2 and at most 5 s", dialCount.Load(), time.Since(start))
		}
		if !relays.IsOverloaded("relay.test") || relays.IsOverloaded("other.test") {
			t.Error("expected only relay.test to count as overloaded")
		}
		for ; time.Since(start) < 3*time.Minute; time.Sleep(time.Second) {
			requireOverload()
		}
		if count := dialCount.Load(); count < 6 || count > 11 {
			t.Errorf("a dial per second made %d connections in 3 minutes, expected 6 to 11", count)
		}
	})
}

func TestOverloadAlertOnASecondConnectionLetsTheFirstFinish(t *testing.T) {
	for firstDuration, expected := range map[time.Duration]error{overloadGrace: nil, time.Hour: ErrOverloaded} {
		synctest.Test(t, func(t *testing.T) {
			relays, node := Public(PublicOptions{}), Node{Host: "10.0.0.1", IMAPPort: 993}
			relays.resolver = staticResolver{nodes: map[string][]Node{"relay.test": {node, node, node}}}
			var attemptCount atomic.Int32
			_, _, err := connect(t.Context(), relays, "relay.test", IMAP, false, func(ctx context.Context, _ *attempt) (bool, net.Conn, error) {
				if attemptCount.Add(1) > 1 {
					return false, nil, &net.OpError{Op: "remote error", Err: overloadAlert}
				}
				waitFor(ctx, firstDuration)
				return true, nil, ctx.Err()
			})
			if !errors.Is(err, expected) || attemptCount.Load() != 2 {
				t.Errorf("a first handshake of %v gives %v after %d attempts, expected %v after 2", firstDuration, err, attemptCount.Load(), expected)
			}
		})
	}
}
