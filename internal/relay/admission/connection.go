package admission

import (
	"bytes"
	"container/list"
	"context"
	"io"
	"net"
	"sync/atomic"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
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

// connection is a connection that LimitListener has accepted.
type connection struct {
	net.Conn
	peer.RecordJoiner
	gate    *Gate
	service network.Service
	origin  origin
	// group, the elements and the two flags are guarded by the mutex of the table.
	group                                *connectionGroup
	element, idleElement, reserveElement *list.Element
	// isBusy means that connectionTable.busyCount includes the connection.
	isLoggedIn, isBusy bool

	// meteredBytes is the input since MeterInput, or -1 after StopMetering.
	meteredBytes  atomic.Int64
	meteredFields atomic.Int32
	largeHeader   atomic.Pointer[meteredInput]
	// isGated is set with isLoggedIn, for the reader.
	isGated  atomic.Bool
	input    inputState
	isClosed atomic.Bool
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
	count, err := c.readMetered(buffer)
	if count > 0 && c.isGated.Load() {
		c.admitInput(count, count < len(buffer))
	} else if count >= minHelloBytes && c.service.HasImplicitTLS() && c.input.admittedAt.IsZero() {
		if err := c.admitHandshake(bytes.Contains(buffer[:count], []byte(peer.Protocol))); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (c *connection) Write(data []byte) (int, error) { return c.WriteRecord(c.Conn, data) }

func (c *connection) readMetered(buffer []byte) (int, error) {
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

func (c *connection) Close() error {
	c.isClosed.Store(true)
	c.releaseHeader()
	err := c.Conn.Close()
	c.gate.connections.remove(c)
	return err
}

func (c *connection) releaseHeader() {
	if input := c.largeHeader.Swap(nil); input != nil {
		input.reservation.Release()
	}
}
