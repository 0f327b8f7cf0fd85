package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

const (
	maxMessageBytes  = 1 << 20
	maxInFlightBytes = 16 << 20
	// maxInFlightMessages leaves room for heartbeats in a peer's send queue.
	maxInFlightMessages = sendQueueCapacity / 2
	// promotionLagEntries is how far behind a learner may be when it gets a vote.
	promotionLagEntries = 64
	// catchUpLogFactor multiplies the log's size limit while a peer catches up.
	catchUpLogFactor = 8
)

var (
	roundCount     = counter.New("raft_rounds", "Entries and read confirmations that this node started as the leader.")
	readRoundCount = counter.New("raft_read_rounds", "Raft rounds that only confirmed the leadership for reads.")
	messageCount   = counter.New("raft_messages", "Raft messages sent to other nodes, heartbeats included.")
)

// loop is the state of the one goroutine that drives Raft, and that writes the
// log and the store.
type loop struct {
	node *Node
	log  *diskLog
	// raft is nil until the recovery has ended.
	raft     *raft.RawNode
	peerLogs map[uint64]peerLog
	// skippedPeer is the node of the last skipPeer, and skippedAt was then the last committed entry.
	skippedPeer uint64
	skippedAt   entryID
	floor       voteFloor
	// suspectsLoss is set from updateLossSuspicion until the relay has a leader.
	suspectsLoss bool
	// reportedCommit is the latest peerLog.Committed of any answer.
	reportedCommit entryID
	// divergedTerm is this node's peerLog.DivergedTerm.
	divergedTerm uint64
	// recoveryTicks counts the ticks from the first peer's answer until Raft has started.
	recoveryTicks int
	// silentTicks counts the ticks since the last message from the leader.
	silentTicks int
	// ticksUntilCampaign is 0 unless an early campaign is scheduled.
	ticksUntilCampaign int
	// lastResponder is the peer that last committed an entry or answered a heartbeat.
	lastResponder uint64
	// leadership is nil unless Raft is in the leader state.
	leadership *leadership
	tickTimer  tickTimer
	fitness
	// damage is that of the disk at the last tick.
	damage store.Damage
}

