package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store"
)

// A shrink has two phases. A peer first retires: it leaves Raft permanently, but answers calls, so that
// the remaining node can ask again if the answer is lost. A final request then stops it.

// retirement asks a node never to serve again.
type retirement struct {
	// Reason names the node that asks. A retired node refuses any other.
	Reason string `json:"reason"`
	// MaxTerm, unless 0, makes a node in a later term refuse.
	MaxTerm uint64 `json:"max_term,omitempty"`
	// IsFinal makes the node stop, and refuse to start again.
	IsFinal bool `json:"is_final,omitempty"`
}

func describeShrink(remaining uint64) string {
	return fmt.Sprintf("this machine was removed when the relay shrank to node %d", remaining)
}

func (n *Node) retire(_ context.Context, request retirement) (_ struct{}, refusal error) {
	err := n.call(func(l *loop) error {
		if err := l.processReady(); err != nil {
			return err
		}
		switch stored, term := n.GetMembership().Retirement, l.log.hardState.GetTerm(); {
		case stored == request.Reason:
		case stored != "":
			refusal = errors.New(stored)
		case request.MaxTerm != 0 && l.raft == nil: // Its disk may be empty or old, and so may its term.
			refusal = errors.New("the node is waiting for its peers after a start, so the leader may have changed; start all three nodes")
		case request.MaxTerm != 0 && term > request.MaxTerm:
			refusal = fmt.Errorf("the leader has changed (term %d, expected %d); try again", term, request.MaxTerm)
		case request.MaxTerm != 0 && n.isCommandRunning.Load():
			refusal = errCommandRunning
		}
		if refusal != nil {
			return nil
		}
		refusal = n.updateMembership(func(m *Membership) {
			m.Retirement, m.AwaitsStop = request.Reason, !request.IsFinal && (m.AwaitsStop || m.Retirement == "")
		})
		if refusal == nil {
			for _, remote := range n.peers {
				remote.inbound.replace(nil) // Raft gets no further message.
				remote.outbound.replace(nil)
			}
		}
		return nil
	})
	return struct{}{}, errors.Join(err, refusal)
}

// stopRetired is the final request for a node that has retired for reason.
func (n *Node) stopRetired(ctx context.Context, reason string) (struct{}, error) {
	if n.GetMembership().Retirement != reason {
		return struct{}{}, errors.New("the node has not retired")
	}
	return n.retire(ctx, retirement{Reason: reason, IsFinal: true})
}

// RetirePeers stops the other nodes permanently, and returns the numbers of those
// that it could not reach. It runs on the leader, or on a node whose last call of it got no answer.
// After a success, this node's log has every confirmed write, and the other two can
// never form a majority: close the node and call [Detach].
func (n *Node) RetirePeers(ctx context.Context, onlyIfGrowing bool) (unreachable []uint64, err error) {
	if n.isCommandRunning.Swap(true) {
		return nil, errCommandRunning
	}
	// The flag stays set after a success, since it keeps learners from getting a vote.
	defer func() { n.isCommandRunning.Store(err == nil) }()
	if n.state.Load().Role != RoleLeader && n.openRetirementTerm == 0 {
		return nil, ErrNotLeader
	}
	if damage, err := n.findRepairableDamage(ctx, struct{}{}); err != nil {
		return nil, err
	} else if damage != "" {
		return nil, fmt.Errorf("%w on node %d, which still needs the others: %s; see `vostok relay status`", store.ErrCorrupt, n.id, damage)
	}
	request, isSoleVoter := retirement{Reason: describeShrink(n.id)}, false
	err = n.call(func(l *loop) error {
		switch {
		case l.raft == nil || n.GetMembership().Retirement != "":
		case l.raft.BasicStatus().RaftState == raft.StateLeader:
			request.MaxTerm, isSoleVoter = l.raft.BasicStatus().GetTerm(), l.isSoleVoter()
		case n.state.Load().isComplete():
			request.MaxTerm = n.openRetirementTerm
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case request.MaxTerm == 0:
		return nil, ErrNotLeader
	case onlyIfGrowing && !isSoleVoter:
		return nil, errors.New("the relay has finished growing; see `vostok relay node shrink`")
	case !isSoleVoter:
		if err := n.retireOnePeer(ctx, request); err != nil {
			return nil, err
		}
	}
	// A restart would otherwise wait for peers that refuse to start.
	if err := n.updateMembership(func(m *Membership) { m.IsLastNode = true }); err != nil {
		return nil, err
	}
	crashpoint.Reach("replica.before-stopping-peers")
	return n.stopPeers(ctx), nil
}

// stopPeers sends the final request, and returns the peers that have not confirmed it.
func (n *Node) stopPeers(ctx context.Context) (unreachable []uint64) {
	request := retirement{Reason: describeShrink(n.id), IsFinal: true}
	return slices.DeleteFunc(n.ListPeers(), func(id uint64) bool { return n.Call(ctx, id, callRetire, request, nil) == nil })
}

// StopPeers repeats the end of RetirePeers for a stopped node with Membership.IsLastNode.
func StopPeers(ctx context.Context, options Options) (unreachable []uint64) {
	return newCaller(options).stopPeers(ctx)
}

// retireOnePeer returns nil once a peer has confirmed request. It keeps asking while the relay
// may have no majority: a peer may have retired, and none has shown by a refusal that it still runs.
func (n *Node) retireOnePeer(ctx context.Context, request retirement) error {
	for deadline := time.Now().Add(callTimeout); ; sleep(ctx, n.getElectionTimeout()) {
		var failure error
		for _, id := range n.ListPeers() {
			callCtx, cancelCall := context.WithTimeout(ctx, peerTimeout)
			err := n.Call(callCtx, id, callRetire, request, nil)
			if cancelCall(); err == nil {
				return nil
			}
			failure = errors.Join(failure, err)
		}
		if errors.Is(failure, errNoAnswer) {
			n.openRetirementTerm = request.MaxTerm
		}
		if _, isRefused := errors.AsType[callRefusal](failure); isRefused || n.openRetirementTerm == 0 {
			return fmt.Errorf("no other node has agreed to stop: %w", failure)
		} else if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("the other nodes may have left the relay; repeat this command on node %d once one of them is reachable: %w", n.id, failure)
		}
	}
}
