package network

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type addressedConnection struct {
	net.Conn
	remote string
}

func (c addressedConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.remote))
}

// newDelayedRelay returns a network whose node N, at 10.0.0.N:443, is a TLS server that starts to read after delays[N].
func newDelayedRelay(ctx context.Context, probeCount *atomic.Int32, delays ...time.Duration) *Network {
	var nodes []Node
	for index := range delays {
		nodes = append(nodes, Node{Host: fmt.Sprint("10.0.0.", index), HTTPSPort: 443})
	}
	relays := Public(PublicOptions{})
	relays.resolver = staticResolver{nodes: map[string][]Node{"relay.test": nodes}}
	return relays.WithDialer(func(_ context.Context, _, hostPort string) (net.Conn, error) {
		probeCount.Add(1)
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			if waitFor(ctx, delays[netip.MustParseAddrPort(hostPort).Addr().As4()[3]]) {
				_ = tls.Server(server, &tls.Config{}).Handshake()
			}
		}()
		return client, nil
	})
}

func TestFailureDetectorTellsAHungNodeFromASlowRelay(t *testing.T) {
	const never, fast, slow = time.Hour, 10 * time.Millisecond, 3 * time.Second
	for name, test := range map[string]struct {
		remote        string
		delays        []time.Duration
		isHung        bool
		maxProbeCount int32
	}{
		"hung node":                      {"10.0.0.0:443", []time.Duration{never, fast, fast}, true, 3},
		"hung node that had connected":   {"10.0.0.0:50000", []time.Duration{never, fast, fast}, true, 3},
		"another node hangs":             {"10.0.0.0:443", []time.Duration{fast, never, fast}, false, 4},
		"overload":                       {"10.0.0.0:443", []time.Duration{2 * slow, slow, slow}, false, 12},
		"no node answers":                {"10.0.0.0:443", []time.Duration{never, never, never}, false, 9},
		"the relay has only this server": {"10.0.0.0:443", []time.Duration{never}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var probeCount atomic.Int32
				var isHung atomic.Bool
				detector := newDelayedRelay(t.Context(), &probeCount, test.delays...).
					NewFailureDetector("relay.test", HTTPS, addressedConnection{remote: test.remote}, func() { isHung.Store(true) })
				defer detector.Stop()
				detector.Restart()
				time.Sleep(2 * time.Second)
				wasHung := isHung.Load()
				time.Sleep(28 * time.Second)
				if wasHung != test.isHung || isHung.Load() != test.isHung || probeCount.Load() > test.maxProbeCount {
					t.Errorf("isHung is %v after 2 s and %v after 30 s with %d probes, expected %v with at most %d", wasHung, isHung.Load(), probeCount.Load(), test.isHung, test.maxProbeCount)
				}
			})
		})
	}
}

func TestProbeIsRepeatedAfterAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := newDelayedRelay(t.Context(), new(atomic.Int32), time.Hour, 0, 0)
		dial, electedAt := relays.dial, time.Now().Add(suspicionDelay+2*fallbackDelay)
		relays.dial = func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
			if hostPort != "10.0.0.0:443" && time.Now().Before(electedAt) {
				return nil, io.EOF
			}
			return dial(ctx, protocol, hostPort)
		}
		var isHung atomic.Bool
		detector := relays.NewFailureDetector("relay.test", HTTPS, addressedConnection{remote: "10.0.0.0:443"}, func() { isHung.Store(true) })
		defer detector.Stop()
		detector.Restart()
		if time.Sleep(time.Until(electedAt) + time.Second); !isHung.Load() {
			t.Error("the node does not count as hung 1 s after the election")
		}
	})
}

func TestNodeWithAFloodedPortIsNotHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := newDelayedRelay(t.Context(), new(atomic.Int32), 0, 0, 0)
		relays.resolver.(staticResolver).nodes["relay.test"][0].SubmissionPort = 465
		const flooded = "10.0.0.0:443"
		dial := relays.dial
		relays.dial = func(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
			if hostPort == flooded && !waitFor(ctx, time.Hour) {
				return nil, ctx.Err()
			}
			return dial(ctx, protocol, hostPort)
		}
		detector := relays.NewFailureDetector("relay.test", HTTPS, addressedConnection{remote: flooded}, func() { t.Error("the node counts as hung") })
		defer detector.Stop()
		detector.Restart()
		time.Sleep(30 * time.Second)
	})
}

func TestProgressCancelsAProbeAndAHangEndsIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := newDelayedRelay(t.Context(), new(atomic.Int32), time.Hour, 0, 0)
		var isHung [3]atomic.Bool
		var detectors [3]*FailureDetector
		for index, remote := range []string{"10.0.0.0:443", "10.0.0.0:443", "10.0.0.1:443"} {
			detectors[index] = relays.NewFailureDetector("relay.test", HTTPS, addressedConnection{remote: remote}, func() { isHung[index].Store(true) })
			defer detectors[index].Stop()
		}
		for range 10 {
			detectors[0].Restart()
			time.Sleep(suspicionDelay + fallbackDelay + probeGrace/2)
		}
		if isHung[0].Load() {
			t.Fatal("a connection that makes progress was closed")
		}
		time.Sleep(probeGrace)
		detectors[1].Restart()
		detectors[2].Restart()
		synctest.Wait()
		if actual := [...]bool{isHung[0].Load(), isHung[1].Load(), isHung[2].Load()}; actual != [...]bool{true, true, false} {
			t.Errorf("closed connections are %v, expected the first two, which lead to the hung node", actual)
		}
	})
}
