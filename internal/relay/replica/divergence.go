package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"example.org/vostok/internal/relay/store"
)

// Nodes that serve without a proof that they have every confirmed write may replace entries
// that another disk has applied. That disk can return at any time, also as an image. Raft takes
// entries with the same term and index for equal, so those nodes first skip all terms that the
// disk may have used. The leader's messages then contradict what the disk has committed, and its
// node copies the leader's store.

// minSkippedTerms is more than the elections that an absent disk can have seen, if the clock is wrong.
const minSkippedTerms = 1000

// lossTermKey holds the last term whose leader has recorded a loss.
var lossTermKey = store.NewKey(store.TableReplica).AppendString("loss-term")

var errDivergedNode = errors.New("a node has returned with confirmed writes that the other two had replaced")

// skipTerms moves to a term that no absent disk has used. The time in seconds rises faster than
// terms do, so the result also exceeds that of an earlier call which this disk has missed.
func (l *loop) skipTerms() {
	term := l.log.hardState.GetTerm()
	for _, answer := range l.peerLogs {
		term = max(term, answer.Term)
	}
	term = max(term+minSkippedTerms, uint64(max(l.node.options.Store.Clock.Now().Unix(), 0)))
	if l.raft == nil {
		l.log.raiseTerm(term)
		return
	}
	// Raft takes a term only from a message. A follower ignores the rest of this one.
	_ = l.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &l.node.ListPeers()[0], To: &l.node.id, Term: &term})
	l.scheduleCampaign()
}

func (l *diskLog) getCommittedID() entryID {
	index := l.hardState.GetCommit()
	if term, err := l.Term(index); err == nil {
		return entryID{term, index}
	}
	return l.getAppliedID()
}

// contradicts reports whether no log can have both entries, since terms never fall within a log.
func (id entryID) contradicts(other entryID) bool {
	return id.Index <= other.Index && id.Term > other.Term || id.Index >= other.Index && id.Term < other.Term
}

// isDivergedFrom reports whether message is from a leader whose log lacks an entry that this node has committed.
func (l *loop) isDivergedFrom(message *raftpb.Message) bool {
	if l.raft == nil || message.GetTerm() < l.log.hardState.GetTerm() {
		return false
	}
	committed := l.log.getCommittedID()
	switch message.GetType() {
	case raftpb.MsgApp:
		return committed.contradicts(entryID{message.GetLogTerm(), message.GetIndex()}) ||
			slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
				return committed.contradicts(entryID{entry.GetTerm(), entry.GetIndex()})
			})
	case raftpb.MsgSnap:
		position := message.GetSnapshot().GetMetadata()
		return committed.contradicts(entryID{position.GetTerm(), position.GetIndex()})
	default:
		return false
	}
}

// receive passes a peer's message to Raft, unless it shows that this node's store has diverged.
func (l *loop) receive(message *raftpb.Message) error {
	if !l.isDivergedFrom(message) {
		l.step(message)
		return nil
	}
	committed := l.log.getCommittedID()
	l.divergedTerm = committed.Term
	l.node.logger.Error("this disk has confirmed writes that the other nodes have replaced; copying their store", "term", l.divergedTerm)
	if err := l.restartEmpty(l.node.setStoreAside); err != nil || l.skippedPeer == 0 || l.skippedAt != committed {
		return err
	}
	// The operator has just ended the wait for that peer, which also holds for the empty disk.
	return l.recordPeerLog(l.skippedPeer, peerLog{IsIncomplete: true})
}

// hasUnrecordedDivergence reports whether a peer has given up entries that no recorded loss covers.
func (l *loop) hasUnrecordedDivergence() bool {
	divergedTerm := max(l.peerLogs[l.node.ListPeers()[0]].DivergedTerm, l.peerLogs[l.node.ListPeers()[1]].DivergedTerm)
	if divergedTerm == 0 {
		return false
	}
	value, _, _ := l.log.disk.GetRow(lossTermKey) // After a read error, the loss is recorded again.
	lossTerm, _ := binary.Uvarint(value)
	return lossTerm <= divergedTerm
}

func storeLossTerm(ctx context.Context, database *store.Store, term uint64) error {
	return database.Update(ctx, func(tx *store.Tx) error {
		tx.Set(lossTermKey, binary.AppendUvarint(nil, term))
		return nil
	})
}
