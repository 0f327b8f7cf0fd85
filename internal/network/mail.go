package network

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/hedge"
)

// The ALPN identifiers that select a mail protocol on a relay's HTTPS port.
const (
	ProtocolIMAP = "imap"
	ProtocolSMTP = "smtp"
)

const (
	// greetingTimeout limits the wait for the proof that an HTTPS port serves mail.
	greetingTimeout = 5 * time.Second
	// silentPortDelay is the wait for a handshake on a port that has accepted the connection, as a
	// firewall's proxy may do. It is below the shortest timeout of a client's login, which is 2 s.
	silentPortDelay = 1500 * time.Millisecond
)

// DialMail is DialForRequest for IMAP and DialTLS for Submission, with WithPinnedKeys applied.
// If the service's own port fails or accepts no connection within fallbackDelay, it also tries
// the HTTPS port, which firewalls leave open. If both fail, the error is that of the own port, or ErrKeyChanged.
func (n *Network) DialMail(ctx context.Context, domain string, service Service) (net.Conn, error) {
	n = n.WithPinnedKeys()
	var hasConnected, isSelected atomic.Bool
	var ownPortErr error
	ownPortDone := make(chan struct{})
	dialOwnPort := func(ctx context.Context) (connection net.Conn, _ error) {
		defer close(ownPortDone)
		observed := n.WithConnectionWrapper(func(socket net.Conn) net.Conn {
			hasConnected.Store(true)
			return socket
		})
		if service == IMAP {
			connection, ownPortErr = observed.DialForRequest(ctx, domain, service)
		} else {
			connection, ownPortErr = observed.DialTLS(ctx, domain, service)
		}
		return connection, ownPortErr
	}
	dialHTTPSPort := func(ctx context.Context) (net.Conn, error) {
		// A slow handshake usually means an overloaded relay, to which a second one only adds load.
		if hasConnected.Load() {
			select {
			case <-ownPortDone:
				if ownPortErr == nil {
					return nil, context.Canceled
				}
			case <-time.After(silentPortDelay):
			}
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		} else if _, isOverloaded := n.history.getOverloadDelay(relayPort{domain, service}); isOverloaded {
			return nil, ErrOverloaded
		}
		return n.dialMailOverHTTPS(ctx, domain, service)
	}
	type dialFunc = func(context.Context) (net.Conn, error)
	connection, err := hedge.Do(ctx, fallbackDelay, []dialFunc{dialOwnPort, dialHTTPSPort}, func(ctx context.Context, dial dialFunc) (net.Conn, error) {
		connection, err := dial(ctx)
		if err == nil && isSelected.Swap(true) {
			connection.Close()
			return nil, context.Canceled
		}
		return connection, err
	})
	if err != nil && (errors.Is(ownPortErr, ErrKeyChanged) || !errors.Is(err, ErrKeyChanged)) {
		return nil, ownPortErr
	}
	return connection, err
}

// dialMailOverHTTPS waits for the greeting. A stock relay routes by ALPN without confirming it,
// so only the greeting shows that a password would not go to a web server's request log.
func (n *Network) dialMailOverHTTPS(ctx context.Context, domain string, service Service) (net.Conn, error) {
	return DialWithHandshake(ctx, n, domain, HTTPS, func(socket net.Conn, endpoint Endpoint) (net.Conn, error) {
		config := n.TLSConfig(endpoint.ServerName)
		if config.NextProtos = []string{ProtocolSMTP}; service == IMAP {
			config.NextProtos = []string{ProtocolIMAP}
		}
		secured := tls.Client(socket, config)
		_ = socket.SetDeadline(time.Now().Add(handshakeTimeout)) // The handshake fails too if this does.
		if err := secured.Handshake(); err != nil {
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
		reader := bufio.NewReader(secured)
		_ = socket.SetDeadline(time.Now().Add(greetingTimeout))
		if _, err := reader.Peek(1); err != nil {
			return nil, fmt.Errorf("read greeting: %w", err)
		}
		return &greetedConnection{secured, reader}, socket.SetDeadline(time.Time{})
	})
}

// greetedConnection is a connection whose first bytes are already in reader.
type greetedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c *greetedConnection) Read(data []byte) (int, error) { return c.reader.Read(data) }
