package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Ineligibility is a reason for which a node leaves the leadership to the others. Such
// a node hands over, and does not campaign, as long as a peer has no such reason.
type Ineligibility string

// The reasons, from the most serious.
const (
	IneligibleDamaged Ineligibility = "its store is damaged"
	IneligibleFull    Ineligibility = "its disk is nearly full"
	IneligibleSlow    Ineligibility = "it was much slower than the other nodes"
)

// abstentionTicks is the time without a leader after which an ineligible node
// campaigns, since it may be the only one that can win.
const abstentionTicks = 4 * electionTicks

// fitness is the Raft loop's view of whether its node should lead.
type fitness struct {
	ineligibility Ineligibility
	isFull        bool
	slowUntil     time.Time
}

// updateFitness runs at each tick.
func (l *loop) updateFitness() {
	if l.node.tickCount.Load()%electionTicks == 1 {
		l.isFull = l.log.disk.CheckSpace() != nil
	}
	l.damage = l.log.disk.GetDamage()
	var voterCount, fullCount int
	for _, remote := range l.node.peers {
		if report := remote.report.Load(); report.hasVote() {
			if voterCount++; report.Unfit == IneligibleFull {
				fullCount++
			}
		}
	}
	l.log.disk.SetPeersFull(fullCount > 0 && fullCount == voterCount)
	switch {
	case l.damage.Rows != "":
		l.ineligibility = IneligibleDamaged
	case l.isFull:
		l.ineligibility = IneligibleFull
	case l.node.IsSlow() || time.Now().Before(l.slowUntil):
		l.ineligibility = IneligibleSlow
	default:
		l.ineligibility = ""
	}
}

// abstains reports whether the node must not campaign.
func (l *loop) abstains() bool {
	if l.isCatchingUp() {
		return true
	}
	if l.ineligibility == "" || l.leadership != nil || l.silentTicks > abstentionTicks {
		return false
	}
	for _, remote := range l.node.peers {
		if report := remote.report.Load(); report.hasVote() && report.Unfit == "" {
			return true
		}
	}
	return false
}

func (r *Report) isEligibleFollower() bool { return r.Role == RoleFollower && r.Unfit == "" }

// selectSuccessor returns the follower with the longest log, or raft.None.
func (l *loop) selectSuccessor(accept func(uint64, *Report, tracker.Progress) bool) (best uint64) {
	progress := l.raft.Status().Progress
	for _, id := range l.node.ListPeers() {
		report := l.node.peers[id].report.Load()
		if report.Role == RoleFollower && accept(id, report, progress[id]) && (best == raft.None || progress[id].Match > progress[best].Match) {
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
	successor := l.selectSuccessor(func(_ uint64, report *Report, _ tracker.Progress) bool { return report.Unfit == "" })
	if successor == raft.None {
		successor = l.selectSuccessor(func(uint64, *Report, tracker.Progress) bool { return true })
	}
	if successor != raft.None {
		l.startTransfer(successor)
	}
	return nil
}

func (l *loop) startTransfer(successor uint64) {
	if l.leadership.firstTransferAt.IsZero() {
		l.leadership.firstTransferAt = time.Now()
	}
	l.stopBatching()
	l.raft.TransferLeader(successor)
}

// delaysProposals reports whether the successor still has time to catch up. Raft drops a proposal
// during a transfer, which ends the term, and the election that follows may choose the other follower.
func (l *loop) delaysProposals() bool {
	startedAt := l.leadership.firstTransferAt
	return !startedAt.IsZero() && time.Since(startedAt) < l.node.getElectionTimeout() && l.raft.BasicStatus().LeadTransferee != raft.None
}

// tickLeadership hands over if the node is ineligible, and checks its speed.
func (l *loop) tickLeadership() {
	if l.isGrowing() {
		return
	}
	if l.ineligibility != "" && l.raft.BasicStatus().LeadTransferee == raft.None {
		// The other follower may be slower still.
		preferred := l.node.peers[l.leadership.preferredSuccessor]
		acceptsAny := l.ineligibility != IneligibleSlow || preferred == nil || !preferred.report.Load().isEligibleFollower()
		successor := l.selectSuccessor(func(id uint64, report *Report, progress tracker.Progress) bool {
			return (acceptsAny || id == preferred.id) && report.Unfit == "" && progress.State == tracker.StateReplicate && progress.Match+promotionLagEntries >= l.log.getLastID().Index
		})
		if successor != raft.None {
			l.node.logger.Warn("handing the leadership over", "reason", l.ineligibility, "successor", successor)
			l.startTransfer(successor)
		}
	}
	l.checkSpeed()
}
