package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A round needs only one follower, and costs each node that takes part a wake-up and an
// fsync. So the leader sends each round to the follower that last answered first, and sends
// the other one all entries of a stride as one append. See journal/raft-rounds.md.
const (
	// A round that lasts 1/hedgeDivisor of a tick goes to both followers after all.
	hedgeDivisor = 5
	// After selectionTicks, the followers compete for a round again.
	selectionTicks = 20
)

// appendBatch holds the messages for the follower that the leader does not wait for.
type appendBatch struct {
	// follower is nil while both followers get every message at once.
	follower *peer
	// merged has the entries of consecutive appends, and heartbeat is the latest.
	merged, heartbeat *raftpb.Message
	byteCount         int
	// hedgeTimer runs while a round waits for the other follower alone.
	hedgeTimer *time.Timer
	isHedging  bool
}

// add returns false if message must be sent at once.
func (b *appendBatch) add(message *raftpb.Message) bool {
	switch {
	case message.GetType() == raftpb.MsgHeartbeat:
		b.heartbeat = message
		return true
	case !b.follower.continuesAppends(message):
		return false
	case b.merged == nil:
		b.merged, message.Entries = message, slices.Clone(message.GetEntries())
	default:
		b.merged.Entries, b.merged.Commit = append(b.merged.Entries, message.GetEntries()...), message.Commit
	}
	b.follower.lastAppend = identifyAppend(message)
	for _, entry := range message.GetEntries() {
		b.byteCount += len(entry.GetData())
	}
	return true
}

// isFull keeps the follower close enough to take over.
func (b *appendBatch) isFull() bool {
	return b.byteCount >= maxMessageBytes || len(b.merged.GetEntries()) >= promotionLagEntries/2
}

// sendMessage sends message to remote, or adds it to the batch.
func (l *loop) sendMessage(remote *peer, message *raftpb.Message) {
	if current := l.leadership; current != nil && current.batch.follower == remote {
		isAdded := current.batch.add(message)
		if !isAdded || current.batch.isFull() {
			l.sendBatch()
		}
		if isAdded {
			return
		}
	}
	if !remote.isQueuedRepeat(message) {
		l.offerMessage(remote, message)
	}
}

func (l *loop) offerMessage(remote *peer, message *raftpb.Message) {
	if message != nil && !remote.offer(message) {
		l.raft.ReportUnreachable(remote.id)
	}
}

func (l *loop) sendBatch() {
	batch := &l.leadership.batch
	l.offerMessage(batch.follower, batch.merged)
	l.offerMessage(batch.follower, batch.heartbeat)
	batch.merged, batch.heartbeat, batch.byteCount = nil, nil, 0
}

// stopBatching makes both followers get every message until one finishes a round.
func (l *loop) stopBatching() {
	l.sendBatch()
	l.leadership.batch.follower = nil
}

// tickBatch follows the heartbeats of a leader's stride of tickCount ticks.
func (l *loop) tickBatch(tickCount int) {
	if l.sendBatch(); l.node.tickCount.Load()%selectionTicks < uint64(tickCount) {
		l.stopBatching()
	}
}

// finishRound starts to batch for the follower whose answer the round did not need.
func (l *loop) finishRound() {
	batch := &l.leadership.batch
	if batch.isHedging = false; batch.follower != nil || l.isGrowing() || l.raft.BasicStatus().LeadTransferee != 0 {
		return
	}
	for id, remote := range l.node.peers {
		if id != l.lastResponder && l.lastResponder != 0 {
			batch.follower = remote
		}
	}
}

// scheduleHedge returns a channel that receives a value when stopBatching is due, or nil.
func (l *leadership) scheduleHedge(tickInterval time.Duration) <-chan time.Time {
	batch := &l.batch
	if batch.follower == nil || len(l.pendingWrites)+len(l.pendingReads) == 0 {
		batch.isHedging = false
		batch.hedgeTimer.Stop()
		return nil
	}
	if !batch.isHedging {
		batch.isHedging = true
		batch.hedgeTimer.Reset(tickInterval / hedgeDivisor)
	}
	return batch.hedgeTimer.C
}
