package replica

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/tunnel"
)

// A tunnel carries the users' own TLS sessions, so it adds no encryption. The leader sends
// a nonce, the forwarding node answers with its HMAC, and the leader accepts with one byte.
// Each stream then starts with a header that has the service and the user's address.
const (
	nonceLength = 16
	// forwardHeaderLength covers the service, an IPv6 address and a port.
	forwardHeaderLength = 1 + 16 + 2
	// leaderWaitTimeouts is how many election timeouts a connection waits for a leader.
	leaderWaitTimeouts = 3
	// A ClientHello follows the connection at once. Until it does, the leader's limits do not apply.
	clientHelloTimeout = 250 * time.Millisecond
	clientHelloBytes   = 2 << 10
)

// Router passes users' connections to the leader. It is safe for concurrent use.
type Router struct {
	node *Node
	// current holds one element, except while a goroutine opens a tunnel.
	current chan leaderTunnel
}

// leaderTunnel is the result of the last attempt to open a tunnel.
type leaderTunnel struct {
	tunnel        *tunnel.Tunnel // nil after a failure
	leaderContext context.Context
	endedAt       time.Time
}

// NewRouter returns a Router whose tunnels end with the node.
func (n *Node) NewRouter() *Router {
	r := &Router{node: n, current: make(chan leaderTunnel, 1)}
	r.current <- leaderTunnel{}
	return r
}

// Route takes ownership of a user's connection, and has the leader serve it. It
// returns at once. During an election the connection waits; if no leader
// emerges, or the leader changes later, it is closed, so that the user tries
// again, perhaps at another node.
func (r *Router) Route(service network.Service, connection net.Conn) {
	n := r.node
	go func() {
		ctx, cancel := context.WithTimeout(n.ctx, leaderWaitTimeouts*n.getElectionTimeout())
		defer cancel()
		header := encodeForwardHeader(service, connection.RemoteAddr())
		for isInspected := service != network.HTTPS; ; isInspected = true {
			state, err := n.waitForState(ctx, func(state *publishedState) bool { return state.Leader != 0 })
			if err != nil {
				connection.Close()
				return
			}
			if state.Leader == n.id {
				n.options.Serve(service, connection)
				return
			}
			if !isInspected {
				var requiresLeader bool
				if connection, requiresLeader = inspectClientHello(connection); requiresLeader {
					connection.Close()
					return
				}
			}
			if shared := r.getTunnel(state); shared != nil && shared.Forward(header, connection) {
				return
			}
			sleep(state.leaderContext, n.options.TickInterval)
		}
	}()
}

// inspectClientHello reports whether the first bytes of connection offer network.LeaderProtocol.
// It returns a connection that still has them. A miss only means that it is forwarded.
func inspectClientHello(connection net.Conn) (_ net.Conn, requiresLeader bool) {
	start := make([]byte, clientHelloBytes)
	count, _ := (&timeoutConn{Conn: connection, readTimeout: clientHelloTimeout}).Read(start) // The next read repeats any other error.
	_ = connection.SetReadDeadline(time.Time{})
	offer := append([]byte{byte(len(network.LeaderProtocol))}, network.LeaderProtocol...)
	return &replayConn{connection, start[:count]}, bytes.Contains(start[:count], offer)
}

// replayConn yields start before the connection's further input.
type replayConn struct {
	net.Conn
	start []byte
}

func (c *replayConn) Read(buffer []byte) (int, error) {
	if len(c.start) == 0 {
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.start)
	if c.start = c.start[count:]; len(c.start) == 0 {
		c.start = nil
	}
	return count, nil
}

// getTunnel returns nil if the leader has not accepted one. Callers that waited
// for an attempt share its result.
func (r *Router) getTunnel(state *publishedState) *tunnel.Tunnel {
	calledAt := time.Now()
	current := <-r.current
	defer func() { r.current <- current }()
	if state.leaderContext.Err() != nil {
		return nil
	}
	isUsable := current.tunnel != nil && !current.tunnel.IsClosed()
	if current.leaderContext != state.leaderContext || !isUsable && !current.endedAt.After(calledAt) {
		current = leaderTunnel{r.node.openTunnel(state), state.leaderContext, time.Now()}
	}
	return current.tunnel
}