func openLoop(n *Node) (l *loop, err error) {
	l = &loop{node: n, peerLogs: map[uint64]peerLog{}}
	l.log, err = n.openDisk()
	if errors.Is(err, syscall.EIO) {
		l.log, err = n.openDisk() // The error may be transient.
	}
	// An unreadable store may be the only copy, unless both peers show otherwise.
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, syscall.EIO) && n.probePeers() {
		n.logger.Error("the store is damaged; copying it from the other nodes", "error", err)
		if err = n.setStoreAside(); err == nil {
			l.log, err = n.openDisk()
		}
	}
	if err != nil {
		return nil, err
	}
	if l.isSoleVoter() {
		if err := l.log.recordLoss(); err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	if n.options.IsFounder {
		if err := l.startRaft(); err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	l.publishState()
	return l, nil
}

func (l *loop) close() (err error) {
	if l.leadership != nil {
		err = l.leadership.end()
	}
	return cmp.Or(l.node.closeDisk(), err)
}

// run returns nil when the node is closed, and otherwise the failure.
func (l *loop) run() (err error) {
	l.tickTimer = tickTimer{time.NewTimer(l.node.options.TickInterval), time.Now(), 1}
	defer l.tickTimer.Stop()
	stallDelay := (stallTicks - resumeTicks) * l.node.options.TickInterval
	stallTimer := time.AfterFunc(stallDelay, l.node.withdraw)
	defer stallTimer.Stop()
	for err == nil {
		var proposals <-chan proposal
		var reads <-chan chan<- struct{}
		var readsDue, hedgeDue <-chan time.Time
		if current := l.leadership; current != nil {
			hedgeDue = current.scheduleHedge(l.node.options.TickInterval)
			if !l.delaysProposals() {
				proposals = current.proposals
			}
			switch {
			case len(current.pendingReads) > 0:
			case len(current.waitingReads) > 0:
				readsDue = current.readTimer.C
			default:
				reads = current.reads
			}
		}
		select {
		case <-l.node.ctx.Done():
			if err = context.Cause(l.node.ctx); errors.Is(err, net.ErrClosed) {
				return nil
			}
		case <-l.log.disk.Failed():
			return l.log.disk.Close()
		case <-l.tickTimer.C:
			stallTimer.Reset(stallDelay)
			err = l.runStride()
		case <-hedgeDue:
			l.stopBatching()
		case next := <-proposals:
			l.propose(next)
		case first := <-reads:
			l.scheduleRead(first)
		case <-readsDue:
			l.leadership.isBusy = false
			l.startReadRound()
		case function := <-l.node.inbox:
			err = function(l)
			// One fsync covers all messages that have arrived.
			for count := len(l.node.inbox); count > 0 && err == nil; count-- {
				err = (<-l.node.inbox)(l)
			}
		}
		if err == nil {
			err = l.processReady()
			l.shortenStride()
		}
	}
	return err
}

// describeLog answers the greeting of node id.
func (l *loop) describeLog(id uint64) (answer peerLog, err error) {
	// Messages that Raft has taken from the node's earlier process count.
	if err := l.processReady(); err != nil {
		return answer, err
	}
	l.scheduleCampaign() // That node may complete a majority.
	answer = peerLog{
		Term: l.log.hardState.GetTerm(), Last: l.log.getLastID(), HasVote: l.hasVote(),
		MayHaveVoted: l.node.GetMembership().MayHaveVoted, IsIncomplete: l.isIncomplete(), SuspectsLoss: l.suspectsLoss,
		Committed: selectLater(l.reportedCommit, l.log.getCommittedID()), DivergedTerm: l.divergedTerm,
	}
	if l.leadership != nil {
		answer.Acknowledged.Index = l.raft.Status().Progress[id].Match
		answer.Acknowledged.Term, _ = l.log.Term(answer.Acknowledged.Index) // 0 if compacted
	}
	return answer, nil
}

// recordPeerLog ends the recovery once both peers have answered.
func (l *loop) recordPeerLog(id uint64, answer peerLog) error {
	l.scheduleCampaign() // That node may complete a majority.
	if answer.HasVote && l.isSoleVoter() {
		return l.replaceOutdatedStore(id)
	}
	l.peerLogs[id], l.reportedCommit = answer, selectLater(l.reportedCommit, answer.Committed)
	l.updateLossSuspicion(id, answer)
	if l.leadership != nil && !l.leadership.hasRecordedLoss && l.hasUnrecordedDivergence() {
		l.leadership.cancel() // The next leader records the loss before it starts the services.
	}
	if len(l.peerLogs) < NodeCount-1 {
		return nil
	}
	floor, term := computeRecovery(l.log, l.peerLogs)
	if l.raft != nil {
		// A peer has reconnected. If it has lost its disk meanwhile, the floor
		// may name an entry that no longer exists. A restart of this node
		// would compute the lower one too.
		if floor.last.isBefore(l.floor.last) {
			if l.isCatchingUp() {
				l.skipTerms()
			}
			l.floor.last = floor.last
		}
		return nil
	}
	if term > floor.term {
		l.node.logger.Warn("the disk lacks entries that this node had acknowledged; it will copy them from the leader")
	}
	for _, remote := range l.node.peers {
		remote.inbound.replace(nil) // It may hold messages from before the answers.
	}
	l.floor = floor
	l.log.raiseTerm(term)
	if err := l.log.save(nil, nil, true); err != nil {
		return err
	}
	return l.startRaft()
}

func (l *loop) startRaft() (err error) {
	l.raft, err = raft.NewRawNode(&raft.Config{
		ID: l.node.id, Storage: l.log, Applied: l.log.applied.GetIndex(), Logger: newRaftLogger(l.node.logger),
		HeartbeatTick: 1, ElectionTick: electionTicks, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInFlightMessages, MaxInflightBytes: maxInFlightBytes,
	})
	if err == nil && !l.isCatchingUp() && slices.Equal(l.log.applied.GetConfState().GetVoters(), []uint64{l.node.id}) {
		err = l.raft.Campaign() // The only voter need not wait for a timeout.
	}
	return err
}

func (l *loop) isCatchingUp() bool { return l.log.getLastID().isBefore(l.floor.last) }

func (l *loop) hasVote() bool {
	return slices.Contains(l.log.applied.GetConfState().GetVoters(), l.node.id)
}

func (l *loop) isGrowing() bool { return len(l.log.applied.GetConfState().GetLearners()) > 0 }

func (l *loop) tick() error {
	l.updateFitness()
	if l.raft == nil {
		return l.tickSoleVoter()
	}
	if err := l.tickElection(); err != nil {
		return err
	}
	if l.leadership != nil && l.isGrowing() && !l.node.isCommandRunning.Load() {
		l.promoteLearners()
	}
	if l.leadership != nil {
		l.tickLeadership()
	}
	if l.log.damage != nil && !l.isCatchingUp() {
		if err := l.log.clearDamage(); err != nil {
			return err
		}
	}
	if err := l.compactLog(); err != nil {
		return err
	}
	return l.replaceDamagedRows()
}

// promoteLearners gives both learners a vote once both have caught up.
func (l *loop) promoteLearners() {
	status := l.raft.Status()
	if status.Applied < l.log.getLastID().Index {
		return // The promotion may be among the pending entries.
	}
	change := &raftpb.ConfChangeV2{}
	for id := range l.node.peers {
		if progress := status.Progress[id]; progress.State != tracker.StateReplicate || progress.Match+promotionLagEntries < status.Applied {
			return
		}
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
	}
	_ = l.raft.ProposeConfChange(change) // The next tick repeats a dropped proposal.
}

// compactLog trims a log that is over its limit to three quarters of it, and gives
// up the segments that the store asks for.
//
// Up to a higher limit it keeps the entries that a connected peer lacks, unless that is
// stalled. Under load, that peer would otherwise need another snapshot after each snapshot.
// Followers keep them too, since one of them may become the leader.
func (l *loop) compactLog() error {
	limit, lastIndex, firstSegment := l.node.options.MaxLogBytes, l.log.applied.GetIndex(), l.log.disk.GetReleaseRequest()
	if l.log.sizeBytes > catchUpLogFactor*limit {
		limit *= catchUpLogFactor
	} else {
		for _, remote := range l.node.peers {
			report := remote.report.Load()
			if l.log.start.Segment < firstSegment && report.AppliedIndex < l.log.base.Index {
				continue // A purge waits for no snapshot, which may never succeed.
			}
			if report.Role != RoleUnreachable && report.Role != RoleStalled || remote.isSendingSnapshot.Load() {
				lastIndex = min(lastIndex, l.limitToAcknowledged(remote, report.AppliedIndex))
			} else if left := remote.departure.Load(); report.Role == RoleUnreachable && l.awaitsReturn(left) {
				lastIndex = min(lastIndex, l.limitToAcknowledged(remote, left.appliedIndex))
			}
		}
	}
	if l.log.sizeBytes > limit {
		limit = limit * 3 / 4
	} else if l.log.start.Segment >= firstSegment {
		return nil
	}
	return l.log.compact(lastIndex, limit, firstSegment)
}

// limitToAcknowledged returns appliedIndex, or the earlier entry after which this leader would send to remote.
// A peer that was paused applies the entries in its socket, and their acknowledgements are lost.
func (l *loop) limitToAcknowledged(remote *peer, appliedIndex uint64) uint64 {
	if l.leadership != nil {
		l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == remote.id && progress.Match >= l.log.base.Index {
				appliedIndex = min(appliedIndex, progress.Match)
			}
		})
	}
	return appliedIndex
}

