package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

// Only entries travel on a stream's own connection. All other messages take a second
// one, so that a heartbeat never waits behind data in a queue or a socket buffer.
// That connection belongs to the stream, and ends with it.

// streamVersion rises with the store's format. Nodes of different versions refuse each other.
const streamVersion = 5

// inboundStream is a stream whose greeting this node has answered.
type inboundStream struct {
	// ctx ends with the stream.
	ctx        context.Context
	connection net.Conn
	token      string
}

// controlGreeting names the stream that a control connection belongs to.
type controlGreeting struct {
	Node  uint64 `json:"node"`
	Token string `json:"token"`
}

// runControl sends remote's control queue until ctx ends or the connection fails.
func (n *Node) runControl(ctx context.Context, remote *peer, token string) error {
	connection, err := n.dialPeer(ctx, remote.id, kindControl)
	if err != nil {
		return err
	}
	defer closeWhenDone(ctx, connection)()
	control := newChannel(connection, tls.Client, n.tlsConfig)
	if err := control.sendJSON(controlGreeting{n.id, token}); err != nil {
		return err
	}
	return sendMessages(ctx, control, remote.controlQueue)
}

func (n *Node) serveControl(connection net.Conn) error {
	defer closeWhenDone(n.ctx, connection)()
	control := newChannel(connection, tls.Server, n.tlsConfig)
	var received controlGreeting
	if err := control.receiveJSON(&received); err != nil {
		return err
	}
	var stream *inboundStream
	remote := n.peers[received.Node]
	if remote != nil {
		stream = remote.latestStream.Load()
	}
	if stream == nil || stream.token != received.Token {
		return errors.New("a control connection names no current stream")
	}
	defer closeWhenDone(stream.ctx, connection)()
	defer stream.connection.Close()
	return n.receiveMessages(remote, stream, control)
}
