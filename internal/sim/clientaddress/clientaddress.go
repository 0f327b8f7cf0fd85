// Package clientaddress gives simulated devices IP addresses of their own, although
// thousands share a machine, so that a relay's limits per client apply to them.
//
// A device starts each connection with a prefix that holds its address. Only a relay
// that the simulator has started reads it.
package clientaddress

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"example.org/vostok/internal/network"
	relaylistener "example.org/vostok/internal/relay/listener"
)

const (
	// marker and four bytes form the prefix. No TLS record starts with marker.
	marker     = 0
	prefixSize = 5
	// prefixTimeout outlasts a partition that holds the first segment back.
	prefixTimeout    = time.Hour
	acceptRetryDelay = 50 * time.Millisecond
	// maxPendingConnections are accepted ahead of the relay, which does not count their descriptors yet.
	maxPendingConnections = 256
)

// Derive returns the address with an index, in the benchmarking range 198.18.0.0/15
// (RFC 2544). Nothing connects to it.
func Derive(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18 | byte(index>>16)&1, byte(index >> 8), byte(index)})
}

// Present returns connection with the prefix for address before its first write.
func Present(connection net.Conn, address netip.Addr) net.Conn {
	return &prefixedConnection{connection, append([]byte{marker}, address.AsSlice()...)}
}

type prefixedConnection struct {
	net.Conn
	// prefix is nil after the first Write, which TLS never overlaps with another.
	prefix []byte
}

func (c *prefixedConnection) Write(data []byte) (int, error) {
	if c.prefix == nil {
		return c.Conn.Write(data)
	}
	count, err := c.Conn.Write(append(c.prefix, data...))
	c.prefix = nil
	return max(count-prefixSize, 0), err
}

// Listen returns a listener whose connections have the address of their prefix, if
// they have one, as RemoteAddr. It is for protocols in which the client speaks first.
func Listen(address string, service network.Service) (net.Listener, error) {
	socket, err := relaylistener.Listen(address, service)
	if err != nil {
		return nil, err
	}
	l := &listener{Listener: socket, connections: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.start = sync.OnceFunc(func() { go l.acceptConnections() })
	return l, nil
}

type listener struct {
	net.Listener
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
	start       func()
}

func (l *listener) Accept() (net.Conn, error) {
	l.start()
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (l *listener) acceptConnections() {
	for slots := make(chan struct{}, maxPendingConnections); ; {
		accepted, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		select {
		case slots <- struct{}{}:
		case <-l.ctx.Done():
			accepted.Close()
			return
		}
		go func() {
			defer func() { <-slots }()
			if connection, err := readPrefix(accepted.(*net.TCPConn)); err == nil {
				select {
				case l.connections <- connection:
					return
				case <-l.ctx.Done():
				}
			}
			accepted.Close()
		}()
	}
}

type addressedConnection struct {
	*net.TCPConn
	remote net.Addr
}

func (c addressedConnection) RemoteAddr() net.Addr { return c.remote }

func readPrefix(connection *net.TCPConn) (net.Conn, error) {
	descriptor, err := connection.SyscallConn()
	if err := errors.Join(err, connection.SetReadDeadline(time.Now().Add(prefixTimeout))); err != nil {
		return nil, err
	}
	var prefix [prefixSize]byte
	var count int
	waitErr := descriptor.Read(func(socket uintptr) (isDone bool) {
		count, _, err = syscall.Recvfrom(int(socket), prefix[:1], syscall.MSG_PEEK)
		return !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR)
	})
	if err := errors.Join(waitErr, err); err != nil || count == 0 || prefix[0] != marker {
		return connection, errors.Join(err, connection.SetReadDeadline(time.Time{}))
	}
	_, err = io.ReadFull(connection, prefix[:])
	remote := &net.TCPAddr{IP: prefix[1:], Port: connection.RemoteAddr().(*net.TCPAddr).Port}
	return addressedConnection{connection, remote}, errors.Join(err, connection.SetReadDeadline(time.Time{}))
}
