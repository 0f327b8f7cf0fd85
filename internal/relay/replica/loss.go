package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/relay/store"
)

// Each confirmed write is on two nodes, so any two complete nodes have them all. This file handles
// the cases in which that cannot be shown. A command then refuses, unless the operator accepts
// the loss. Nodes that serve anyway record it, which makes the relay act as after a restore.

// LossPolicy says what a command does if it cannot show that the nodes which it keeps have
// every confirmed write intact.
type LossPolicy bool

// The values of LossPolicy.
const (
	RefuseLoss LossPolicy = false
	AcceptLoss LossPolicy = true
)

const acceptLossAdvice = "repeat this command with --accept-loss"

// The causes of a loss that no disk shows.
var (
	errTwoIncompleteNodes = errors.New("no node had shown that it had them, since two had an empty or outdated disk or a damaged log")
	errMissingCommit      = errors.New("a node had confirmed writes that neither other node has")
)

// isIncomplete reports whether the node may lack entries that it has acknowledged.
func (l *loop) isIncomplete() bool { return l.log.applied.GetIndex() == 0 || l.log.damage != nil }

// updateLossSuspicion takes the answer of node id to a greeting. Only an incomplete node compares it
// with its own state, since only then are both current. It passes the suspicion on in its own
// answers, which a candidate reads before it can ask for a vote. The next leader records the loss.
func (l *loop) updateLossSuspicion(id uint64, answer peerLog) {
	switch {
	case l.suspectsLoss || l.leadership != nil: // A leader has every confirmed write.
	case l.isIncomplete() && answer.IsIncomplete:
		l.suspectLoss(getThirdNode(l.node.id, id))
	case answer.SuspectsLoss:
		// The new nodes of a growth are empty too.
		l.suspectsLoss = answer.MayHaveVoted || !l.isGrowing()
	}
}

// suspectLoss makes the next leader record a loss. Node id is the peer that may not know of it yet.
func (l *loop) suspectLoss(id uint64) {
	l.suspectsLoss = true
	l.node.peers[id].inbound.replace(nil) // That node greets again.
	if !l.isGrowing() && l.node.GetMembership().MayHaveVoted {
		l.skipTerms()
	}
}

// recordSuspectedLoss runs when the node has won an election, before it sends anything as the leader.
func (l *loop) recordSuspectedLoss() error {
	var cause error
	switch {
	case l.suspectsLoss:
		cause = errTwoIncompleteNodes
	case l.log.getLastID().isBefore(l.reportedCommit) && l.reportedCommit.Term < l.leadership.term:
		cause = errMissingCommit
	case l.hasUnrecordedDivergence():
		cause = errDivergedNode
	default:
		return nil
	}
	l.suspectsLoss, l.leadership.hasRecordedLoss = false, true
	return l.log.disk.RecordLoss(cause)
}

// checkRemainingLogs returns an error if a node other than excluded may have lost entries
// that it had acknowledged. Node excluded may then have their only copy.
func (s Status) checkRemainingLogs(excluded uint64) error {
	for _, node := range s.Nodes {
		if node.Node == excluded || node.AppliedIndex > 0 && node.LogGap == "" {
			continue
		}
		cause := "a damaged log"
		if node.AppliedIndex == 0 {
			cause = "an empty disk"
		}
		return fmt.Errorf("node %d has %s, so only node %d may have some confirmed writes; %s", node.Node, cause, excluded, s.adviseOnLoss(excluded))
	}
	return nil
}

// checkRemainingComplete returns an error unless the nodes other than excluded have shown that they
// have every confirmed write. A leader has them all, whatever the other node lacks.
func (s Status) checkRemainingComplete(excluded uint64) error {
	if slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Node != excluded && node.Role == RoleLeader }) {
		return nil
	}
	if err := s.checkRemainingLogs(excluded); err != nil {
		return err
	}
	for _, node := range s.Nodes {
		if node.Node != excluded && !node.isComplete() {
			return fmt.Errorf("node %d has the role %q, so only node %d may have some confirmed writes; if no disk is an older image, "+
				"first run `vostok relay node continue --disks-are-current`; otherwise %s", node.Node, node.Role, excluded, s.adviseOnLoss(excluded))
		}
	}
	return nil
}

func (s Status) adviseOnLoss(excluded uint64) string {
	if s.Nodes[excluded-1].Role == RoleUnreachable {
		return fmt.Sprintf("start node %d or, if it is lost, %s", excluded, acceptLossAdvice)
	}
	return fmt.Sprintf("wait until `vostok relay node list` shows that the others have copied from node %d, or %s", excluded, acceptLossAdvice)
}

// verifyRemainingNodes returns an error unless the nodes other than excluded have every confirmed
// write intact. It reads their whole stores, and repairs them from any running node.
func (n *Node) verifyRemainingNodes(ctx context.Context, excluded uint64) error {
	status, remaining := n.GetStatus(), []uint64{n.id, getThirdNode(n.id, excluded)}
	if err := status.checkRemainingComplete(excluded); err != nil {
		return err
	}
	if index := slices.IndexFunc(remaining, func(id uint64) bool { return status.Nodes[id-1].Role == RoleLeader }); index >= 0 {
		remaining = remaining[index:][:1]
	}
	for _, id := range remaining {
		var damage string
		var err error
		if id == n.id {
			damage, err = n.findRepairableDamage(ctx, struct{}{})
		} else {
			err = n.Call(ctx, id, callVerifyStore, struct{}{}, &damage)
		}
		if err != nil {
			return fmt.Errorf("verify the store of node %d: %w", id, err)
		}
		if damage != "" {
			return fmt.Errorf("on node %d %s, and only node %d may have intact copies; %s", id, damage, excluded, n.GetStatus().adviseOnLoss(excluded))
		}
	}
	return nil
}

// describeDetachLoss returns the refusal of a detach. One node never shows that it has every confirmed
// write: even a leader may have been replaced. The refusal lets the operator compare the nodes that are left.
func describeDetachLoss(ctx context.Context, log *diskLog) error {
	if err := log.disk.Scrub(ctx); err != nil && !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	state := cmp.Or(log.disk.GetDamage().String(), "the store is intact")
	if log.damage != nil {
		state = "the log is damaged (" + log.damage.Error() + ")"
	}
	if last := log.getLastID(); last.Index > 0 {
		state += fmt.Sprintf(", and the last entry is %d of term %d", last.Index, last.Term)
	}
	return fmt.Errorf("the other nodes may have confirmed writes that this one lacks; on this node %s; if another is left, start both and see "+
		"`vostok relay node replace`; otherwise %s", state, acceptLossAdvice)
}

// probePeers reports whether both peers answer that they have every entry that they have acknowledged.
func (n *Node) probePeers() bool {
	ctx, cancel := context.WithTimeout(n.ctx, n.getElectionTimeout())
	defer cancel()
	return !slices.ContainsFunc(n.ListPeers(), func(id uint64) bool {
		var isComplete bool
		return n.Call(ctx, id, callCheckComplete, struct{}{}, &isComplete) != nil || !isComplete
	})
}

// checkComplete answers probePeers.
func (n *Node) checkComplete(context.Context, struct{}) (isComplete bool, _ error) {
	err := n.call(func(l *loop) error {
		isComplete = n.state.Load().isComplete() && l.hasVote() && !l.isGrowing() && l.log.disk.GetDamage().Rows == ""
		return nil
	})
	return err == nil && isComplete, err
}
