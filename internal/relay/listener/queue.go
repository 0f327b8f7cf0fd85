package listener

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// offerTimeout is how long a connection waits in a Queue for a listener to open.
	offerTimeout = 5 * time.Second
	// backlogTimeout is how long it waits for an open listener that is slowing its
	// clients down. No client waits longer for a handshake. Closing earlier would
	// make a busy relay seem dead, which a socket's backlog does not.
	backlogTimeout = 30 * time.Second
	// maxWaitingConnections is Linux's default backlog. Each holds a descriptor.
	maxWaitingConnections = 4096
)

// Queue passes connections that were accepted elsewhere to whichever of its
// listeners is open. It is safe for concurrent use.
type Queue struct {
	address      net.Addr
	connections  chan net.Conn
	attached     atomic.Pointer[attachment]
	waitingCount atomic.Int32
}

// NewQueue returns a Queue whose listeners report address.
func NewQueue(address net.Addr) *Queue {
	return &Queue{address: address, connections: make(chan net.Conn)}
}

// Attach returns a listener for the offered connections. The previous one must be closed.
func (q *Queue) Attach() net.Listener {
	next := &attachment{address: q.address, connections: q.connections, closed: make(chan struct{})}
	q.attached.Store(next)
	return next
}

// Offer returns once a listener has accepted connection, or closes it after a
// timeout, or at once if maxWaitingConnections are waiting. A listener gets its
// connections in arrival order.
func (q *Queue) Offer(connection net.Conn) {
	defer q.waitingCount.Add(-1)
	if q.waitingCount.Add(1) > maxWaitingConnections || !q.waitForAccept(connection) {
		connection.Close()
	}
}

func (q *Queue) waitForAccept(connection net.Conn) (isAccepted bool) {
	if current := q.attached.Load(); current != nil {
		select {
		case q.connections <- connection:
			return true
		case <-time.After(backlogTimeout):
			return false
		case <-current.closed:
		}
	}
	select {
	case q.connections <- connection:
		return true
	case <-time.After(offerTimeout):
		return false
	}
}
