package replica

import (
	"time"

	"go.etcd.io/raft/v3"
)

// A wake-up costs a node far more than the work of a tick. So while all three nodes agree on
// their leader, each runs its ticks in strides, and a stride has one heartbeat. Everything that
// ends that agreement wakes the Raft loop, so timeouts keep the precision of one tick. See
// journal/raft-rounds.md.
const steadyStrideTicks = 3

// tickTimer schedules the strides of the Raft loop.
type tickTimer struct {
	*time.Timer
	// The current stride began at startedAt, and has tickCount ticks.
	startedAt time.Time
	tickCount int
}

// isSteady reports whether nothing can become due during a stride of steadyStrideTicks.
func (l *loop) isSteady() bool {
	own := l.node.state.Load()
	if own.Leader == raft.None || l.ineligibility != "" || l.ticksUntilCampaign > 0 || l.leadership == nil && l.silentTicks > steadyStrideTicks+1 {
		return false
	}
	for _, remote := range l.node.peers {
		// A follower that cannot answer expects a heartbeat within disconnectedTicks.
		isSilent := l.leadership != nil && time.Since(remote.lastMessageAt) > (steadyStrideTicks+1)*l.node.options.TickInterval
		if report := remote.report.Load(); !report.hasVote() || report.Leader != own.Leader || isSilent {
			return false
		}
	}
	return true
}

// shortenStride ends the current stride with the next tick, unless the relay is steady.
func (l *loop) shortenStride() {
	if timer, interval := &l.tickTimer, l.node.options.TickInterval; timer.tickCount > 1 && !l.isSteady() {
		timer.tickCount = min(timer.tickCount, int(time.Since(timer.startedAt)/interval)+1)
		timer.Reset(time.Until(timer.startedAt.Add(time.Duration(timer.tickCount) * interval)))
	}
}

// runStride runs the ticks of the stride that has ended, and starts the next.
func (l *loop) runStride() error {
	timer, interval, now := &l.tickTimer, l.node.options.TickInterval, time.Now()
	tickCount := timer.tickCount
	if leader := l.node.peers[l.node.state.Load().Leader]; leader != nil {
		// The ticks before the leader's last message do not count toward its timeout.
		tickCount = min(tickCount, int(now.Sub(leader.lastMessageAt)/interval)+1)
	}
	for range tickCount {
		l.node.tickCount.Add(1)
		if err := l.tick(); err != nil {
			return err
		}
	}
	if err := l.processReady(); err != nil {
		return err
	}
	if l.leadership != nil {
		l.tickBatch(tickCount)
	}
	// As with a time.Ticker, a late stride does not delay the next, and missed ticks are dropped.
	if timer.startedAt = timer.startedAt.Add(time.Duration(timer.tickCount) * interval); now.Sub(timer.startedAt) >= interval {
		timer.startedAt = now
	}
	if timer.tickCount = 1; l.isSteady() {
		timer.tickCount = steadyStrideTicks
	}
	timer.Reset(time.Until(timer.startedAt.Add(time.Duration(timer.tickCount) * interval)))
	return nil
}

// setReport stores the report of remote, and wakes the Raft loop if its role or leader has changed.
func (n *Node) setReport(remote *peer, report *Report) (previous *Report) {
	if previous = remote.report.Swap(report); previous.Role != report.Role || previous.Leader != report.Leader {
		select {
		case n.inbox <- func(*loop) error { return nil }:
		default: // The loop is about to run anyway.
		}
	}
	return previous
}
