package server_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/server"
	"example.org/vostok/relay/relaytest"
)

func listenOnLoopback(t *testing.T) net.Listener {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

// passToFollower connects each connection of socket to the HTTPS port of a
// running follower, as DNS does for two of three challenges.
func passToFollower(socket net.Listener, nodes *atomic.Pointer[[]*server.Server]) {
	for {
		downstream, err := socket.Accept()
		if err != nil {
			return
		}
		go func() {
			defer downstream.Close()
			running := *nodes.Load()
			follower := running[slices.IndexFunc(running, func(node *server.Server) bool { return !isLeader(node) })]
			if upstream, err := net.Dial("tcp", follower.Addr(network.HTTPS).String()); err == nil {
				// A failed copy fails the challenge, and so the test.
				go func() { _, _ = io.Copy(upstream, downstream); upstream.Close() }()
				_, _ = io.Copy(downstream, upstream)
			}
		}()
	}
}

func isLeader(node *server.Server) bool {
	status, err := node.GetStatus(context.Background())
	return err == nil && status.Cluster.Nodes[status.Cluster.Node-1].Leader == status.Cluster.Node
}

func TestThreeNodesShareAndRenewAnACMECertificate(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{TimeScale: 2000})
	challenges := listenOnLoopback(t)
	authority := startAuthority(t, 12*time.Second, challenges.Addr().(*net.TCPAddr).Port)
	const anyPort = "127.0.0.1:0"
	first, err := server.Init(t.TempDir(), server.InitOptions{
		Domain: "relay1.test", Listen: server.ListenConfig{SMTP: anyPort, Submission: anyPort, IMAP: anyPort, HTTPS: anyPort},
		Configure: func(config *server.Config) { config.TLS = authority.settings },
	})
	requireNoError(t, err)
	var sockets [server.NodeCount]net.Listener
	var addresses [server.NodeCount]string
	for index := range sockets {
		sockets[index] = listenOnLoopback(t)
		addresses[index] = sockets[index].Addr().String()
	}
	joinFiles, err := server.Grow(t.Context(), first.Directory, addresses)
	requireNoError(t, err)
	var nodes []*server.Server
	startNode := func(config server.Config) {
		node, err := server.Start(t.Context(), config, server.Options{
			Network: trustAuthority(relays.Network(), authority), ClusterListener: sockets[len(nodes)], Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, node.Close()) })
		nodes = append(nodes, node)
	}
	startNode(first)
	requireNoError(t, os.Remove(authority.settings.ACMECAFile)) // Other machines do not have it.
	for _, file := range joinFiles {
		config, err := server.Join(t.TempDir(), file, nil)
		requireNoError(t, err)
		startNode(config)
	}
	var running atomic.Pointer[[]*server.Server]
	running.Store(&nodes)
	go passToFollower(challenges, &running)

	waitForSerial := func(previous string) (serial string) {
		relays.WaitUntil("all running nodes serve one new certificate", func() bool {
			var serials []string
			for _, node := range *running.Load() {
				serials = append(serials, fetchSerialAt(node.Addr(network.IMAP), authority.roots))
			}
			serial = serials[0]
			return serial != "" && serial != previous && len(slices.Compact(serials)) == 1
		})
		return serial
	}
	issued := waitForSerial("")
	leaderIndex := slices.IndexFunc(nodes, isLeader)
	running.Store(new(slices.Delete(slices.Clone(nodes), leaderIndex, leaderIndex+1)))
	requireNoError(t, nodes[leaderIndex].Close())
	// The first may be the stored certificate; the second is then the new leader's.
	if renewed := waitForSerial(waitForSerial("")); renewed == issued {
		t.Errorf("certificate is still %s", issued)
	}
}
