package imapd

import (
	"bytes"
	"net"
	"sync"
	"time"
)

const (
	// flushThresholdBytes is the greatest payload of a TLS record, twice.
	flushThresholdBytes = 32 << 10
	// writeTimeout applies to each flush.
	writeTimeout = 5 * time.Minute
)

// bufferingListener returns bufferedConnections.
type bufferingListener struct {
	net.Listener
	buffers *sync.Pool
}

func (l bufferingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &bufferedConnection{Conn: connection, buffers: l.buffers}, nil
}

// bufferedConnection holds output back until the server next reads. The library
// writes each response line by itself, which would cost a TLS record and a
// system call. An idle connection has no buffer.
type bufferedConnection struct {
	net.Conn
	buffers *sync.Pool // of *bytes.Buffer

	mutex  sync.Mutex
	output *bytes.Buffer // nil if there is none
}

func (c *bufferedConnection) Write(data []byte) (writtenCount int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		if c.output == nil {
			c.output = c.buffers.Get().(*bytes.Buffer)
		}
		part := data[writtenCount:min(len(data), writtenCount+flushThresholdBytes-c.output.Len())]
		c.output.Write(part)
		if writtenCount += len(part); c.output.Len() == flushThresholdBytes {
			err = c.flushLocked()
		}
	}
	return writtenCount, err
}

func (c *bufferedConnection) flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.flushLocked()
}

func (c *bufferedConnection) flushLocked() error {
	if c.output == nil {
		return nil
	}
	err := c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	if err == nil {
		_, err = c.Conn.Write(c.output.Bytes())
	}
	c.output.Reset()
	c.buffers.Put(c.output)
	c.output = nil
	return err
}

// SetWriteDeadline does nothing, because each flush sets its own.
func (c *bufferedConnection) SetWriteDeadline(time.Time) error { return nil }

func (c *bufferedConnection) Read(buffer []byte) (int, error) {
	if err := c.flush(); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

// Close sends the remaining output first. To interrupt a session, close Conn.
func (c *bufferedConnection) Close() error {
	_ = c.flush() // The peer may be gone.
	return c.Conn.Close()
}
