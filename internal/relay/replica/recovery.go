package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft assumes that a node remembers its votes and the entries that it has
// acknowledged. A disk that was restored from an old image breaks that, and
// the node cannot tell. So every start is treated as a possible loss: the node
// stays out of Raft until both peers have answered its greeting, and their
// answers bound what it may have forgotten.
//
// A peer that answers has stopped accepting messages from the earlier process,
// so the bounds stay valid.
//
// Raft also sees no message that a peer created before its answer. A heartbeat
// commits entries without comparing logs, on the strength of acknowledgements
// that a leader no longer reports once it has stepped down. So the node closes
// its inbound streams when the recovery ends, and a new stream starts with an
// empty send queue.

// peerLog is a peer's answer to a greeting.
type peerLog struct {
	Term uint64  `json:"term"`
	Last entryID `json:"last"`
	// Acknowledged is set by a leader: the last entry that it believes the
	// greeting node to have. Its Term is 0 if the leader has compacted it.
	Acknowledged entryID `json:"acknowledged"`
	// HasVote is false for a learner.
	HasVote bool `json:"has_vote,omitempty"`
	// MayHaveVoted is from the Membership, and the other two are explained in loss.go.
	MayHaveVoted bool `json:"may_have_voted,omitempty"`
	IsIncomplete bool `json:"is_incomplete,omitempty"`
	SuspectsLoss bool `json:"suspects_loss,omitempty"`
	// Committed is the latest entry that the peer knows to be committed, even if it lacks it.
	Committed entryID `json:"committed"`
	// DivergedTerm, unless 0, is the last committed term of a store that the peer has given up; see divergence.go.
	DivergedTerm uint64 `json:"diverged_term,omitempty"`
}

// voteFloor bounds what a node may have promised before it started.
type voteFloor struct {
	// term is the last term in which the node may have voted, since the
	// candidate wrote that term to its disk before it asked.
	term uint64
	// last is at least as up to date as every committed entry that the node has
	// acknowledged, since a majority includes one of the peers.
	last entryID
}

// computeRecovery returns the floor of a node with the given log, and the
// least term in which it may join Raft.
func computeRecovery(log *diskLog, peers map[uint64]peerLog) (floor voteFloor, term uint64) {
	hasLostEntries := false
	for _, peer := range peers {
		floor.term = max(floor.term, peer.Term)
		floor.last = selectLater(floor.last, peer.Last)
		if peer.Acknowledged.Index > log.hardState.GetCommit() && !log.contains(peer.Acknowledged) {
			hasLostEntries = true
		}
	}
	if hasLostEntries {
		// A leader never resends an acknowledged entry within its term. A
		// later term forces an election, which resets that state.
		return floor, floor.term + 1
	}
	return floor, floor.term
}

// allows reports whether Raft may see message. It hides the vote requests that
// the node might have refused, had it forgotten nothing.
func (f voteFloor) allows(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgVote && message.GetType() != raftpb.MsgPreVote {
		return true
	}
	return message.GetTerm() > f.term && !(entryID{message.GetLogTerm(), message.GetIndex()}).isBefore(f.last)
}

// replaceOutdatedStore empties a founder whose disk is from before its peers got their
// votes. It may have elected itself since, so neither its terms nor its entries are the
// cluster's, and Raft cannot reconcile them.
func (l *loop) replaceOutdatedStore(peerID uint64) error {
	if *l.node.clusterID.Load() == legacyClusterID {
		return fmt.Errorf("either this disk is from before the other nodes got their votes, or the store of node %d is from an earlier growth; empty the outdated store and start again", peerID)
	}
	l.node.logger.Error("this disk is from before the other nodes got their votes; copying their store, which lacks whatever this node has accepted alone")
	return l.restartEmpty(l.node.setStoreAside)
}

// isSoleVoter reports whether this node founded a cluster whose other nodes have
// no vote, even by an entry that is not applied yet.
func (l *loop) isSoleVoter() bool {
	if !slices.Equal(l.log.applied.GetConfState().GetVoters(), []uint64{l.node.id}) {
		return false
	}
	for index := l.log.applied.GetIndex() + 1; index <= l.log.getLastID().Index; index++ {
		if entries, err := l.log.Entries(index, index+1, 0); err != nil || entries[0].GetType() != raftpb.EntryNormal {
			return false
		}
	}
	return true
}

// tickSoleVoter ends the recovery of a sole voter that only one peer has answered. Both get
// their votes in one entry, after both have copied the store, so one that never has shows that
// the growth has not ended. The other may not exist yet, and gets an election timeout to answer.
func (l *loop) tickSoleVoter() error {
	if len(l.peerLogs) == 0 {
		return nil
	}
	if l.recoveryTicks++; l.recoveryTicks != electionTicks || !l.isSoleVoter() {
		return nil
	}
	for _, answer := range l.peerLogs {
		if answer.MayHaveVoted || answer.Term > l.log.hardState.GetTerm() {
			return nil
		}
	}
	return l.startRaft()
}
