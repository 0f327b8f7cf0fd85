package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// A slow commit does not tell a slow leader from slow links between all nodes, or from
// overload, where an election would only do harm. So a leader whose commits are slow
// has its followers time one between themselves.
const (
	// A window is slow if a commit took stuckCommitTime on average. Below
	// slowBytesPerSecond, slowCommitTime is enough, or busyCommitTime if commits
	// filled a quarter of the window.
	stuckCommitTime, slowBytesPerSecond = 3 * time.Second, 128 << 10
	slowWindow, slowWindowCount         = 1500 * time.Millisecond, 2
	slowCommitTime, busyCommitTime      = 400 * time.Millisecond, 40 * time.Millisecond
	// slowFactor is how much faster the median of probeCount probes must be.
	slowFactor, probeCount = 3, 3
	maxProbeBytes          = 1 << 20
	// wakeUpsPerCommit bounds the goroutine switches on a leader's path of a commit.
	wakeUpsPerCommit = 10
	// The interval between comparisons doubles up to maxProbeInterval while commits
	// get no slower.
	maxProbeInterval = time.Minute
	// recheckInterval separates the probes of a node that was slow. They are larger than
	// the burst that an idle, rate-limited link lets through.
	recheckInterval, recheckBytes = 5 * time.Second, 48 << 10
	// slowPenalty is the least time for which that node does not lead. It bounds the
	// elections if the comparison was wrong.
	slowPenalty = 5 * time.Minute

	callMeasureCommit = "measure-commit"
	callStoreProbe    = "store-probe"
)

// leaderSpeed measures a leader's commits and CPU time.
type leaderSpeed struct {
	window speedWindow
	// slowCount is the number of consecutive slow windows.
	slowCount   int
	isComparing bool
	// The last comparison, at comparedAt, was for commits that took comparedTime.
	comparedAt    time.Time
	comparedTime  time.Duration
	probeInterval time.Duration
	shortage      cpuShortage
}

type speedWindow struct {
	start                  time.Time
	totalTime              time.Duration
	commitCount, byteCount int
}

func (w *speedWindow) add(write pendingWrite) {
	w.totalTime, w.commitCount, w.byteCount = w.totalTime+time.Since(write.startedAt), w.commitCount+1, w.byteCount+write.byteCount
}

// isSlow is false for a leader that is only overloaded, whose commits are late but large.
func (w *speedWindow) isSlow(commitTime time.Duration) bool {
	switch {
	case commitTime >= stuckCommitTime:
		return true
	case commitTime < busyCommitTime || float64(w.byteCount) >= slowBytesPerSecond*w.totalTime.Seconds():
		return false
	}
	return commitTime >= slowCommitTime || w.totalTime >= slowWindow/4
}

// checkSpeed runs at each tick of a leader. A symptom of slowness makes it compare the
// leader with its followers, and a leader that is clearly slower becomes IneligibleSlow.
func (l *loop) checkSpeed() {
	l.checkCommitTime()
	l.checkCPUShortage()
}

// markSlow makes the leader hand over, preferably to successor unless that is 0. details are for the log.
func (l *loop) markSlow(successor uint64, details ...any) {
	l.node.logger.Warn("giving up the leadership", append([]any{"reason", IneligibleSlow}, details...)...)
	l.slowUntil, l.ineligibility, l.leadership.preferredSuccessor = time.Now().Add(slowPenalty), IneligibleSlow, successor
}

