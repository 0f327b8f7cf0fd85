package replica

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/vostok/internal/network"
)

// A connection between nodes starts with protocolVersion and a connectionKind.
const protocolVersion = 1

type connectionKind byte

const (
	// kindStream carries one node's Raft messages to another, and reports back.
	kindStream connectionKind = 'R'
	// kindSnapshot carries one copy of the store.
	kindSnapshot connectionKind = 'S'
	// kindForward carries a user's connection to the leader.
	kindForward connectionKind = 'F'
	// kindCall carries one request to another node, and its reply.
	kindCall connectionKind = 'C'
	// kindControl carries the messages of a stream that have no entries.
	kindControl connectionKind = 'H'
	// kindBlobs carries copies of blobs to a node whose own are damaged.
	kindBlobs connectionKind = 'B'
)

const (
	// peerTimeout is the silence after which a connection between nodes counts
	// as broken, and the limit on each step of its set-up.
	peerTimeout = 3 * time.Second
	// maxFrameBytes is above the largest group of transactions.
	maxFrameBytes         = 1 << 30
	maxRetainedFrameBytes = 8 << 20
	bufferBytes           = 64 << 10
	socketBufferBytes     = 240 << 10
)

// dialPeer opens a connection of the given kind to node id.
func (n *Node) dialPeer(ctx context.Context, id uint64, kind connectionKind) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	connection, err := n.options.Dial(ctx, "tcp", n.GetMembership().Members[id-1].Address)
	if err != nil {
		return nil, err
	}
	if _, err := connection.Write([]byte{protocolVersion, byte(kind)}); err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

// channel is an authenticated and encrypted connection between two nodes. One
// goroutine may read while another writes.
type channel struct {
	reader *bufio.Reader
	writer *bufio.Writer
	socket *timeoutConn
	// input and output are reused for Raft messages.
	input, output []byte
}

func newChannel(connection net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *channel {
	socket := &timeoutConn{Conn: network.UseRawSystemCalls(connection), readTimeout: peerTimeout, writeTimeout: peerTimeout}
	batched := &batchingConn{Conn: socket, reader: bufio.NewReaderSize(socket, socketBufferBytes)}
	secured := secure(batched, config)
	return &channel{reader: bufio.NewReaderSize(secured, bufferBytes), writer: bufio.NewWriterSize(batchWriter{secured, batched}, bufferBytes), socket: socket}
}

// batchingConn lies below TLS, which would make a system call for each record of 16 KiB.
type batchingConn struct {
	net.Conn
	reader *bufio.Reader

	mutex sync.Mutex
	// isBatching makes Write append to batch.
	isBatching bool
	batch      []byte
}

func (c *batchingConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *batchingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if !c.isBatching {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	c.batch = append(c.batch, data...)
	return len(data), nil
}

// setBatching returns the batch so far, and starts the next.
func (c *batchingConn) setBatching(isBatching bool) (batch []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch, c.batch, c.isBatching = c.batch, c.batch[:0], isBatching
	return batch
}

// batchWriter sends the records of up to socketBufferBytes with one write.
type batchWriter struct {
	secured *tls.Conn
	socket  *batchingConn
}

func (w batchWriter) Write(data []byte) (writtenCount int, err error) {
	if err := w.secured.Handshake(); err != nil {
		return 0, err
	}
	for part := range slices.Chunk(data, socketBufferBytes) {
		w.socket.setBatching(true)
		_, err := w.secured.Write(part)
		if batch := w.socket.setBatching(false); err == nil {
			_, err = w.socket.Conn.Write(batch)
		}
		if err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)
	}
	return writtenCount, nil
}

// sendJSON writes value as one line.
func (c *channel) sendJSON(value any) error {
	return errors.Join(json.NewEncoder(c.writer).Encode(value), c.writer.Flush())
}

func (c *channel) receiveJSON(value any) error {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return err
	}
	return json.Unmarshal(line, value)
}

// writeMessage buffers message, preceded by its length.
func (c *channel) writeMessage(message *raftpb.Message) error {
	size := proto.Size(message)
	frame := binary.AppendUvarint(slices.Grow(c.output[:0], size+binary.MaxVarintLen64), uint64(size))
	frame, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(frame, message)
	if err == nil {
		_, err = c.writer.Write(frame)
	}
	if cap(frame) <= maxRetainedFrameBytes {
		c.output = frame
	}
	return err
}

func (c *channel) receiveMessage() (*raftpb.Message, error) {
	size, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return nil, err
	}
	if size > maxFrameBytes {
		return nil, fmt.Errorf("a message has %d bytes, and the limit is %d", size, maxFrameBytes)
	}
	frame := slices.Grow(c.input[:0], int(size))[:size]
	if cap(frame) <= maxRetainedFrameBytes {
		c.input = frame
	}
	if _, err := io.ReadFull(c.reader, frame); err != nil {
		return nil, err
	}
	message := &raftpb.Message{}
	return message, proto.Unmarshal(frame, message)
}

// timeoutConn limits the time for which a read or a write makes no progress. A timeout of 0 means none.
type timeoutConn struct {
	net.Conn
	readTimeout, writeTimeout time.Duration
}

func computeDeadline(timeout time.Duration) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

func (c *timeoutConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(computeDeadline(c.readTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c *timeoutConn) Write(buffer []byte) (writtenCount int, err error) {
	for {
		if err := c.SetWriteDeadline(computeDeadline(c.writeTimeout)); err != nil {
			return writtenCount, err
		}
		count, err := c.Conn.Write(buffer[writtenCount:])
		if writtenCount += count; count == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return writtenCount, err
		}
	}
}

// closeWhenDone closes connection when ctx ends, or at once when the result is called.
func closeWhenDone(ctx context.Context, connection net.Conn) (closeNow func()) {
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	return func() {
		stop()
		connection.Close()
	}
}
