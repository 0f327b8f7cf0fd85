package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft starts an election only after a timeout. A node often knows earlier that
// one is needed or has become possible, and then campaigns at once. That is safe
// even if it is wrong: a campaign begins with a pre-vote, which changes no term,
// and which a leader and its other follower refuse.

const (
	// disconnectedTicks is the silence after which a follower gives up a leader that
	// does not report itself as one. Heartbeats can be two ticks apart.
	disconnectedTicks = 3
	// silenceTicks is that silence for any leader. It tolerates a short stall of a busy machine.
	silenceTicks = electionTicks * 3 / 2
	// campaignStaggerTicks separates the early campaigns of the nodes, which would
	// otherwise split the vote.
	campaignStaggerTicks = 2
	// ordinaryTermCount terms can pass without a commit on fast links, as after a split vote.
	ordinaryTermCount = 3
	// maxTimeoutFactor makes the election timeout longer than peerTimeout.
	maxTimeoutFactor = 4
)

// step passes a peer's message to Raft.
func (l *loop) step(message *raftpb.Message) {
	// Learners only answer. Any other message shows a sole voter that its disk is outdated.
	if l.raft == nil || !l.floor.allows(message) || !raft.IsResponseMsg(message.GetType()) && l.isSoleVoter() {
		return
	}
	before := l.raft.BasicStatus()
	if err := l.raft.Step(message); err != nil {
		l.node.logger.Debug("Raft refused a message", "type", message.GetType(), "error", err)
	}
	after := l.raft.BasicStatus()
	if after.GetCommit() > before.GetCommit() || message.GetType() == raftpb.MsgHeartbeatResp {
		l.lastResponder = message.GetFrom()
	}
	if after.GetTerm() != before.GetTerm() {
		l.ticksUntilCampaign = 0 // Another election is in progress.
	}
	// During a transfer, a later term is the successor's election, which a campaign could undo.
	mayCampaign := before.RaftState == raft.StateLeader && before.LeadTransferee == raft.None
	switch {
	case after.Lead == message.GetFrom():
		l.silentTicks, l.suspectsLoss = 0, false
	case mayCampaign && after.Lead == raft.None && message.GetType() == raftpb.MsgAppResp:
		// A follower is in a later term, as after it has lost entries.
		_ = l.raft.Campaign() // It returns no error for a voter.
	case message.GetType() == raftpb.MsgPreVote && after.Lead == raft.None && (l.ticksUntilCampaign > 0 || l.abstains()) && !l.isCatchingUp() &&
		after.RaftState == raft.StateFollower && (entryID{message.GetLogTerm(), message.GetIndex()}).isBefore(l.log.getLastID()):
		// The node whose turn came first cannot win. An ineligible winner hands over.
		l.ticksUntilCampaign = 0
		_ = l.raft.Campaign()
	}
}

// scheduleCampaign makes the node campaign shortly, unless it has a leader by then.
func (l *loop) scheduleCampaign() { l.ticksUntilCampaign = campaignStaggerTicks * int(l.node.id) }

// tickElection advances Raft's timers and those of this file.
func (l *loop) tickElection() error {
	l.silentTicks++
	status := l.raft.BasicStatus()
	if leader := l.node.peers[status.Lead]; leader != nil {
		isDisconnected := l.silentTicks >= disconnectedTicks && leader.report.Load().Role != RoleLeader
		if isDisconnected || l.silentTicks >= silenceTicks {
			l.scheduleCampaign()
			return l.raft.ForgetLeader()
		}
	}
	isCampaignDue := l.ticksUntilCampaign == 1
	l.ticksUntilCampaign = max(l.ticksUntilCampaign-1, 0)
	switch {
	case l.abstains():
	case isCampaignDue && status.Lead == raft.None && status.RaftState != raft.StateCandidate:
		return l.raft.Campaign()
	case status.RaftState == raft.StateFollower && (status.Lead != raft.None || l.ticksUntilCampaign > 0):
		// Raft's own timeouts are random, and could split the vote.
	case l.node.tickCount.Load()%computeTimeoutFactor(status, l.log.applied.GetTerm()) == 0:
		l.raft.Tick()
	}
	return nil
}

// computeTimeoutFactor returns by how much Raft's timeouts are lengthened. Terms without a commit
// show that a round trip takes longer than they do. A partition causes none, because its pre-votes fail.
func computeTimeoutFactor(status raft.BasicStatus, appliedTerm uint64) uint64 {
	if status.GetTerm() <= appliedTerm+ordinaryTermCount {
		return 1
	}
	return min(1+status.GetTerm()-appliedTerm-ordinaryTermCount, maxTimeoutFactor)
}
