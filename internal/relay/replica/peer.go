package replica

import (
	"context"
	"crypto/rand"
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
	// A node repeats its report after idleReportInterval, which is well below
	// peerTimeout, and sends a change after reportInterval.
	reportInterval, idleReportInterval = 250 * time.Millisecond, time.Second
)

// greeting is the first line of a stream, in each direction.
type greeting struct {
	Node    uint64  `json:"node"`
	Members Members `json:"members"`
	// Log is set in the answer, unless the greeting is refused.
	Log *peerLog `json:"log,omitempty"`
	// Version is the sender's streamVersion.
	Version int `json:"version,omitempty"`
	// ClusterID names the growth that the sender's store is from, if it has one.
	ClusterID string `json:"cluster_id,omitempty"`
	// Token is set in the answer, and identifies the stream.
	Token string `json:"token,omitempty"`
}

// peer is this node's link to another. Each direction has its own stream.
type peer struct {
	id uint64
	// sendQueue holds appends, and controlQueue all other messages.
	sendQueue, controlQueue chan *raftpb.Message
	// lastAppend is the latest in sendQueue or in an appendBatch. It belongs to the Raft loop.
	lastAppend appendRange
	// lastMessageAt is when the Raft loop last took a message of the peer.
	lastMessageAt time.Time
	latestStream  atomic.Pointer[inboundStream]
	// report has RoleUnreachable while there is no outbound stream.
	report            atomic.Pointer[Report]
	inbound, outbound connectionSlot
	isSendingSnapshot atomic.Bool
	// departure is the zero value until the first stream has ended.
	departure atomic.Pointer[departure]
	// snapshotDelay follows the last refusal of a snapshot. Only the goroutine that has set isSendingSnapshot uses it.
	snapshotDelay time.Duration
}

// departure is the end of a stream to a peer, and the greatest AppliedIndex at such an end. A restarted
// peer can report a lower one, although its log has those entries.
type departure struct {
	at           time.Time
	appliedIndex uint64
}

func newPeer(id uint64) *peer {
	remote := &peer{id: id, sendQueue: make(chan *raftpb.Message, sendQueueCapacity), controlQueue: make(chan *raftpb.Message, sendQueueCapacity)}
	remote.report.Store(&Report{Role: RoleUnreachable, Problem: "not connected yet"})
	remote.departure.Store(&departure{})
	return remote
}

// appendRange identifies an append.
type appendRange struct {
	term, index uint64
	entryCount  int
}

func identifyAppend(message *raftpb.Message) appendRange {
	return appendRange{message.GetTerm(), message.GetIndex(), len(message.GetEntries())}
}

// continuesAppends reports whether message is an append that starts where lastAppend ends.
func (p *peer) continuesAppends(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && message.GetTerm() == p.lastAppend.term && message.GetIndex() == p.lastAppend.index+uint64(p.lastAppend.entryCount)
}

// isQueuedRepeat reports whether a slow link still holds the same append. Each answer to
// a heartbeat repeats a probe.
func (p *peer) isQueuedRepeat(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && identifyAppend(message) == p.lastAppend && len(p.sendQueue) > 0
}

// isCommitNotice reports whether message, which a new commit index has caused, tells
// the peer nothing else. Nobody waits for that, and the next append or heartbeat has it.
func (p *peer) isCommitNotice(message *raftpb.Message) bool {
	return len(message.GetEntries()) == 0 && p.continuesAppends(message)
}

