package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
)

// The operator's commands. Each refuses to end the majority or to split the relay.

// The names of the calls that the commands make.
const (
	callPrepareSecret = "prepare-secret"
	callRetire        = "retire"
	callStopRetired   = "stop-retired"
	callSkipPeer      = "skip-peer"
	callCheckComplete = "check-complete"
	// callVerifyStore has no timeout, since it reads the whole store.
	callVerifyStore = "verify-store"
)

var errCommandRunning = errors.New("another node command is in progress")

func (n *Node) listCommandHandlers() map[string]CallHandler {
	return map[string]CallHandler{
		callPrepareSecret:   NewCallHandler(n.prepareSecret),
		callRetire:          NewCallHandler(n.retire),
		callStopRetired:     NewCallHandler(n.stopRetired),
		callSkipPeer:        NewCallHandler(n.skipPeer),
		callCheckComplete:   NewCallHandler(n.checkComplete),
		callVerifyStore:     NewCallHandler(n.findRepairableDamage),
		callMeasureCommit:   NewCallHandler(n.measureCommit),
		callMeasureCapacity: NewCallHandler(n.measureCapacity),
		callStoreProbe:      NewCallHandler(n.storeProbe),
	}
}

// Replace gives node number id to a new machine at address, and returns that
// machine's membership. The two remaining nodes change their secret, so the old
// machine is refused from then on. ctx limits only the checks that precede that.
func (n *Node) Replace(ctx context.Context, id uint64, address string, policy LossPolicy) (Membership, error) {
	if err := CheckNodeNumber(id); err != nil {
		return Membership{}, err
	}
	if id == n.id {
		return Membership{}, fmt.Errorf("node %d cannot replace itself; run this on another node", id)
	}
	if n.isCommandRunning.Swap(true) {
		return Membership{}, errCommandRunning
	}
	defer n.isCommandRunning.Store(false)
	next, err := n.planReplacement(id, address)
	if err == nil && policy == RefuseLoss {
		if err = n.verifyRemainingNodes(ctx, id); err == nil {
			next, err = n.planReplacement(id, address) // The verification can take long.
		}
	}
	if err != nil {
		return Membership{}, err
	}
	ctx, remaining := context.WithoutCancel(ctx), getThirdNode(n.id, id)
	if err := n.Call(ctx, remaining, callPrepareSecret, next.Secret, nil); err != nil {
		return Membership{}, err
	}
	if policy == AcceptLoss && n.GetStatus().checkRemainingComplete(id) != nil {
		if err := n.call(func(l *loop) error { l.suspectLoss(remaining); return nil }); err != nil {
			return Membership{}, err
		}
	}
	if n.GetStatus().Nodes[id-1].Role != RoleUnreachable {
		// If this fails, the old machine keeps running, and is refused.
		_ = n.Call(ctx, id, callRetire, retirement{Reason: describeReplacement(id, address), IsFinal: true}, nil)
	}
	if err := n.updateMembership(func(m *Membership) { m.Members, m.Secret, m.NextSecret = next.Members, next.Secret, nil }); err != nil {
		return Membership{}, err
	}
	n.peers[remaining].inbound.replace(nil) // It learns of both changes when it reconnects.
	// While this node leads a growth, no other has a vote.
	next.Node, next.MayHaveVoted = id, !n.isSoleVoter.Load()
	return next, nil
}

// planReplacement returns this node's next membership, or an error if the relay needs node id for its majority.
func (n *Node) planReplacement(id uint64, address string) (Membership, error) {
	next := n.GetMembership()
	addresses := next.ListAddresses()
	addresses[id-1] = address
	if err := next.SetAddresses(addresses); err != nil {
		return Membership{}, err
	}
	next.Members[id-1].Generation++
	next.Secret, next.NextSecret = generateSecret(), nil
	return next, cmp.Or(n.GetStatus().checkReplacement(id), n.checkRemainingVoters(id, getThirdNode(n.id, id)))
}

func getThirdNode(first, second uint64) uint64 { return 1 + 2 + 3 - first - second }

// checkReplacement returns an error if the relay needs node id.
func (s Status) checkReplacement(id uint64) error {
	target, remaining := s.Nodes[id-1], s.Nodes[getThirdNode(s.Node, id)-1]
	switch {
	case remaining.Role != RoleUnreachable:
	case target.Role != RoleUnreachable:
		return fmt.Errorf("node %d is running, and is needed because node %d is unreachable; did you mean to replace node %d?", id, remaining.Node, remaining.Node)
	default:
		return fmt.Errorf("node %d is unreachable too; start it first, or see `vostok relay node cancel` (if the relay is growing) and `vostok relay node detach`", remaining.Node)
	}
	for _, node := range []NodeStatus{s.Nodes[s.Node-1], remaining} {
		if target.hasVote() && !node.hasVote() {
			return fmt.Errorf("node %d is running, and is needed while node %d has the role %q", id, node.Node, node.Role)
		}
	}
	return nil
}

