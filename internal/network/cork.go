package network

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
)

// DialForRequest is DialTLS for a client that writes before it expects input. The
// server's handshake ends with that first Write.
func (n *Network) DialForRequest(ctx context.Context, domain string, service Service) (net.Conn, error) {
	connection, err := n.WithConnectionWrapper(CorkConnection).DialTLS(ctx, domain, service)
	if err == nil {
		connection.(*tls.Conn).NetConn().(*CorkedConnection).EndBuffering()
	}
	return connection, err
}

// CorkedConnection holds back what is written until the next Read, or the first
// Write after EndBuffering. The last flight of a handshake and the first request
// thus take one system call, and wake the relay once.
type CorkedConnection struct {
	net.Conn

	mutex       sync.Mutex
	buffer      []byte
	isBuffering bool
}

// CorkConnection returns a *CorkedConnection.
func CorkConnection(connection net.Conn) net.Conn {
	return &CorkedConnection{Conn: UseRawSystemCalls(connection), isBuffering: true}
}

// EndBuffering leaves what is buffered to the next Write.
func (c *CorkedConnection) EndBuffering() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isBuffering = false
}

func (c *CorkedConnection) Read(data []byte) (int, error) {
	if buffered := c.takeBuffer(); buffered != nil {
		if _, err := c.Conn.Write(buffered); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(data)
}

func (c *CorkedConnection) takeBuffer() (buffered []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBuffering {
		buffered, c.buffer = c.buffer, nil
	}
	return buffered
}

func (c *CorkedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	buffered := c.buffer
	if c.isBuffering {
		defer c.mutex.Unlock()
		c.buffer = append(buffered, data...)
		return len(data), nil
	}
	c.buffer = nil
	c.mutex.Unlock()
	if buffered == nil {
		return c.Conn.Write(data)
	}
	if _, err := c.Conn.Write(append(buffered, data...)); err != nil {
		return 0, err
	}
	return len(data), nil
}
