package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sync/errgroup"
)

// Unfitness is a reason for which a node leaves the leadership to the others. Such
// a node hands over, and does not campaign, as long as a peer has no such reason.
type Unfitness string

// The reasons, from the most serious.
const (
	UnfitDamaged Unfitness = "its store is damaged"
	UnfitFull    Unfitness = "its disk is nearly full"
	UnfitSlow    Unfitness = "it was much slower than the other nodes"
	// UnfitUpgrading keeps the store in the format that a peer can read.
	UnfitUpgrading Unfitness = "another node runs the previous release"
)

const (
	// abstentionTicks is the time without a leader after which an unfit node
	// campaigns, since it may be the only one that can win.
	abstentionTicks = 4 * electionTicks
	// legacyPeerTicks is longer than a peer takes to reconnect.
	legacyPeerTicks = 5

	// A leader compares itself with its followers after slowWindowCount windows in
	// which a commit took slowCommitTime on average.
	slowWindow, slowWindowCount, slowCommitTime = 1500 * time.Millisecond, 2, 400 * time.Millisecond
	// slowFactor is how much faster they must be.
	slowFactor = 3
	// slowPenalty is how long the leader then counts as slow. It bounds the
	// elections if the load, and not the node, was the cause.
	slowPenalty   = 5 * time.Minute
	maxProbeBytes = 1 << 20

	callMeasureCommit = "measure-commit"
	callStoreProbe    = "store-probe"
)

// fitness is the Raft loop's view of whether its node should lead.
type fitness struct {
	unfit     Unfitness
	tickCount int
	isFull    bool
	slowUntil time.Time
	// legacyTicksLeft is positive while a peer runs the previous release.
	legacyTicksLeft int
}

// updateFitness runs at each tick.
func (l *loop) updateFitness() {
	if l.tickCount%electionTicks == 0 {
		l.isFull = l.log.disk.CheckSpace() != nil
	}
	l.tickCount, l.legacyTicksLeft, l.damage = l.tickCount+1, max(l.legacyTicksLeft-1, 0), l.log.disk.GetDamage()
	for _, remote := range l.node.peers {
		if remote.isLegacy.Load() {
			l.legacyTicksLeft = legacyPeerTicks
		}
	}
	switch {
	case l.damage.Rows != "":
		l.unfit = UnfitDamaged
	case l.isFull:
		l.unfit = UnfitFull
	case time.Now().Before(l.slowUntil):
		l.unfit = UnfitSlow
	case l.awaitsUpgrade():
		l.unfit = UnfitUpgrading
	default:
		l.unfit = ""
	}
}

// awaitsUpgrade reports whether serving would make the store unreadable for a peer.
func (l *loop) awaitsUpgrade() bool {
	return l.legacyTicksLeft > 0 && !l.isGrowing() && l.log.disk.HasPreviousFormat()
}

// abstains reports whether the node must not campaign.
func (l *loop) abstains() bool {
	if l.isCatchingUp() {
		return true
	}
	if l.unfit == "" || l.leadership != nil || l.silentTicks > abstentionTicks {
		return false
	}
	for _, remote := range l.node.peers {
		if report := remote.report.Load(); report.hasVote() && report.Unfit == "" {
			return true
		}
	}
	return false
}

// selectSuccessor returns the follower with the longest log, or raft.None.
func (l *loop) selectSuccessor(accept func(*Report, tracker.Progress) bool) (best uint64) {
	progress := l.raft.Status().Progress
	for _, id := range l.node.ListPeers() {
		report := l.node.peers[id].report.Load()
		if report.Role == RoleFollower && accept(report, progress[id]) && (best == raft.None || progress[id].Match > progress[best].Match) {
			best = id
		}
	}
	return best
}

// transferLeadership asks a peer to take over, a fit one if possible.
func (l *loop) transferLeadership() error {
	if l.leadership == nil || l.isGrowing() {
		return nil
	}
	successor := l.selectSuccessor(func(report *Report, _ tracker.Progress) bool { return report.Unfit == "" })
	if successor == raft.None {
		successor = l.selectSuccessor(func(*Report, tracker.Progress) bool { return true })
	}
	if successor != raft.None {
		l.raft.TransferLeader(successor)
	}
	return nil
}

