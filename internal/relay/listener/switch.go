// Package listener keeps a port bound while the server behind it is replaced.
package listener

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/vostok/internal/network"
)

// acceptRetryDelay is the pause after a failed Accept, which usually means that
// the process has no free file descriptor.
const acceptRetryDelay = 50 * time.Millisecond

// acceptsPerYield connections are accepted per pass of the run queue. Even refusing them takes time,
// so a storm would otherwise displace all other work. The kernel holds and then drops the excess.
const acceptsPerYield = 8

// Listen binds a public port. Its connections send no TCP keep-alives, whose default
// would wake each idle phone every 15 s: every protocol has its own idle timeout.
func Listen(address string, service network.Service) (net.Listener, error) {
	socket, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", address)
	if err == nil {
		setSocketOptions(socket, service.HasImplicitTLS())
	}
	return socket, err
}

// Switch owns a listening socket and passes its connections to the listener
// that was attached last. While none is open, it closes them. A Switch is safe
// for concurrent use.
type Switch struct {
	socket net.Listener
	// isEncrypted means that a client can achieve nothing without a reply to its first bytes.
	isEncrypted bool
	stopped     chan struct{}
	isClosed    atomic.Bool

	mutex    sync.Mutex
	attached *attachment
}

// NewSwitch takes ownership of socket. Connections wait in the socket's backlog
// until the first Attach.
func NewSwitch(socket net.Listener, service network.Service) *Switch {
	return &Switch{socket: socket, isEncrypted: service.HasImplicitTLS(), stopped: make(chan struct{})}
}

// Addr returns the address of the socket.
func (s *Switch) Addr() net.Addr { return s.socket.Addr() }

// Attach returns a listener for all further connections, and closes the
// previous one. Closing the result leaves the socket bound.
func (s *Switch) Attach() net.Listener {
	next := &attachment{address: s.Addr(), connections: make(chan net.Conn), closed: make(chan struct{})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.attached != nil {
		s.attached.close()
	} else {
		go s.acceptConnections()
	}
	s.attached = next
	return next
}

// Close closes the socket and the attached listener.
func (s *Switch) Close() error {
	s.isClosed.Store(true)
	err := s.socket.Close()
	if current := s.getAttached(); current != nil {
		current.close()
		<-s.stopped
	}
	return err
}

func (s *Switch) getAttached() *attachment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attached
}

func (s *Switch) acceptConnections() {
	defer close(s.stopped)
	maxSockets := computeMaxSockets(GetDescriptorLimit())
	for acceptedCount := 0; ; {
		// Further clients wait in the socket's backlog, which takes no descriptor.
		for openSocketCount.Load() >= maxSockets && !s.isClosed.Load() {
			time.Sleep(acceptRetryDelay)
		}
		connection, err := s.socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		if socket, hasDescriptor := connection.(syscall.Conn); hasDescriptor && s.isEncrypted && hasPeerClosed(socket) {
			connection.Close() // The client has given up in the backlog.
			continue
		} else if hasDescriptor {
			connection = countSocket(network.UseRawSystemCalls(connection))
		}
		if acceptedCount++; acceptedCount%acceptsPerYield == 0 {
			runtime.Gosched()
		}
		current := s.getAttached()
		select {
		case current.connections <- connection:
		case <-current.closed:
			connection.Close()
		}
	}
}

// attachment implements net.Listener.
type attachment struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (a *attachment) Accept() (net.Conn, error) {
	select {
	case connection := <-a.connections:
		return connection, nil
	case <-a.closed:
		return nil, net.ErrClosed
	}
}

func (a *attachment) Addr() net.Addr { return a.address }

func (a *attachment) Close() error {
	a.close()
	return nil
}

func (a *attachment) close() { a.closeOnce.Do(func() { close(a.closed) }) }
