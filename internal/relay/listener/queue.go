package listener

import (
	"net"
	"time"
)

// offerTimeout is how long a connection waits in a Queue for a listener.
const offerTimeout = 5 * time.Second

// Queue passes connections that were accepted elsewhere to whichever of its
// listeners is open. It is safe for concurrent use.
type Queue struct {
	address     net.Addr
	connections chan net.Conn
}

// NewQueue returns a Queue whose listeners report address.
func NewQueue(address net.Addr) *Queue {
	return &Queue{address: address, connections: make(chan net.Conn)}
}

// Attach returns a listener for the offered connections.
func (q *Queue) Attach() net.Listener {
	return &attachment{address: q.address, connections: q.connections, closed: make(chan struct{})}
}

// Offer returns once a listener has accepted connection, or closes it after a
// timeout.
func (q *Queue) Offer(connection net.Conn) {
	select {
	case q.connections <- connection:
	case <-time.After(offerTimeout):
		connection.Close()
	}
}