// awaitsReturn reports whether the log is kept for an unreachable peer. After a restart or a short
// partition, its missing entries cost all nodes far less than a copy of the store.
func (l *loop) awaitsReturn(left *departure) bool {
	return left.appliedIndex >= l.log.base.Index && time.Since(left.at) < l.node.options.MaxAbsence &&
		l.log.start.Segment >= l.log.disk.GetReleaseRequest() && !l.log.disk.IsSpaceLow()
}

// propose keeps no reference to next.changes, because Raft copies them.
func (l *loop) propose(next proposal) {
	if err := l.raft.Propose(next.changes); err != nil {
		// Raft drops proposals only while it hands the leadership over.
		l.leadership.cancel()
		return
	}
	current := l.leadership
	current.pendingWrites = append(current.pendingWrites, pendingWrite{next.applied, time.Now(), len(next.changes), current.takeReads()})
	roundCount.Add(1)
}

// scheduleRead lets a read wait for the next entry, if one is likely to come soon.
func (l *loop) scheduleRead(confirmed chan<- struct{}) {
	current := l.leadership
	current.waitingReads = append(current.waitingReads, confirmed)
	if current.isBusy = current.isBusy || len(current.pendingWrites) > 0; current.isBusy {
		current.readTimer.Reset(maxReadDelay)
	} else {
		l.startReadRound()
	}
}

// startReadRound confirms the leadership once for all waiting reads.
func (l *loop) startReadRound() {
	current := l.leadership
	current.pendingReads = current.takeReads()
	current.readRound++
	roundCount.Add(1)
	readRoundCount.Add(1)
	l.raft.ReadIndex(current.encodeReadRound())
}

// processReady does all the writing, sending and applying that Raft asks for.
func (l *loop) processReady() error {
	for l.raft != nil && l.raft.HasReady() {
		ready := l.raft.Ready()
		if err := l.updateLeadership(); err != nil {
			return err
		}
		// An established leader writes its log while its followers write theirs
		// (Ongaro's dissertation, section 10.2.1). A sole voter may not: a
		// learner could get ahead of the only node that can be elected.
		sendsEarly := l.leadership != nil && l.leadership.isServing && !l.isGrowing()
		if sendsEarly {
			l.sendMessages(&ready)
			l.finishReads(ready.ReadStates)
			if len(ready.Entries) > 0 && runtime.GOMAXPROCS(0) == 1 {
				runtime.Gosched() // The senders would otherwise run after the fsync.
			}
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			if err := l.installSnapshot(); err != nil {
				return err
			}
		}
		if err := l.log.save(ready.HardState, ready.Entries, ready.MustSync); err != nil {
			return err
		}
		if len(ready.Entries) > 0 {
			crashpoint.Reach("replica.after-log-sync")
		}
		if !sendsEarly {
			l.sendMessages(&ready)
			l.finishReads(ready.ReadStates)
		}
		for _, entry := range ready.CommittedEntries {
			if err := l.applyEntry(entry); err != nil {
				return fmt.Errorf("apply Raft log entry %d: %w", entry.GetIndex(), err)
			}
		}
		l.raft.Advance(ready)
	}
	l.publishState()
	return nil
}

