package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
)

const (
	sendQueueCapacity = 1024
	// reportInterval is well below peerTimeout.
	reportInterval = 250 * time.Millisecond
)

// greeting is the first line of a stream, in each direction.
type greeting struct {
	Node    uint64  `json:"node"`
	Members Members `json:"members"`
	// Log is set in the answer, unless the greeting is refused.
	Log *peerLog `json:"log,omitempty"`
}

// peer is this node's link to another. Each direction has its own stream.
type peer struct {
	id        uint64
	sendQueue chan *raftpb.Message
	// report has RoleUnreachable while there is no outbound stream.
	report            atomic.Pointer[Report]
	inbound, outbound connectionSlot
	isSendingSnapshot atomic.Bool
}

func newPeer(id uint64) *peer {
	remote := &peer{id: id, sendQueue: make(chan *raftpb.Message, sendQueueCapacity)}
	remote.report.Store(&Report{Role: RoleUnreachable, Problem: "not connected yet"})
	return remote
}

// offer queues message, unless it cannot be sent soon. Raft repeats what is lost.
func (p *peer) offer(message *raftpb.Message) bool {
	if p.report.Load().Role == RoleUnreachable {
		return false
	}
	select {
	case p.sendQueue <- message:
		return true
	default:
		return false
	}
}

// connectionSlot holds the one connection of its kind that is valid.
type connectionSlot struct {
	mutex   sync.Mutex
	current net.Conn
}

// replace closes the current connection. next may be nil.
func (s *connectionSlot) replace(next net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		s.current.Close()
	}
	s.current = next
}

func (s *connectionSlot) holds(connection net.Conn) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current == connection
}

// maintainStream keeps a stream to remote open until the node stops.
func (n *Node) maintainStream(remote *peer) {
	for n.ctx.Err() == nil {
		err := n.runStream(remote)
		previous := remote.report.Swap(&Report{Role: RoleUnreachable, Problem: err.Error()})
		if previous.Role != RoleUnreachable && n.ctx.Err() == nil {
			n.logger.Warn("lost the connection to a node", "node", remote.id, "error", err)
		}
		sleep(n.ctx, n.options.TickInterval)
	}
}

// runStream sends remote's queue over one connection, and returns why it ended.
func (n *Node) runStream(remote *peer) error {
	connection, err := n.dialPeer(n.ctx, remote.id, kindStream)
	if err != nil {
		return err
	}
	remote.outbound.replace(connection)
	group, ctx := errgroup.WithContext(n.ctx)
	defer closeWhenDone(ctx, connection)()
	stream := newChannel(connection, tls.Client, n.tlsConfig)
	if err := n.greetPeer(stream, remote.id); err != nil {
		return err
	}
	for len(remote.sendQueue) > 0 {
		<-remote.sendQueue // The message may be for an earlier process of remote.
	}
	group.Go(func() error {
		for {
			var report Report
			if err := stream.receiveJSON(&report); err != nil {
				return err
			}
			remote.report.Store(&report)
		}
	})
	group.Go(func() error { return remote.sendMessages(ctx, stream) })
	return group.Wait()
}

