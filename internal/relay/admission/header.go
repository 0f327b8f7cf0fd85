package admission

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
)

const (
	// A parsed header field takes about 100 bytes, however short it is. A header of more
	// than maxUnchargedFields takes a reservation of largeHeaderBytes.
	maxUnchargedFields = 64
	// maxHeaderFields fits the 1,000 recipients that a stock relay names in a request.
	maxHeaderFields = 2048
	// headerStepBytes is how much of a header is parsed between two counts.
	headerStepBytes = 512
)

// httpStream is the decrypted side of an accepted connection.
type httpStream struct {
	*tls.Conn
	accepted *connection
}

// MeterHeaderFields returns stream for an HTTP server. Each line of its metered input
// counts as a header field.
func MeterHeaderFields(stream *tls.Conn) net.Conn {
	if accepted := findConnection(stream); accepted != nil {
		return &httpStream{stream, accepted}
	}
	return stream
}

// Read judges the lines of earlier calls. None of them was of a body, or metering would have stopped.
func (s *httpStream) Read(buffer []byte) (int, error) {
	if s.accepted.meteredBytes.Load() < 0 {
		return s.Conn.Read(buffer)
	}
	if fieldCount := s.accepted.meteredFields.Load(); fieldCount > maxHeaderFields {
		fmt.Fprintf(s.Conn, "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n\r\nthe header exceeds %d fields\n", maxHeaderFields)
		_ = s.CloseWrite() // The server closes the connection next.
		return 0, net.ErrClosed
	} else if fieldCount > maxUnchargedFields {
		if _, err := s.accepted.reserveHeader(); err != nil {
			return 0, err
		}
	}
	count, err := s.Conn.Read(buffer[:min(len(buffer), headerStepBytes)])
	s.accepted.meteredFields.Add(int32(bytes.Count(buffer[:count], []byte("\n"))))
	return count, err
}
