package relay_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func listenOnLoopback(t *testing.T) net.Listener {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

// passToFollower connects each connection of socket to the HTTPS port of a
// running follower, as DNS does for two of three challenges.
func passToFollower(socket net.Listener, nodes *atomic.Pointer[[]*relay.Server]) {
	for {
		downstream, err := socket.Accept()
		if err != nil {
			return
		}
		go func() {
			defer downstream.Close()
			running := *nodes.Load()
			follower := running[slices.IndexFunc(running, func(node *relay.Server) bool { return !isLeader(node) })]
			if upstream, err := net.Dial("tcp", follower.Addr(network.HTTPS).String()); err == nil {
				// A failed copy fails the challenge, and so the test.
				go func() { _, _ = io.Copy(upstream, downstream); upstream.Close() }()
				_, _ = io.Copy(downstream, upstream)
			}
		}()
	}
}

func isLeader(node *relay.Server) bool {
	status, err := node.GetStatus(context.Background())
	return err == nil && status.Cluster.Nodes[status.Cluster.Node-1].Leader == status.Cluster.Node
}

func TestThreeNodesShareAndRenewAnACMECertificate(t *testing.T) {
	testutil.SkipIfShort(t)
	relays := relaytest.Start(t, 1, relaytest.Options{TimeScale: 2000})
	challenges := listenOnLoopback(t)
	authority := startAuthority(t, 12*time.Second, challenges.Addr().(*net.TCPAddr).Port)
	const anyPort = "127.0.0.1:0"
	first, err := relay.Init(t.TempDir(), relay.InitOptions{
		Domain: "relay1.test", Listen: relay.ListenConfig{SMTP: anyPort, Submission: anyPort, IMAP: anyPort, HTTPS: anyPort},
		Configure: func(config *relay.Config) { config.TLS = authority.settings },
	})
	require.NoError(t, err)
	var sockets [relay.NodeCount]net.Listener
	var addresses [relay.NodeCount]string
	for index := range sockets {
		sockets[index] = listenOnLoopback(t)
		addresses[index] = sockets[index].Addr().String()
	}
	joinFiles, err := relay.Grow(t.Context(), first.Directory, addresses)
	require.NoError(t, err)
	var nodes []*relay.Server
	startNode := func(config relay.Config) {
		node, err := relay.Start(t.Context(), config, relay.Options{
			Network: trustAuthority(relays.Network(), authority), ClusterListener: sockets[len(nodes)], Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, node.Close()) })
		nodes = append(nodes, node)
	}
	startNode(first)
	require.NoError(t, os.Remove(authority.settings.ACMECAFile)) // Other machines do not have it.
	for _, file := range joinFiles {
		config, err := relay.Join(t.TempDir(), file, nil)
		require.NoError(t, err)
		startNode(config)
	}
	var running atomic.Pointer[[]*relay.Server]
	running.Store(&nodes)
	go passToFollower(challenges, &running)

	waitForSerial := func(previous string) (serial string) {
		// The nodes share one process, so the stop of a leader during a renewal delays its successor.
		testutil.WaitUntil(t, renewalBackoff+time.Minute, 20*time.Millisecond, func() error {
			var serials []string
			for _, node := range *running.Load() {
				serials = append(serials, fetchSerialAt(node.Addr(network.IMAP), authority.roots))
			}
			if serial = serials[0]; serial == "" || serial == previous || len(slices.Compact(slices.Clone(serials))) != 1 {
				return fmt.Errorf("the running nodes serve the certificates %q, expected one other than %q", serials, previous)
			}
			return nil
		})
		return serial
	}
	issued := waitForSerial("")
	relays.WaitUntil("the relay survives the loss of its leader", func() bool {
		status, err := nodes[0].GetStatus(t.Context())
		return err == nil && status.Cluster.IsRedundant()
	})
	leaderIndex := slices.IndexFunc(nodes, isLeader)
	running.Store(new(slices.Delete(slices.Clone(nodes), leaderIndex, leaderIndex+1)))
	require.NoError(t, nodes[leaderIndex].Close())
	// The first may be the stored certificate; the second is then the new leader's.
	if renewed := waitForSerial(waitForSerial("")); renewed == issued {
		t.Errorf("certificate is still %s", issued)
	}
}
