package admission

import (
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// A refusal costs a TLS handshake. Past this many at once, a connection is
	// closed without one.
	maxConcurrentRefusals = 32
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
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		release, reason := l.gate.admitConnection(connection.RemoteAddr().String())
		if release != nil {
			return &countedConnection{Conn: connection, release: release}, nil
		}
		l.gate.refusedConnections.Add(1)
		select {
		case l.refusals <- struct{}{}:
			go l.refuseConnection(connection, reason)
		default:
			connection.Close()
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

// admitConnection returns either the function to call when the connection is
// closed, or the reason for a refusal.
func (g *Gate) admitConnection(remoteAddress string) (release func(), reason string) {
	client, isLimited := g.identifyClient(remoteAddress)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.connectionCount >= g.limits.Connections {
		return nil, fmt.Sprintf("the relay is at its limit of %d connections; try again later", g.limits.Connections)
	}
	if isLimited && g.connectionsByClient[client] >= g.limits.ConnectionsPerClient {
		return nil, fmt.Sprintf("your IP address is at its limit of %d connections; try again later", g.limits.ConnectionsPerClient)
	}
	g.connectionCount++
	g.connectionsByClient[client]++
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.connectionCount--
		if g.connectionsByClient[client]--; g.connectionsByClient[client] == 0 {
			delete(g.connectionsByClient, client)
		}
	}, ""
}

type countedConnection struct {
	net.Conn
	release     func()
	releaseOnce sync.Once
}

func (c *countedConnection) Close() error {
	c.releaseOnce.Do(c.release)
	return c.Conn.Close()
}
