package relaytest

import (
	"bytes"
	"net"

	"example.org/vostok/internal/relay/intake"
)

// stockListener removes the mark of a Vostok relay from each SMTP greeting.
type stockListener struct{ net.Listener }

func (l stockListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &stockConn{Conn: connection}, nil
}

type stockConn struct {
	net.Conn
	hasGreeted bool
}

func (c *stockConn) Write(data []byte) (int, error) {
	if c.hasGreeted {
		return c.Conn.Write(data)
	}
	c.hasGreeted = true
	if _, err := c.Conn.Write(bytes.Replace(data, []byte(intake.GreetingMarker), nil, 1)); err != nil {
		return 0, err
	}
	return len(data), nil
}