// sendMessages writes the queue to stream. An append without entries mostly carries
// a new commit index, for which nobody waits. It stays in the buffer until the next
// message, which is at the latest the next heartbeat, and so costs no round trip.
func (p *peer) sendMessages(ctx context.Context, stream *channel) (err error) {
	for needsFlush := false; err == nil; {
		select {
		case message := <-p.sendQueue:
			needsFlush = needsFlush || message.GetType() != raftpb.MsgApp || len(message.GetEntries()) > 0
			if err = stream.writeMessage(message); err == nil && needsFlush && len(p.sendQueue) == 0 {
				needsFlush, err = false, stream.writer.Flush()
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (n *Node) greetPeer(stream *channel, id uint64) error {
	var answer greeting
	err := stream.sendJSON(greeting{Node: n.id, Members: n.GetMembership().Members})
	if err == nil {
		err = stream.receiveJSON(&answer)
	}
	if err == nil {
		err = n.acceptGreeting(answer)
	}
	switch {
	case err != nil:
		return err
	case answer.Node != id:
		return fmt.Errorf("node %d answers at the address of node %d", answer.Node, id)
	case answer.Log == nil:
		return errors.New("the node refused the greeting; its log has the reason")
	}
	return n.enqueue(n.ctx, func(l *loop) error { return l.recordPeerLog(id, *answer.Log) })
}

// acceptGreeting takes over the sender's news of replacements, and refuses a
// sender that has been replaced.
func (n *Node) acceptGreeting(received greeting) error {
	if n.peers[received.Node] == nil {
		return fmt.Errorf("the other machine claims to be node %d", received.Node)
	}
	if reason := n.GetMembership().Retirement; reason != "" {
		return errors.New(reason)
	}
	if err := n.mergeMembers(received); err != nil {
		return err
	}
	if index := received.Node - 1; received.Members[index] != n.GetMembership().Members[index] {
		return fmt.Errorf("the machine at %s is no longer node %d", received.Members[index].Address, received.Node)
	}
	return nil
}

func (n *Node) acceptPeers() {
	for n.ctx.Err() == nil {
		connection, err := n.options.Listener.Accept()
		if err != nil {
			sleep(n.ctx, n.options.TickInterval) // The process may be out of file descriptors.
			continue
		}
		n.goroutines.Go(func() {
			if err := n.servePeer(connection); err != nil {
				connection.Close()
				n.logger.Debug("connection from a node ended", "error", err)
			}
		})
	}
}

// servePeer returns nil only if it has closed connection or passed it on.
func (n *Node) servePeer(connection net.Conn) error {
	var preamble [2]byte
	if _, err := io.ReadFull(&timeoutConn{Conn: connection, readTimeout: peerTimeout}, preamble[:]); err != nil {
		return err
	}
	if preamble[0] != protocolVersion {
		return fmt.Errorf("protocol version is %d, and this program supports version %d", preamble[0], protocolVersion)
	}
	switch kind := connectionKind(preamble[1]); kind {
	case kindForward:
		return n.serveForwarded(connection)
	case kindCall:
		return n.serveCall(connection)
	case kindSnapshot:
		defer closeWhenDone(n.ctx, connection)()
		return n.receiveSnapshot(newChannel(connection, tls.Server, n.tlsConfig))
	case kindStream:
		return n.serveStream(connection)
	default:
		return fmt.Errorf("unknown connection kind %q", byte(kind))
	}
}

// serveStream passes a peer's messages to Raft until the connection ends.
func (n *Node) serveStream(connection net.Conn) error {
	group, ctx := errgroup.WithContext(n.ctx)
	defer closeWhenDone(ctx, connection)()
	stream := newChannel(connection, tls.Server, n.tlsConfig)
	remote, err := n.answerGreeting(stream, connection)
	if err != nil {
		return err
	}
	stream.socket.readTimeout = 0 // Followers send each other nothing.
	group.Go(func() error { return n.sendReports(ctx, stream) })
	group.Go(func() error {
		for {
			message, err := stream.receiveMessage()
			if err != nil {
				return err
			}
			err = n.enqueue(ctx, func(l *loop) error {
				// A later greeting may come from a process that has forgotten
				// this message, and was answered without it.
				if remote.inbound.holds(connection) {
					l.step(message)
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

// answerGreeting makes connection the only stream from its sender.
func (n *Node) answerGreeting(stream *channel, connection net.Conn) (*peer, error) {
	var received greeting
	if err := stream.receiveJSON(&received); err != nil {
		return nil, err
	}
	answer := greeting{Node: n.id}
	refusal := n.acceptGreeting(received)
	if refusal == nil {
		n.peers[received.Node].inbound.replace(connection)
		var log peerLog
		if err := n.call(func(l *loop) (err error) { log, err = l.describeLog(received.Node); return err }); err != nil {
			return nil, err
		}
		answer.Log = &log
	} else {
		n.logger.Warn("refused a node", "error", refusal)
	}
	answer.Members = n.GetMembership().Members
	return n.peers[received.Node], errors.Join(refusal, stream.sendJSON(answer))
}

// sendReports shows the peer that the stream works, and what this node is doing.
func (n *Node) sendReports(ctx context.Context, stream *channel) error {
	for ctx.Err() == nil {
		if err := stream.sendJSON(n.state.Load().Report); err != nil {
			return err
		}
		sleep(ctx, reportInterval)
	}
	return ctx.Err()
}
