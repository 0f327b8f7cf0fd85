package admission

import (
	"container/list"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"

	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/stack"
)

const (
	// ConnectionBytes is the memory that the limit on connections allows for each:
	// its TLS state, buffers, stack and garbage.
	ConnectionBytes = 48 << 10
	// A TLS handshake with an HTTP header is buffered by a library. Past
	// maxUnchargedBytes, it takes a reservation of largeHeaderBytes.
	maxUnchargedBytes = 24 << 10
	largeHeaderBytes  = 2 << 20
)

var handshakeCount = counter.New("handshakes", "TLS handshakes on the public ports.")

// connection is a connection that LimitListener has accepted.
type connection struct {
	net.Conn
	gate   *Gate
	origin origin
	// group, the elements and the two flags are guarded by the mutex of the table.
	group                *connectionGroup
	element, idleElement *list.Element
	// isBusy means that connectionTable.busyCount includes the connection.
	isLoggedIn, isBusy bool

	// meteredBytes is the input since MeterInput, or -1 after StopMetering.
	meteredBytes  atomic.Int64
	meteredFields atomic.Int32
	largeHeader   atomic.Pointer[meteredInput]
	handshakeSlot atomic.Pointer[budget.Reservation]
	isClosed      atomic.Bool
}

type meteredInput struct {
	reservation *budget.Reservation
	source      io.Reader
}

// findConnection returns the connection at or below stream, or nil.
func findConnection(stream net.Conn) *connection {
	if secured, isTLS := stream.(interface{ NetConn() net.Conn }); isTLS {
		stream = secured.NetConn()
	}
	accepted, _ := stream.(*connection)
	return accepted
}

// MeterInput charges further input on stream to the memory budget, as it is for a
// new connection. It ends the previous charge.
func MeterInput(stream net.Conn) {
	if accepted := findConnection(stream); accepted != nil {
		accepted.releaseHeader()
		accepted.meteredFields.Store(0)
		accepted.meteredBytes.Store(0)
	}
}

// SetIdle says whether stream waits for another HTTP request. Clients repeat a request
// that meets a closed connection, so an idle one is the first to be replaced.
func SetIdle(stream net.Conn, isIdle bool) {
	if accepted := findConnection(stream); accepted != nil {
		if evicted := accepted.gate.connections.setIdle(accepted, isIdle); evicted != nil {
			evicted.Conn.Close()
		}
	}
}

// StopMetering says that the reader of stream charges its further input itself.
func StopMetering(stream net.Conn) {
	if accepted := findConnection(stream); accepted != nil {
		accepted.meteredBytes.Store(-1)
	}
}

// RemoteAddr is the first call that net/http makes on a connection's goroutine.
func (c *connection) RemoteAddr() net.Addr {
	stack.Grow()
	return c.Conn.RemoteAddr()
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.releaseHandshakeSlot()
	meteredBytes := c.meteredBytes.Load()
	if meteredBytes < 0 {
		return c.Conn.Read(buffer)
	}
	if meteredBytes <= maxUnchargedBytes && c.largeHeader.Load() == nil {
		count, err := c.Conn.Read(buffer)
		c.meteredBytes.CompareAndSwap(meteredBytes, meteredBytes+int64(count))
		return count, err
	}
	input, err := c.reserveHeader()
	if err != nil {
		return 0, err
	}
	return input.source.Read(buffer)
}

// reserveHeader charges the current header, unless that has happened. It closes the
// connection if it fails, since net/http would answer that the request is malformed.
func (c *connection) reserveHeader() (*meteredInput, error) {
	input := c.largeHeader.Load()
	if input == nil {
		reservation, err := c.gate.memory.Reserve(context.Background(), c.origin.client, largeHeaderBytes)
		if err != nil {
			c.Conn.Close()
			return nil, err
		}
		input = &meteredInput{reservation, reservation.Reader(c.Conn, func() { c.Conn.Close() })}
		if c.largeHeader.Store(input); c.isClosed.Load() {
			c.releaseHeader()
		}
	}
	return input, nil
}

func (c *connection) Write(data []byte) (int, error) {
	c.releaseHandshakeSlot()
	return c.Conn.Write(data)
}

func (c *connection) Close() error {
	c.isClosed.Store(true)
	c.releaseHeader()
	c.releaseHandshakeSlot()
	err := c.Conn.Close()
	c.gate.connections.remove(c)
	return err
}

func (c *connection) releaseHeader() {
	if input := c.largeHeader.Swap(nil); input != nil {
		input.reservation.Release()
	}
}

func (c *connection) releaseHandshakeSlot() {
	if c.handshakeSlot.Load() != nil {
		c.handshakeSlot.Swap(nil).Release()
	}
}

// LimitHandshakes returns config with a queue before the key exchange and the
// signature, in which clients take turns. Thousands of handshakes at once would
// otherwise be ahead of every chat message in the scheduler's queue. A handshake
// holds its slot only from the ClientHello to its next I/O.
func (g *Gate) LimitHandshakes(config *tls.Config) *tls.Config {
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeCount.Add(1)
		if accepted := findConnection(hello.Conn); accepted != nil {
			slot, err := g.handshakes.Reserve(hello.Context(), accepted.origin.client, 1)
			if err != nil {
				return nil, err
			}
			if accepted.handshakeSlot.Store(slot); accepted.isClosed.Load() {
				accepted.releaseHandshakeSlot()
				return nil, net.ErrClosed
			}
		}
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return limited
}