// tickLeadership hands over if the node is unfit, and checks its speed.
func (l *loop) tickLeadership() {
	current := l.leadership
	if current.isServing && current.database == nil && !l.awaitsUpgrade() {
		l.startServices()
	}
	if l.isGrowing() {
		return
	}
	if l.unfit != "" && l.raft.BasicStatus().LeadTransferee == raft.None {
		successor := l.selectSuccessor(func(report *Report, progress tracker.Progress) bool {
			return report.Unfit == "" && progress.State == tracker.StateReplicate && progress.Match+promotionLagEntries >= l.log.getLastID().Index
		})
		if successor != raft.None {
			l.node.logger.Warn("handing the leadership over", "reason", l.unfit, "successor", successor)
			l.raft.TransferLeader(successor)
		}
	}
	if latency, byteCount, isSlow := current.speed.endWindow(current.pendingWrites); isSlow && !current.isComparing {
		current.isComparing = true
		l.node.goroutines.Go(func() { l.node.compareSpeed(current, latency, byteCount) })
	}
}

// commitSpeed measures a leader's commits.
type commitSpeed struct {
	windowStart            time.Time
	totalTime              time.Duration
	commitCount, byteCount int
	// slowCount is the number of consecutive slow windows.
	slowCount int
}

func (s *commitSpeed) add(write pendingWrite) {
	s.totalTime, s.commitCount, s.byteCount = s.totalTime+time.Since(write.startedAt), s.commitCount+1, s.byteCount+write.byteCount
}

// endWindow returns the averages of a window that has ended, with the commits that
// are still pending.
func (s *commitSpeed) endWindow(pending []pendingWrite) (latency time.Duration, byteCount int, isSlow bool) {
	if time.Since(s.windowStart) < slowWindow {
		return 0, 0, false
	}
	for _, write := range pending {
		if time.Since(write.startedAt) >= slowCommitTime {
			s.add(write)
		}
	}
	next := commitSpeed{windowStart: time.Now()}
	if latency, byteCount = s.totalTime/time.Duration(max(s.commitCount, 1)), s.byteCount/max(s.commitCount, 1); latency >= slowCommitTime {
		next.slowCount = s.slowCount + 1
	}
	*s = next
	return latency, byteCount, s.slowCount >= slowWindowCount
}

// compareSpeed ends the term if the followers, between themselves, commit byteCount
// bytes in much less than latency.
func (n *Node) compareSpeed(current *leadership, latency time.Duration, byteCount int) {
	var probeTime time.Duration
	err := errors.New("no follower is fit to lead")
	for _, id := range n.ListPeers() {
		if report := n.peers[id].report.Load(); err != nil && report.Role == RoleFollower && report.Unfit == "" {
			err = n.Call(current.ctx, id, callMeasureCommit, probeRequest{getThirdNode(n.id, id), min(byteCount, maxProbeBytes)}, &probeTime)
		}
	}
	if byteCount > maxProbeBytes {
		probeTime = time.Duration(float64(probeTime) * float64(byteCount) / maxProbeBytes)
	}
	if err != nil || slowFactor*probeTime > latency {
		sleep(current.ctx, slowWindowCount*slowWindow) // A probe takes bandwidth too.
	}
	_ = n.enqueue(n.ctx, func(l *loop) error { // It fails only if the node has stopped.
		if current.isComparing = false; err != nil || slowFactor*probeTime > latency || l.leadership != current || current.speed.slowCount == 0 {
			return nil
		}
		n.logger.Warn("giving up the leadership", "reason", UnfitSlow, "commit_time", latency, "commit_time_of_followers", probeTime)
		l.slowUntil, l.unfit = time.Now().Add(slowPenalty), UnfitSlow
		// A transfer would wait for the entries that are on their way.
		for _, remote := range n.peers {
			remote.outbound.replace(nil)
		}
		return l.resign(current)
	})
}

// probeRequest asks for the time that a commit of ByteCount bytes takes with Peer.
type probeRequest struct {
	Peer      uint64 `json:"peer"`
	ByteCount int    `json:"byte_count"`
}

func (n *Node) measureCommit(ctx context.Context, request probeRequest) (time.Duration, error) {
	if n.peers[request.Peer] == nil || request.ByteCount < 0 || request.ByteCount > maxProbeBytes {
		return 0, fmt.Errorf("invalid probe of %d bytes to node %d", request.ByteCount, request.Peer)
	}
	if report := n.peers[request.Peer].report.Load(); report.Role != RoleFollower {
		return 0, fmt.Errorf("node %d has the role %q", request.Peer, report.Role)
	}
	start, data := time.Now(), make([]byte, request.ByteCount)
	var group errgroup.Group
	group.Go(func() error { return n.Call(ctx, request.Peer, callStoreProbe, data, nil) })
	_, err := n.storeProbe(ctx, data)
	err = errors.Join(err, group.Wait())
	return time.Since(start), err
}

func (n *Node) storeProbe(_ context.Context, data []byte) (struct{}, error) {
	files, path := n.options.Store.FS, n.buildPath(transitDirectoryName, "probe")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return struct{}{}, err
	}
	_, err = file.Write(data)
	return struct{}{}, errors.Join(err, file.SyncData(), file.Close(), files.Remove(path))
}
