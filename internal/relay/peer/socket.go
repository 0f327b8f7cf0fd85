package peer

import (
	"io"
	"net"
	"sync"

	"example.org/vostok/internal/network"
)

// maxJoinedBytes makes one write of each frame that shares a link. It is below the step that the
// reservation of a full batch must move in time.
const maxJoinedBytes = MaxSmallBytes + recordBytes

// RecordJoiner passes the TLS records of a frame to a socket together. crypto/tls makes a system call for
// each, and each wakes the receiver. A link uses the RecordJoiner that its socket embeds. The zero
// value passes each record on.
type RecordJoiner struct {
	mutex sync.Mutex
	// Records are collected in joined while remainingBytes is positive.
	joined         []byte
	remainingBytes int
}

// joiningSocket is a socket that embeds a RecordJoiner.
type joiningSocket interface{ joinRecords(plaintextBytes int) }

// joinRecords precedes writes of at least plaintextBytes to the TLS connection. Records are longer than their
// contents, so the last one at the latest ends the collection.
func (j *RecordJoiner) joinRecords(plaintextBytes int) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.remainingBytes = plaintextBytes
}

// WriteRecord is the Write of the socket. One goroutine at a time calls it, under the lock of the TLS connection.
func (j *RecordJoiner) WriteRecord(socket io.Writer, record []byte) (int, error) {
	j.mutex.Lock()
	if j.remainingBytes <= 0 {
		j.mutex.Unlock()
		return socket.Write(record)
	} else if j.joined == nil {
		j.joined = TakeBuffer(maxJoinedBytes + recordBytes) // One size, so that the buffer is still in the processor's cache.
	}
	joined := append(j.joined, record...)
	j.joined, j.remainingBytes = joined, j.remainingBytes-len(record)
	isComplete := j.remainingBytes <= 0 || len(joined) >= maxJoinedBytes
	if isComplete {
		j.joined = nil
	}
	if j.mutex.Unlock(); isComplete {
		defer ReleaseBuffer(joined)
		if _, err := socket.Write(joined); err != nil {
			return 0, err
		}
	}
	return len(record), nil
}

// linkSocket is the socket of a link that this side has opened.
type linkSocket struct {
	*network.CorkedConnection
	RecordJoiner
}

func newLinkSocket(connection net.Conn) net.Conn {
	preferBBR(connection)
	return &linkSocket{CorkedConnection: network.CorkConnection(connection).(*network.CorkedConnection)}
}

func (s *linkSocket) Write(record []byte) (int, error) {
	return s.WriteRecord(s.CorkedConnection, record)
}

// joinRecords precedes writes of at least plaintextBytes to l.stream.
func (l *link) joinRecords(plaintextBytes int) {
	if socket, canJoin := l.stream.NetConn().(joiningSocket); canJoin && plaintextBytes > recordBytes {
		socket.joinRecords(plaintextBytes)
	}
}
