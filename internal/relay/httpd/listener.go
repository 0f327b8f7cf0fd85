package httpd

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/stack"
)

const handshakeTimeout = time.Minute

// tlsListener completes each handshake itself, to learn whether the connection is HTTP.
// Only then can it be wrapped: net/http hands other protocols on only as a *tls.Conn.
type tlsListener struct {
	net.Listener
	ctx     context.Context
	cancel  context.CancelFunc
	streams chan net.Conn
	errs    chan error
}

// NewListener is tls.NewListener for the server of [NewServer]. It charges the fields of
// each HTTP header before net/http parses them.
func NewListener(socket net.Listener, config *tls.Config) net.Listener {
	l := &tlsListener{Listener: socket, streams: make(chan net.Conn), errs: make(chan error)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go func() {
		for l.ctx.Err() == nil {
			connection, err := socket.Accept()
			if err == nil {
				go l.completeHandshake(tls.Server(connection, config))
				continue
			}
			select {
			case l.errs <- err:
			case <-l.ctx.Done():
			}
		}
	}()
	return l
}

// completeHandshake leaves a failure to net/http, whose handshake returns it again.
func (l *tlsListener) completeHandshake(secured *tls.Conn) {
	stack.Grow()
	var stream net.Conn = secured
	_ = secured.SetDeadline(time.Now().Add(handshakeTimeout))                  // It fails only if the handshake does.
	if err := secured.HandshakeContext(l.ctx); errors.Is(err, net.ErrClosed) { // The relay has refused it.
		secured.NetConn().Close()
		return
	} else if err == nil && secured.SetDeadline(time.Time{}) == nil {
		if protocol := secured.ConnectionState().NegotiatedProtocol; protocol == "" || protocol == "http/1.1" {
			stream = admission.MeterHeaderFields(secured)
		}
	}
	select {
	case l.streams <- stream:
	case <-l.ctx.Done():
		secured.NetConn().Close()
	}
}

func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case stream := <-l.streams:
		return stream, nil
	case err := <-l.errs:
		return nil, err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *tlsListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
