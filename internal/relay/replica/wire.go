package replica

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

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
	maxFrameBytes = 1 << 30
	bufferBytes   = 64 << 10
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
}

func newChannel(connection net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *channel {
	socket := &timeoutConn{Conn: network.UseRawSystemCalls(connection), readTimeout: peerTimeout, writeTimeout: peerTimeout}
	secured := secure(socket, config)
	return &channel{bufio.NewReaderSize(secured, bufferBytes), bufio.NewWriterSize(secured, bufferBytes), socket}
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
	_, err := protodelim.MarshalTo(c.writer, message)
	return err
}

func (c *channel) receiveMessage() (*raftpb.Message, error) {
	message := &raftpb.Message{}
	return message, protodelim.UnmarshalOptions{MaxSize: maxFrameBytes}.UnmarshalFrom(c.reader, message)
}

// timeoutConn limits each single read and write. A timeout of 0 means none.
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

func (c *timeoutConn) Write(buffer []byte) (int, error) {
	if err := c.SetWriteDeadline(computeDeadline(c.writeTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// closeWhenDone closes connection when ctx ends, or at once when the result is called.
func closeWhenDone(ctx context.Context, connection net.Conn) (closeNow func()) {
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	return func() {
		stop()
		connection.Close()
	}
}