func (n *Node) openTunnel(state *publishedState) *tunnel.Tunnel {
	upstream, err := n.dialLeader(state)
	if err != nil {
		return nil
	}
	closeUpstream := closeWhenDone(state.leaderContext, upstream)
	if _, err := io.ReadFull(&timeoutConn{Conn: upstream, readTimeout: peerTimeout}, make([]byte, 1)); err != nil {
		closeUpstream()
		return nil
	}
	opened := tunnel.New(network.UseRawSystemCalls(upstream))
	go func() {
		defer closeUpstream()
		n.logger.Debug("the tunnel to the leader ended", "error", opened.Run(nil))
	}()
	return opened
}

// serveTunnel is the leader's end of openTunnel.
func (n *Node) serveTunnel(ctx context.Context, connection net.Conn) error {
	defer closeWhenDone(ctx, connection)()
	if _, err := connection.Write([]byte{1}); err != nil {
		return err
	}
	return tunnel.New(network.UseRawSystemCalls(connection)).Run(func(header []byte, stream net.Conn) {
		if n.serveUser(header, stream) != nil {
			stream.Close()
		}
	})
}

func (n *Node) serveUser(header []byte, connection net.Conn) error {
	service, user, err := decodeForwardHeader(header)
	if err == nil {
		n.options.Serve(service, forwardedConn{connection, user})
	}
	return err
}

func (n *Node) dialLeader(state *publishedState) (net.Conn, error) {
	upstream, err := n.dialPeer(state.leaderContext, state.Leader, kindForward)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(state.leaderContext, func() { upstream.Close() })
	defer stop()
	nonce := make([]byte, nonceLength)
	if _, err = io.ReadFull(&timeoutConn{Conn: upstream, readTimeout: peerTimeout}, nonce); err == nil {
		_, err = upstream.Write(n.signNonce(nonce))
	}
	if err = errors.Join(err, upstream.SetDeadline(time.Time{})); err != nil {
		upstream.Close()
		return nil, err
	}
	return upstream, nil
}

// serveForwarded is the leader's end of dialLeader.
func (n *Node) serveForwarded(connection net.Conn) error {
	state := n.state.Load()
	if state.Leader != n.id {
		return ErrNotLeader
	}
	nonce := make([]byte, nonceLength)
	_, _ = rand.Read(nonce) // crypto/rand.Read never fails.
	if _, err := connection.Write(nonce); err != nil {
		return err
	}
	signature := make([]byte, sha256.Size)
	if _, err := io.ReadFull(&timeoutConn{Conn: connection, readTimeout: peerTimeout}, signature); err != nil {
		return err
	}
	if !hmac.Equal(signature, n.signNonce(nonce)) {
		return errors.New("a forwarded connection is not authenticated by the cluster's secret")
	}
	if err := connection.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return n.serveTunnel(state.leaderContext, connection)
}

func (n *Node) signNonce(nonce []byte) []byte {
	mac := hmac.New(sha256.New, deriveKey(n.GetMembership().Secret, "forward"))
	mac.Write(nonce)
	return mac.Sum(nil)
}

func encodeForwardHeader(service network.Service, user net.Addr) []byte {
	var userAddress netip.AddrPort
	if tcpAddress, isTCP := user.(*net.TCPAddr); isTCP {
		userAddress = tcpAddress.AddrPort()
	}
	ip := userAddress.Addr().As16()
	return slices.Concat([]byte{byte(service)}, ip[:], []byte{byte(userAddress.Port() >> 8), byte(userAddress.Port())})
}

func decodeForwardHeader(header []byte) (network.Service, net.Addr, error) {
	if len(header) != forwardHeaderLength {
		return 0, nil, fmt.Errorf("a forwarded connection has a header of %d bytes, expected %d", len(header), forwardHeaderLength)
	}
	service := network.Service(header[0])
	if !slices.Contains(network.Services(), service) && service != network.SubmissionSTARTTLS {
		return 0, nil, fmt.Errorf("a forwarded connection names unknown service %d", header[0])
	}
	ip := netip.AddrFrom16([16]byte(header[1:17])).Unmap()
	return service, net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, uint16(header[17])<<8|uint16(header[18]))), nil
}

// forwardedConn shows the user's address instead of the forwarding node's.
type forwardedConn struct {
	net.Conn
	user net.Addr
}

func (c forwardedConn) RemoteAddr() net.Addr { return c.user }
