package replica

import (
	"context"
	"errors"
	"slices"
)

// Role is what a node is doing.
type Role string

// The roles of a node.
const (
	// RoleRecovering waits for both peers to answer after a start.
	RoleRecovering Role = "recovering"
	// RoleCatchingUp lacks entries that a peer had when this node started.
	RoleCatchingUp Role = "catching up"
	// RoleLearner copies the store of a relay that is growing, and does not
	// count toward a majority yet.
	RoleLearner  Role = "learner"
	RoleFollower Role = "follower"
	RoleLeader   Role = "leader"
	// RoleStalled has been waiting for its disk for longer than its peers wait for it.
	RoleStalled Role = "stalled"
	// RoleUnreachable is a peer from which this node has no current report.
	RoleUnreachable Role = "unreachable"
)

// Report is what a node says of itself.
type Report struct {
	Role Role `json:"role"`
	// Leader is 0 if the node knows of none.
	Leader       uint64 `json:"leader"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// AppliedTerm is below Term until the node has applied an entry of the current leader.
	AppliedTerm uint64 `json:"applied_term"`
	LogBytes    int64  `json:"log_bytes"`
	// UnreachablePeer is a node to which this one has no connection, or 0.
	UnreachablePeer uint64 `json:"unreachable_peer,omitempty"`
	// Problem says why a peer is unreachable.
	Problem string `json:"problem,omitempty"`
	// Unfit says why the node leaves the leadership to the others.
	Unfit Ineligibility `json:"unfit,omitempty"`
	// Damage describes stored data that the node has not repaired yet.
	Damage string `json:"damage,omitempty"`
	// LogGap says why the log lacks entries that the node may have acknowledged, until it has caught up.
	LogGap string `json:"log_gap,omitempty"`
}

// isComplete reports whether the node has shown that it has every entry that it has ever acknowledged:
// its recovery has ended, and it has caught up.
func (r Report) isComplete() bool {
	return (r.hasVote() || r.Role == RoleLearner) && r.AppliedIndex > 0 && r.LogGap == ""
}

// roundProgress returns r without the detail that is not worth waking a peer for.
func (r Report) roundProgress() Report {
	r.AppliedIndex, r.LogBytes = r.AppliedIndex/(maxRedundantLagEntries/4), 0
	return r
}

// NodeStatus describes one node.
type NodeStatus struct {
	Node uint64 `json:"node"`
	Member
	Report
}

// Status is the state of all nodes, as one of them sees it.
type Status struct {
	// Node is the number of the node that answered.
	Node  uint64       `json:"node"`
	Nodes []NodeStatus `json:"nodes"`
}

// maxRedundantLagEntries is more than a busy relay applies between two reports.
const maxRedundantLagEntries = 1024

// IsRedundant reports whether the relay serves, and would take mail after the loss of
// any one node.
func (s Status) IsRedundant() bool {
	return s.areAllCurrent() && !slices.ContainsFunc(s.Nodes, func(node NodeStatus) bool { return node.Unfit == IneligibleFull })
}

// areAllCurrent reports whether one node leads and two follow with intact data, and each reaches
// both others. The reports differ in age, so they must agree on the term and on its leader. A follower
// that is far behind could commit nothing for minutes.
func (s Status) areAllCurrent() bool {
	roleCounts := map[Role]int{}
	for _, node := range s.Nodes {
		isCurrent := node.Leader != 0 && node.AppliedTerm == node.Term && node.UnreachablePeer == 0 && node.Damage == ""
		if !isCurrent || slices.ContainsFunc(s.Nodes, func(other NodeStatus) bool {
			return other.Leader != node.Leader || other.Term != node.Term || other.AppliedIndex > node.AppliedIndex+maxRedundantLagEntries
		}) {
			return false
		}
		roleCounts[node.Role]++
	}
	return roleCounts[RoleLeader] == 1 && roleCounts[RoleFollower] == NodeCount-1
}

// IsRecovering reports whether the node that gave the status waits for its peers.
func (s Status) IsRecovering() bool { return s.Nodes[s.Node-1].Role == RoleRecovering }

// GetStatus returns this node's state and the last reports of its peers.
func (n *Node) GetStatus() Status {
	status := Status{Node: n.id}
	for index, member := range n.GetMembership().Members {
		node := NodeStatus{Node: uint64(index + 1), Member: member, Report: n.state.Load().Report}
		if remote := n.peers[node.Node]; remote != nil {
			node.Report = *remote.report.Load()
		}
		status.Nodes = append(status.Nodes, node)
	}
	return status
}

// CheckFollower returns why the node is unhealthy even if it has a leader, or nil.
func (n *Node) CheckFollower() error {
	if n.IsSlow() {
		return errors.New("this node refuses users, because it is much slower than the others")
	}
	return n.GetDisk().CheckSpace()
}

// publishedState is an immutable copy of the Raft loop's state.
type publishedState struct {
	Report
	// leaderContext ends when Leader changes.
	leaderContext context.Context
	cancelLeader  context.CancelFunc
	// superseded is closed when a later state differs in more than a little progress.
	superseded chan struct{}
}

func (n *Node) publishState(report Report) {
	n.publishMutex.Lock()
	defer n.publishMutex.Unlock()
	previous := n.state.Load()
	if previous != nil && previous.Report == report {
		return
	}
	next := &publishedState{Report: report}
	if previous != nil && previous.roundProgress() == report.roundProgress() {
		next.superseded = previous.superseded
	} else {
		next.superseded = make(chan struct{})
	}
	if previous != nil && previous.Leader == report.Leader {
		next.leaderContext, next.cancelLeader = previous.leaderContext, previous.cancelLeader
	} else {
		next.leaderContext, next.cancelLeader = context.WithCancel(n.ctx)
		if previous != nil {
			defer previous.cancelLeader()
		}
	}
	if n.state.Store(next); previous != nil && previous.superseded != next.superseded {
		close(previous.superseded)
	}
	if previous == nil || previous.Role != report.Role || previous.Leader != report.Leader {
		n.logger.Info("replication state changed", "node", n.id, "role", report.Role, "leader", report.Leader, "term", report.Term)
	}
}

// withdraw runs when the Raft loop has had no tick for nearly stallTicks. The peers elect
// another leader by themselves, but the users' connections would hang here.
func (n *Node) withdraw() {
	// If the whole process was paused, the loop continues now.
	count := n.tickCount.Load()
	if sleep(n.ctx, resumeTicks*n.options.TickInterval); n.tickCount.Load() != count || n.ctx.Err() != nil {
		return
	}
	report := n.state.Load().Report
	report.Role, report.Leader = RoleStalled, 0
	n.publishState(report)
}

// waitForState returns the first state that condition accepts. It checks again
// whenever the leader changes.
func (n *Node) waitForState(ctx context.Context, condition func(*publishedState) bool) (*publishedState, error) {
	for ctx.Err() == nil {
		state := n.state.Load()
		if condition(state) {
			return state, nil
		}
		select {
		case <-state.leaderContext.Done():
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
