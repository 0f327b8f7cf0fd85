package admission

import (
	"net"
	"time"
)

const (
	// A refusal costs a TLS handshake. Past this many at once, a connection is
	// closed without one.
	maxConcurrentRefusals = 16
	refusalTimeout        = 5 * time.Second
)

// RefuseFunc tells the client of a new connection, in its protocol, why the
// connection is about to be closed.
type RefuseFunc func(connection net.Conn, reason string)

// LimitListener returns a listener that accepts the connections of socket which
// are within the limits, and passes the others to refuse.
func (g *Gate) LimitListener(socket net.Listener, refuse RefuseFunc) net.Listener {
	return &limitedListener{socket, g, refuse, make(chan struct{}, maxConcurrentRefusals)}
}

type limitedListener struct {
	net.Listener
	gate     *Gate
	refuse   RefuseFunc
	refusals chan struct{}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &connection{Conn: socket, gate: l.gate, origin: l.gate.identifyClient(socket.RemoteAddr().String())}
		accepted.origin.connection = accepted
		evicted, reason := l.gate.connections.add(accepted, l.gate.limits.ConnectionsPerClient)
		if evicted != nil {
			l.gate.refusedConnections.Add(1)
			evicted.Conn.Close()
		}
		if reason == "" {
			return accepted, nil
		}
		l.gate.refusedConnections.Add(1)
		select {
		case l.refusals <- struct{}{}:
			go l.refuseConnection(socket, reason)
		default:
			socket.Close()
		}
	}
}

func (l *limitedListener) refuseConnection(connection net.Conn, reason string) {
	defer func() { <-l.refusals }()
	defer connection.Close()
	if connection.SetDeadline(time.Now().Add(refusalTimeout)) == nil {
		l.refuse(connection, reason)
	}
}
