package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	// callTimeout limits the time that a handler may take.
	callTimeout  = 30 * time.Second
	maxCallBytes = 16 << 20
)

// errNoAnswer means that the other node may have served the call.
var errNoAnswer = errors.New("has not answered")

// callRefusal is the error of the other node's handler.
type callRefusal string

func (r callRefusal) Error() string { return string(r) }

// CallHandler serves one kind of call from another node.
type CallHandler func(ctx context.Context, request json.RawMessage) (reply any, err error)

// NewCallHandler returns a CallHandler that decodes its request.
func NewCallHandler[Request, Reply any](serve func(context.Context, Request) (Reply, error)) CallHandler {
	return func(ctx context.Context, encoded json.RawMessage) (any, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, err
		}
		return serve(ctx, request)
	}
}

// callMessage is the one JSON value that each side of a call sends.
type callMessage struct {
	Name  string `json:"name,omitempty"`
	Body  any    `json:"body"`
	Error string `json:"error,omitempty"`
}

// Call has node id serve request with its handler of that name, and decodes the
// result into reply.
func (n *Node) Call(ctx context.Context, id uint64, name string, request, reply any) error {
	connection, err := n.dialPeer(ctx, id, kindCall)
	if err != nil {
		return fmt.Errorf("node %d: %w", id, err)
	}
	defer closeWhenDone(ctx, connection)()
	stream := newChannel(connection, tls.Client, n.tlsConfig)
	answer := callMessage{Body: reply}
	if err = stream.sendJSON(callMessage{Name: name, Body: request}); err == nil {
		if stream.socket.readTimeout = callTimeout + peerTimeout; name == callVerifyStore {
			stream.socket.readTimeout = 0
		}
		err = json.NewDecoder(io.LimitReader(stream.reader, maxCallBytes)).Decode(&answer)
	}
	switch {
	case err != nil:
		return fmt.Errorf("node %d %w (does it run this version?): %w", id, errNoAnswer, err)
	case answer.Error != "":
		return fmt.Errorf("node %d: %w", id, callRefusal(answer.Error))
	}
	return nil
}

// ListPeers returns the numbers of the other two nodes.
func (n *Node) ListPeers() []uint64 { return []uint64{n.id%NodeCount + 1, (n.id+1)%NodeCount + 1} }

func (n *Node) serveCall(connection net.Conn) error {
	defer closeWhenDone(n.ctx, connection)()
	stream := newChannel(connection, tls.Server, n.tlsConfig)
	var body json.RawMessage
	request := callMessage{Body: &body}
	if err := json.NewDecoder(io.LimitReader(stream.reader, maxCallBytes)).Decode(&request); err != nil {
		return err
	}
	serve, found := n.listCommandHandlers()[request.Name]
	if !found {
		serve = n.options.CallHandlers[request.Name]
	}
	ctx, cancel := context.WithTimeout(n.ctx, callTimeout)
	defer cancel()
	if request.Name == callVerifyStore {
		ctx = n.ctx
	}
	var answer callMessage
	err := fmt.Errorf("unknown call %q", request.Name)
	if serve != nil {
		answer.Body, err = serve(ctx, body)
	}
	if err != nil {
		answer = callMessage{Error: cmp.Or(err.Error(), "failed")}
	}
	err = stream.sendJSON(answer)
	if membership := n.GetMembership(); membership.Retirement != "" && !membership.AwaitsStop && (request.Name == callRetire || request.Name == callStopRetired) {
		n.cancel(errors.New(membership.Retirement))
	}
	return err
}