// updateLeadership follows Raft into and out of the leader state.
func (l *loop) updateLeadership() error {
	status := l.raft.BasicStatus()
	isLeader := status.RaftState == raft.StateLeader
	if previous := l.leadership; previous != nil && (!isLeader || previous.term != status.GetTerm()) {
		previous.cancel()
		l.leadership, l.silentTicks = nil, 0
		l.publishState()
		// A goroutine of the old services must not write during a later term.
		if err := previous.end(); err != nil {
			return err
		}
	}
	if isLeader && l.leadership == nil {
		l.leadership = newLeadership(l.node.ctx, status.GetTerm())
		l.leadership.speed.shortage.startWindow(time.Now(), l.node.options.CPUMeter.ReadUsage())
		return l.recordSuspectedLoss()
	}
	return nil
}

func (l *loop) sendMessages(ready *raft.Ready) {
	var lastHeartbeats [NodeCount + 1]*raftpb.Message
	for _, message := range ready.Messages {
		if message.GetType() == raftpb.MsgHeartbeat {
			lastHeartbeats[message.GetTo()] = message
		}
	}
	for _, message := range ready.Messages {
		switch remote := l.node.peers[message.GetTo()]; {
		case message.GetType() == raftpb.MsgSnap:
			l.node.startSnapshotTransfer(remote, message)
		case message.GetType() == raftpb.MsgHeartbeat && message != lastHeartbeats[remote.id]: // The answer to the last one confirms all earlier reads.
		case len(ready.CommittedEntries) == 0 || !remote.isCommitNotice(message):
			l.sendMessage(remote, message)
		}
	}
}

func (l *loop) finishReads(states []raft.ReadState) {
	for _, state := range states {
		if current := l.leadership; current != nil && slices.Equal(state.RequestCtx, current.encodeReadRound()) {
			closeAll(current.pendingReads)
			current.pendingReads = nil
			l.finishRound()
		}
	}
}

func (l *loop) applyEntry(entry *raftpb.Entry) error {
	state := l.log.applied.GetConfState()
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return err
		}
		state = l.raft.ApplyConfChange(&change)
	}
	current := l.leadership
	isOwn := current != nil && current.term == entry.GetTerm()
	isWrite := isOwn && entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
	if isWrite {
		current.speed.window.add(current.pendingWrites[0])
	}
	if err := l.log.apply(entry, state); err != nil {
		return err
	}
	switch {
	case isOwn && !current.isServing:
		current.isServing = true
		l.startServices()
	case isWrite:
		crashpoint.Reach("replica.after-commit")
		close(current.pendingWrites[0].applied)
		closeAll(current.pendingWrites[0].reads)
		current.pendingWrites = current.pendingWrites[1:]
		l.finishRound()
	}
	return nil
}

func (l *loop) publishState() {
	l.node.isSoleVoter.Store(l.leadership != nil && l.isGrowing())
	report := Report{Role: RoleFollower, Term: l.log.hardState.GetTerm(), AppliedIndex: l.log.applied.GetIndex(), LogBytes: l.log.sizeBytes}
	report.AppliedTerm = l.log.applied.GetTerm()
	for id := uint64(1); id <= NodeCount; id++ {
		if remote := l.node.peers[id]; remote != nil && remote.report.Load().Role == RoleUnreachable {
			report.UnreachablePeer = id
		}
	}
	report.Unfit, report.Damage = l.ineligibility, l.damage.String()
	if l.log.damage != nil {
		report.LogGap = l.log.damage.Error()
	}
	if l.raft != nil {
		report.Leader = l.raft.BasicStatus().Lead
	}
	switch {
	case l.raft == nil:
		report.Role = RoleRecovering
	case l.leadership != nil:
		report.Role = RoleLeader
	case l.isCatchingUp():
		report.Role = RoleCatchingUp
	case !l.hasVote() || len(l.log.applied.GetConfState().GetVotersOutgoing()) > 0:
		// The promotion takes two entries. Until the second, every majority needs the first node.
		report.Role = RoleLearner
	}
	l.node.publishState(report)
}
