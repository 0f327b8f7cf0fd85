package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestLeaderCampaignsAtOnceWhenAFollowerIsInALaterTerm(t *testing.T) {
	requireStateAfterLaterTerm(t, raft.StatePreCandidate, func(*loop, uint64) {})
}

func TestLeaderDoesNotCampaignAgainstItsSuccessor(t *testing.T) {
	requireStateAfterLaterTerm(t, raft.StateFollower, func(l *loop, other uint64) { l.raft.TransferLeader(other) })
}

// requireStateAfterLaterTerm calls prepare on the leader with one follower's ID,
// and then steps a response with a later term from the second follower.
func requireStateAfterLaterTerm(t *testing.T, expected raft.StateType, prepare func(l *loop, other uint64)) {
	t.Helper()
	c := startCluster(t, nil)
	// The leadership can pass to another node at any time.
	for wasLeader := false; !wasLeader; {
		leader, follower, other := c.waitUntilRedundant()
		require.NoError(t, c.getNode(leader).call(func(l *loop) error {
			before := l.raft.BasicStatus()
			if wasLeader = before.RaftState == raft.StateLeader; wasLeader {
				prepare(l, other)
				l.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &follower, To: &leader, Term: new(before.GetTerm() + 1)})
				if state := l.raft.BasicStatus().RaftState; state != expected {
					t.Errorf("state is %v, expected %v", state, expected)
				}
			}
			return nil
		}))
	}
	c.put("key", "value")
	c.waitUntilRedundant()
}

// Each case runs inside the Raft loop, so its ticks are the only ones, and ends
// before Raft's own election timeout.
func TestFollowerCampaignsEarlyOnlyWithEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		leaderRole Role
		prepare    func(l *loop, leader uint64) error
		expected   raft.StateType
	}{
		"leader is only silent":  {RoleLeader, nil, raft.StateFollower},
		"leader is disconnected": {RoleUnreachable, nil, raft.StatePreCandidate},
		"leader has restarted":   {RoleRecovering, nil, raft.StatePreCandidate},
		"peer connects while there is a leader": {RoleLeader, func(l *loop, leader uint64) error {
			return l.recordPeerLog(leader, l.peerLogs[leader])
		}, raft.StateFollower},
		"peer connects while there is none": {RoleLeader, func(l *loop, leader uint64) error {
			return errors.Join(l.raft.ForgetLeader(), l.recordPeerLog(leader, l.peerLogs[leader]))
		}, raft.StatePreCandidate},
		"candidate has a shorter log": {RoleLeader, func(l *loop, leader uint64) error {
			err := l.raft.ForgetLeader()
			l.ticksUntilCampaign = 2 * electionTicks
			l.step(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &leader, To: &l.node.id, Term: new(l.raft.BasicStatus().GetTerm() + 1), LogTerm: &l.floor.last.Term, Index: &l.floor.last.Index})
			return err
		}, raft.StatePreCandidate},
		"candidate has a shorter log than this ineligible node": {RoleLeader, func(l *loop, leader uint64) error {
			err := l.raft.ForgetLeader()
			l.ineligibility = IneligibleFull
			l.node.peers[leader].report.Store(&Report{Role: RoleLeader})
			l.step(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &leader, To: &l.node.id, Term: new(l.raft.BasicStatus().GetTerm() + 1), LogTerm: &l.floor.last.Term, Index: &l.floor.last.Index})
			return err
		}, raft.StatePreCandidate},
		"peer connects before an election": {RoleLeader, func(l *loop, leader uint64) error {
			err := l.recordPeerLog(leader, l.peerLogs[leader])
			l.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &leader, To: &l.node.id, Term: new(l.raft.BasicStatus().GetTerm() + 1)})
			return err
		}, raft.StateFollower},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			for wasFollower := false; !wasFollower; {
				leader, follower, _ := c.waitUntilRedundant()
				require.NoError(t, c.getNode(follower).call(func(l *loop) (err error) {
					status := l.raft.BasicStatus()
					if wasFollower = status.Lead == leader; !wasFollower {
						return nil
					}
					l.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leader, To: &follower, Term: new(status.GetTerm())})
					if test.prepare != nil {
						err = test.prepare(l, leader)
					}
					for range electionTicks - 1 {
						l.node.peers[leader].report.Store(&Report{Role: test.leaderRole})
						err = errors.Join(err, l.tickElection())
					}
					if state := l.raft.BasicStatus().RaftState; state != test.expected {
						t.Errorf("state is %v, expected %v", state, test.expected)
					}
					return err
				}))
			}
			c.put("key", "value")
		})
	}
}
