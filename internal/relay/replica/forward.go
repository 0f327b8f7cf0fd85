package replica

import (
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
)

// A forwarded connection carries the user's own TLS session, so it adds no
// encryption. The leader sends a nonce, and the forwarding node answers with a
// forwardHeader and its HMAC, which vouches for the user's address.
const (
	nonceLength = 16
	// forwardHeaderLength covers the service, an IPv6 address and a port.
	forwardHeaderLength = 1 + 16 + 2
	// forwardBufferBytes is held, twice, by each forwarded connection.
	forwardBufferBytes = 8 << 10
	// leaderWaitTimeouts is how many election timeouts a connection waits for a leader.
	leaderWaitTimeouts = 3
)

// Route takes ownership of a user's connection, and has the leader serve it. It
// returns at once. During an election the connection waits; if no leader
// emerges, or the leader changes later, it is closed, so that the user tries
// again, perhaps at another node.
func (n *Node) Route(service network.Service, connection net.Conn) {
	go func() {
		ctx, cancel := context.WithTimeout(n.ctx, leaderWaitTimeouts*n.getElectionTimeout())
		defer cancel()
		for {
			state, err := n.waitForState(ctx, func(state *publishedState) bool { return state.Leader != 0 })
			if err != nil {
				connection.Close()
				return
			}
			if state.Leader == n.id {
				n.options.Serve(service, connection)
				return
			}
			if upstream, err := n.dialLeader(state, service, connection.RemoteAddr()); err == nil {
				joinConnections(state.leaderContext, connection, upstream)
				return
			}
			sleep(state.leaderContext, n.options.TickInterval)
		}
	}()
}

func (n *Node) dialLeader(state *publishedState, service network.Service, user net.Addr) (net.Conn, error) {
	upstream, err := n.dialPeer(state.leaderContext, state.Leader, kindForward)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(state.leaderContext, func() { upstream.Close() })
	defer stop()
	nonce := make([]byte, nonceLength)
	if _, err = io.ReadFull(&timeoutConn{Conn: upstream, readTimeout: peerTimeout}, nonce); err == nil {
		header := encodeForwardHeader(service, user)
		_, err = upstream.Write(append(header, n.signForwardHeader(nonce, header)...))
	}
	if err = errors.Join(err, upstream.SetDeadline(time.Time{})); err != nil {
		upstream.Close()
		return nil, err
	}
	return upstream, nil
}

// serveForwarded is the leader's end of dialLeader.
func (n *Node) serveForwarded(connection net.Conn) error {
	if n.state.Load().Leader != n.id {
		return ErrNotLeader
	}
	nonce := make([]byte, nonceLength)
	_, _ = rand.Read(nonce) // crypto/rand.Read never fails.
	if _, err := connection.Write(nonce); err != nil {
		return err
	}
	signed := make([]byte, forwardHeaderLength+sha256.Size)
	if _, err := io.ReadFull(&timeoutConn{Conn: connection, readTimeout: peerTimeout}, signed); err != nil {
		return err
	}
	header := signed[:forwardHeaderLength]
	if !hmac.Equal(signed[forwardHeaderLength:], n.signForwardHeader(nonce, header)) {
		return errors.New("a forwarded connection is not authenticated by the cluster's secret")
	}
	service, user, err := decodeForwardHeader(header)
	if err = errors.Join(err, connection.SetDeadline(time.Time{})); err != nil {
		return err
	}
	n.options.Serve(service, forwardedConn{connection, user})
	return nil
}

func (n *Node) signForwardHeader(nonce, header []byte) []byte {
	mac := hmac.New(sha256.New, deriveKey(n.GetMembership().Secret, "forward"))
	mac.Write(nonce)
	mac.Write(header)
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

// decodeForwardHeader reads a header of forwardHeaderLength bytes.
func decodeForwardHeader(header []byte) (network.Service, net.Addr, error) {
	service := network.Service(header[0])
	if !slices.Contains(network.Services(), service) {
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

// joinConnections copies in both directions until the leader closes its side or
// ctx ends, and then closes both connections.
func joinConnections(ctx context.Context, user, upstream net.Conn) {
	defer closeWhenDone(ctx, user)()
	defer closeWhenDone(ctx, upstream)()
	go func() {
		// A user who has only finished sending still gets the leader's replies.
		halfCloser, canHalfClose := upstream.(interface{ CloseWrite() error })
		if copyBytes(upstream, user) != nil || !canHalfClose || halfCloser.CloseWrite() != nil {
			upstream.Close()
		}
	}()
	_ = copyBytes(user, upstream) // Either end closing is the normal result.
}

// copyBytes hides ReadFrom and WriteTo, which would hold a pipe for splice(2)
// for as long as the connection idles.
func copyBytes(destination io.Writer, source io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, forwardBufferBytes))
	return err
}
