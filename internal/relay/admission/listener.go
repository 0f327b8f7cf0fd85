package admission

import (
	"net"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/ratelimit"
)

const (
	// A refusal costs a TLS handshake. Past either limit, a connection gets only
	// an alert, so that retries do not slow an overloaded relay down.
	maxConcurrentRefusals       = 16
	refusalBurst, refusalPeriod = 100, 10 * time.Second
	refusalTimeout              = 5 * time.Second
)

var evictionCount = counter.New("evicted_connections", "Connections that were closed to make room for a new one.")

// RefuseFunc tells the client of a new connection, in its protocol, why the
// connection is about to be closed.
type RefuseFunc func(connection net.Conn, reason string)

// LimitListener returns a listener that accepts the connections of socket which
// are within the limits, and passes the others to refuse.
func (g *Gate) LimitListener(socket net.Listener, service network.Service, refuse RefuseFunc) net.Listener {
	return &limitedListener{socket, g, service, refuse, make(chan struct{}, maxConcurrentRefusals),
		ratelimit.New[struct{}](g.clock, refusalBurst, refusalPeriod)}
}

type limitedListener struct {
	net.Listener
	gate        *Gate
	service     network.Service
	refuse      RefuseFunc
	refusals    chan struct{}
	refusalRate *ratelimit.Limiter[struct{}]
}

// Accept leaves each write and close to another goroutine. On a connection from a follower they take a pass of
// the run queue, and at one refusal per pass all newcomers would wait for seconds behind those who are refused.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &connection{Conn: socket, gate: l.gate, service: l.service, origin: l.gate.identifyClient(socket.RemoteAddr().String())}
		accepted.origin.connection = accepted
		evicted, reason := l.gate.connections.add(accepted, l.gate.limits.Load().ConnectionsPerClient)
		if evicted != nil {
			evictionCount.Add(1)
			evicted.isClosed.Store(true)
			go evicted.Close() //nolint:errcheck // Its reader meets any error.
		}
		if reason == "" {
			return accepted, nil
		}
		l.gate.refusedConnections.Add(1)
		if !l.refusalRate.Allow(struct{}{}, 1) {
			go l.dropConnection(socket)
			continue
		}
		select {
		case l.refusals <- struct{}{}:
			go l.refuseConnection(socket, reason)
		default:
			go l.dropConnection(socket)
		}
	}
}

// dropConnection does not block, because a new connection has room for the alert.
func (l *limitedListener) dropConnection(socket net.Conn) {
	if l.service.HasImplicitTLS() {
		network.SendOverloadAlert(socket)
	}
	socket.Close()
}

func (l *limitedListener) refuseConnection(connection net.Conn, reason string) {
	defer func() { <-l.refusals }()
	defer connection.Close()
	if connection.SetDeadline(time.Now().Add(refusalTimeout)) == nil {
		l.refuse(connection, reason)
	}
}