// checkRemainingVoters returns an error unless this node or remaining has been given a
// vote, and so a copy of the store.
func (n *Node) checkRemainingVoters(id, remaining uint64) error {
	var hasVoter bool
	err := n.call(func(l *loop) error {
		hasVoter = l.peerLogs[remaining].HasVote || l.hasVote()
		return nil
	})
	if err == nil && !hasVoter {
		return fmt.Errorf("node %d is needed, because neither node %d nor node %d has finished copying its store; start it, or restore a backup", id, n.id, remaining)
	}
	return err
}

func (r Report) hasVote() bool { return r.Role == RoleLeader || r.Role == RoleFollower }

func (n *Node) prepareSecret(_ context.Context, secret []byte) (struct{}, error) {
	// Two replacements at once would each take the secret that the other has dropped.
	if n.isCommandRunning.Load() {
		return struct{}{}, errCommandRunning
	}
	return struct{}{}, n.updateMembership(func(m *Membership) { m.NextSecret = secret })
}

// ContinueWithout ends the wait of this node and its running peer for the third
// node, whose number it returns. If the disk of either is outdated, writes that
// only it and the third node had are lost. It returns 0 for node 1 of a growing
// relay, which continues without both peers.
//
// It returns once the two have a leader. It reads no blobs, since the third node can still
// repair them when it returns.
func (n *Node) ContinueWithout(ctx context.Context, policy LossPolicy) (missing uint64, err error) {
	status := n.GetStatus()
	absent := slices.DeleteFunc(n.ListPeers(), func(id uint64) bool { return status.Nodes[id-1].Role != RoleUnreachable })
	switch len(absent) {
	case 0:
		return 0, errors.New("all three nodes are running, so none is waiting")
	case NodeCount - 1:
		return 0, n.continueAlone()
	}
	missing = absent[0]
	remaining := getThirdNode(n.id, missing)
	if err := n.checkRemainingVoters(missing, remaining); err != nil {
		return 0, err
	}
	if err := status.checkRemainingLogs(missing); err != nil && policy == RefuseLoss {
		return 0, err
	}
	request := skipRequest{missing, policy}
	if err := n.Call(ctx, remaining, callSkipPeer, request, nil); err != nil {
		return 0, err
	}
	if _, err := n.skipPeer(ctx, request); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := n.waitForState(ctx, func(state *publishedState) bool { return state.Leader != 0 }); err != nil {
		return 0, fmt.Errorf("nodes %d and %d no longer wait for node %d, but have elected no leader; see `vostok relay node list`: %w", n.id, remaining, missing, err)
	}
	return missing, nil
}

// continueAlone ends the recovery of a sole voter.
func (n *Node) continueAlone() (refusal error) {
	err := n.call(func(l *loop) error {
		if !l.isSoleVoter() {
			refusal = errors.New("both other nodes are unreachable; start one, or see `vostok relay node detach`")
		} else if l.raft == nil {
			return l.startRaft()
		}
		return nil
	})
	return errors.Join(err, refusal)
}

type skipRequest struct {
	Node   uint64     `json:"node"`
	Policy LossPolicy `json:"policy"`
}

// skipPeer makes the recovery assume that request.Node has nothing that the others lack, even if
// it has answered otherwise, unless that would drop a write that is known to be confirmed.
func (n *Node) skipPeer(_ context.Context, request skipRequest) (_ struct{}, refusal error) {
	if n.peers[request.Node] == nil {
		return struct{}{}, fmt.Errorf("node %d is no peer of node %d", request.Node, n.id)
	}
	err := n.call(func(l *loop) error {
		if l.raft != nil && !l.isCatchingUp() {
			return nil
		}
		last := selectLater(l.log.getLastID(), l.peerLogs[getThirdNode(n.id, request.Node)].Last)
		if request.Policy == RefuseLoss && last.isBefore(l.reportedCommit) {
			refusal = fmt.Errorf("node %d has confirmed writes that the others lack; start it or, if it is lost, %s", request.Node, acceptLossAdvice)
			return nil
		}
		l.skipTerms()
		l.skippedPeer, l.skippedAt = request.Node, l.log.getCommittedID()
		return l.recordPeerLog(request.Node, peerLog{IsIncomplete: true})
	})
	return struct{}{}, errors.Join(err, refusal)
}

// newCaller returns a Node that can only call its peers.
func newCaller(options Options) *Node {
	options.applyDefaults()
	n := &Node{options: options, id: options.Membership.Node}
	n.tlsConfig = n.buildTLSConfig()
	return n
}

// ListRunningPeers returns the other nodes that answer at their addresses, apart from those
// that this node has retired, which it stops. Only Membership, MembershipPath and Dial are read.
func ListRunningPeers(ctx context.Context, options Options) (running []uint64) {
	n := newCaller(options)
	for _, id := range n.ListPeers() {
		connection, err := n.dialPeer(ctx, id, kindStream)
		if err != nil {
			continue
		}
		socket := &timeoutConn{Conn: connection, readTimeout: peerTimeout, writeTimeout: peerTimeout}
		// A machine with another secret counts too: it may have replaced this one.
		err = tls.Client(socket, n.tlsConfig).HandshakeContext(ctx)
		if errors.Is(err, errOtherSecret) || err == nil && n.Call(ctx, id, callStopRetired, describeShrink(n.id), nil) != nil {
			running = append(running, id)
		}
		connection.Close()
	}
	return running
}