func (l *loop) checkCommitTime() {
	current, speed := l.leadership, &l.leadership.speed
	window := speed.window
	if time.Since(window.start) < slowWindow {
		return
	}
	speed.window = speedWindow{start: time.Now()}
	for _, write := range current.pendingWrites {
		if time.Since(write.startedAt) >= slowCommitTime {
			window.add(write)
		}
	}
	commitTime := window.totalTime / time.Duration(max(window.commitCount, 1))
	if speed.slowCount++; !window.isSlow(commitTime) {
		speed.slowCount, speed.probeInterval = 0, 0
	}
	if speed.slowCount < slowWindowCount || speed.isComparing || time.Since(speed.comparedAt) < speed.probeInterval && commitTime < 2*speed.comparedTime {
		return
	}
	speed.isComparing = true
	l.node.goroutines.Go(func() {
		probeTime, err := l.node.probeFollowers(current.ctx, window.byteCount/window.commitCount)
		// A lack of CPU time is for checkCPUShortage to judge.
		ownTime := commitTime - wakeUpsPerCommit*measureWakeUpDelay()
		_ = l.node.enqueue(l.node.ctx, func(l *loop) error { // It fails only if the node has stopped.
			if speed.isComparing = false; err != nil || l.leadership != current || speed.slowCount == 0 {
				return nil //nolint:nilerr // Without two working followers there is nobody to take over.
			}
			if speed.comparedAt, speed.comparedTime = time.Now(), commitTime; ownTime < max(slowFactor*probeTime, busyCommitTime) {
				speed.probeInterval = min(max(2*speed.probeInterval, slowWindow/2), maxProbeInterval)
				l.node.logger.Debug("commits are slow, but the followers are not much faster", "commit_time", commitTime, "own_time", ownTime, "commit_time_of_followers", probeTime)
				return nil
			}
			l.markSlow(0, "commit_time", commitTime, "commit_time_of_followers", probeTime)
			l.node.isSlow.Store(true)
			l.node.goroutines.Go(l.node.waitUntilFast)
			// A transfer would wait for the entries that are on their way.
			for _, remote := range l.node.peers {
				remote.outbound.replace(nil)
			}
			return l.resign(current)
		})
	})
}

// IsSlow reports whether the node gave up the leadership for its speed, and is still
// much slower than the others. Users are then better off at another node.
func (n *Node) IsSlow() bool { return n.isSlow.Load() }

// waitUntilFast clears isSlow once this node is about as fast as its peers, or they cannot
// be timed, as when one is missing.
func (n *Node) waitUntilFast() {
	defer n.isSlow.Store(false)
	for {
		sleep(n.ctx, recheckInterval)
		peerTime, err := n.probeFollowers(n.ctx, recheckBytes)
		if err != nil {
			return
		}
		limit := max(slowFactor*peerTime, busyCommitTime)
		ctx, cancel := context.WithTimeout(n.ctx, probeCount*limit)
		ownTime, err := n.measureCommit(ctx, probeRequest{cmp.Or(n.state.Load().Leader, n.ListPeers()[0]), recheckBytes})
		if cancel(); err == nil && ownTime < limit || n.state.Load().Leader == n.id {
			return
		}
	}
}

// measureWakeUpDelay returns how long a runnable goroutine waits for a processor.
func measureWakeUpDelay() time.Duration {
	const interval = 2 * time.Millisecond
	samples := make([]time.Duration, 11)
	for index := range samples {
		start := time.Now()
		time.Sleep(interval)
		runtime.Gosched() // A timer overtakes the run queue, and a network event does not.
		samples[index] = time.Since(start) - interval
	}
	return computeMedian(samples)
}

func computeMedian(samples []time.Duration) time.Duration {
	slices.Sort(samples)
	return samples[len(samples)/2]
}

// probeFollowers returns the time that a commit of byteCount bytes would take with a
// fit follower as the leader.
func (n *Node) probeFollowers(ctx context.Context, byteCount int) (probeTime time.Duration, err error) {
	err = errors.New("no follower is fit to lead")
	for _, id := range n.ListPeers() {
		if err != nil && n.peers[id].report.Load().isEligibleFollower() {
			err = n.Call(ctx, id, callMeasureCommit, probeRequest{getThirdNode(n.id, id), min(byteCount, maxProbeBytes)}, &probeTime)
		}
	}
	return time.Duration(float64(probeTime) * max(float64(byteCount)/maxProbeBytes, 1)), err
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
	if report := n.peers[request.Peer].report.Load(); !report.hasVote() {
		return 0, fmt.Errorf("node %d has the role %q", request.Peer, report.Role)
	}
	var samples []time.Duration
	for range probeCount {
		start := time.Now()
		var group errgroup.Group
		group.Go(func() error { return n.Call(ctx, request.Peer, callStoreProbe, make([]byte, request.ByteCount), nil) })
		if _, err := n.storeProbe(ctx, make([]byte, request.ByteCount)); errors.Join(err, group.Wait()) != nil {
			return 0, errors.Join(err, group.Wait())
		}
		samples = append(samples, time.Since(start))
	}
	return computeMedian(samples), nil
}

func (n *Node) storeProbe(_ context.Context, data []byte) (struct{}, error) {
	files, path := n.options.Store.FS, n.buildWorkPath(transitDirectoryName, "probe")
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return struct{}{}, err
	}
	_, err = file.Write(data)
	return struct{}{}, errors.Join(err, file.SyncData(), file.Close(), files.Remove(path))
}