// offer queues message, unless it cannot be sent soon. Raft repeats what is lost.
func (p *peer) offer(message *raftpb.Message) bool {
	if p.report.Load().Role == RoleUnreachable {
		return false
	}
	queue := p.controlQueue
	if message.GetType() == raftpb.MsgApp {
		queue, p.lastAppend = p.sendQueue, identifyAppend(message)
	}
	select {
	case queue <- message:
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
		if last := remote.report.Load(); last.Role != RoleUnreachable {
			remote.departure.Store(&departure{time.Now(), max(last.AppliedIndex, remote.departure.Load().appliedIndex)})
		}
		previous := n.setReport(remote, &Report{Role: RoleUnreachable, Problem: err.Error()})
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
	answer, err := n.greetPeer(stream, connection, remote)
	if err != nil {
		return err
	}
	for _, queue := range []chan *raftpb.Message{remote.sendQueue, remote.controlQueue} {
		for len(queue) > 0 {
			<-queue // The message may be for an earlier process of remote.
		}
	}
	group.Go(func() error { return n.runControl(ctx, remote, answer.Token) })
	group.Go(func() error {
		for {
			var report Report
			if err := stream.receiveJSON(&report); err != nil {
				return err
			}
			n.setReport(remote, &report)
		}
	})
	group.Go(func() error { return sendMessages(ctx, stream, remote.sendQueue) })
	return group.Wait()
}

// sendMessages writes queue to stream.
func sendMessages(ctx context.Context, stream *channel, queue <-chan *raftpb.Message) (err error) {
	for err == nil {
		var message *raftpb.Message
		select {
		case message = <-queue:
		case <-ctx.Done():
			return ctx.Err()
		}
		messageCount.Add(1)
		if err = stream.writeMessage(message); err == nil && len(queue) == 0 {
			err = stream.writer.Flush()
		}
	}
	return err
}

func (n *Node) greetPeer(stream *channel, connection net.Conn, remote *peer) (answer greeting, err error) {
	err = stream.sendJSON(greeting{Node: n.id, Members: n.GetMembership().Members, Version: streamVersion, ClusterID: *n.clusterID.Load()})
	if err == nil {
		err = stream.receiveJSON(&answer)
	}
	if err == nil {
		err = n.acceptGreeting(answer)
	}
	switch {
	case err != nil:
		return answer, err
	case answer.Node != remote.id:
		return answer, fmt.Errorf("node %d answers at the address of node %d", answer.Node, remote.id)
	case answer.Log == nil:
		return answer, errors.New("the node refused the greeting; its log has the reason")
	}
	// No message is sent before the answer has been judged.
	return answer, n.call(func(l *loop) error {
		if !remote.outbound.holds(connection) {
			return nil // The answer may be from before restartEmpty.
		}
		l.updateFitness()
		return l.recordPeerLog(remote.id, *answer.Log)
	})
}

// acceptGreeting takes over the sender's news of replacements, and refuses a
// sender that has been replaced or runs another release.
func (n *Node) acceptGreeting(received greeting) error {
	if n.peers[received.Node] == nil {
		return fmt.Errorf("the other machine claims to be node %d", received.Node)
	}
	if received.Version != streamVersion {
		return fmt.Errorf("node %d runs another release (protocol version %d, expected %d); stop all three nodes, install the newer release on each, and start them",
			received.Node, received.Version, streamVersion)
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
	return n.checkClusterID(received)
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
	case kindControl:
		return n.serveControl(connection)
	case kindBlobs:
		return n.serveBlobs(connection)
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
	inbound := &inboundStream{ctx, connection, rand.Text()}
	remote, err := n.answerGreeting(stream, inbound)
	if err != nil {
		return err
	}
	group.Go(func() error { return n.sendReports(ctx, stream) })
	group.Go(func() error { return n.receiveMessages(remote, inbound, stream) })
	return group.Wait()
}

// receiveMessages passes the messages on one of inbound's connections to Raft.
func (n *Node) receiveMessages(remote *peer, inbound *inboundStream, source *channel) error {
	source.socket.readTimeout = 0 // Followers send each other nothing.
	for {
		message, err := source.receiveMessage()
		if err != nil {
			return err
		}
		err = n.enqueue(inbound.ctx, func(l *loop) error {
			// A later greeting may come from a process that has forgotten
			// this message, and was answered without it.
			if remote.inbound.holds(inbound.connection) {
				remote.lastMessageAt = time.Now()
				return l.receive(message)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// answerGreeting makes inbound the only stream from its sender.
func (n *Node) answerGreeting(stream *channel, inbound *inboundStream) (*peer, error) {
	var received greeting
	if err := stream.receiveJSON(&received); err != nil {
		return nil, err
	}
	answer := greeting{Node: n.id, Version: streamVersion, Token: inbound.token, ClusterID: *n.clusterID.Load()}
	refusal := n.acceptGreeting(received)
	if refusal == nil {
		n.peers[received.Node].inbound.replace(inbound.connection)
		n.peers[received.Node].latestStream.Store(inbound)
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
	for interval := min(idleReportInterval, n.getElectionTimeout()); ; {
		state := n.state.Load()
		if err := stream.sendJSON(state.Report); err != nil {
			return err
		}
		select {
		case <-state.superseded:
			sleep(state.leaderContext, min(reportInterval, 3*n.options.TickInterval))
		case <-time.After(time.Until(time.Now().Add(interval).Truncate(interval))): // Both streams share a wake-up.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
