package peer

import (
	"crypto/tls"
	"net"
	"sync"

	"example.org/vostok/internal/network"
)

// linkSocket is the socket of a link that this side has opened.
type linkSocket struct {
	*network.CorkedConnection

	mutex sync.Mutex
	// joined collects writes until it has joinedBytes. It is nil while writes pass through.
	joined      []byte
	joinedBytes int
}

func newLinkSocket(connection net.Conn) net.Conn {
	preferBBR(connection)
	return &linkSocket{CorkedConnection: network.CorkConnection(connection).(*network.CorkedConnection)}
}

// Write is called by one goroutine at a time, under the lock of the TLS connection.
func (s *linkSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	if s.joined == nil {
		s.mutex.Unlock()
		return s.CorkedConnection.Write(record)
	}
	joined := append(s.joined, record...)
	isComplete := len(joined) >= s.joinedBytes
	if s.joined = joined; isComplete {
		s.joined = nil
	}
	if s.mutex.Unlock(); isComplete {
		defer ReleaseBuffer(joined)
		if _, err := s.CorkedConnection.Write(joined); err != nil {
			return 0, err
		}
	}
	return len(record), nil
}

// joiningWriter passes the TLS records of one Write to the socket together. crypto/tls makes
// a system call for each, and each wakes the receiver.
type joiningWriter struct {
	stream *tls.Conn
	socket *linkSocket
}

func (w joiningWriter) Write(data []byte) (int, error) {
	// Records are longer than their contents, so the last one at the latest ends the collection.
	w.socket.mutex.Lock()
	w.socket.joined, w.socket.joinedBytes = TakeBuffer(len(data)+len(data)/64), len(data)
	w.socket.mutex.Unlock()
	return w.stream.Write(data)
}
