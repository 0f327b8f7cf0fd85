package replica

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// buildAppend returns an append of term 2 with the entries after index, up to lastIndex.
func buildAppend(index, lastIndex, commit uint64) *raftpb.Message {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(2)), Index: new(index), Commit: &commit}
	for index++; index <= lastIndex; index++ {
		message.Entries = append(message.Entries, &raftpb.Entry{Index: new(index), Data: []byte("entry")})
	}
	return message
}

func TestBatchMergesOnlyConsecutiveAppends(t *testing.T) {
	batch := appendBatch{follower: newPeer(2)}
	batch.follower.lastAppend = identifyAppend(buildAppend(4, 5, 4))
	for _, message := range []*raftpb.Message{buildAppend(5, 6, 5), buildAppend(6, 6, 6), buildAppend(6, 8, 6)} {
		if !batch.add(message) {
			t.Fatalf("add(%v) = false, expected true", message)
		}
	}
	laterTerm := buildAppend(8, 9, 8)
	laterTerm.Term = new(uint64(3))
	for _, message := range []*raftpb.Message{buildAppend(6, 8, 8), buildAppend(9, 10, 8), laterTerm, {Type: raftpb.MsgTimeoutNow.Enum()}} {
		if batch.add(message) {
			t.Errorf("add(%v) = true, expected false", message)
		}
	}
	if expected := buildAppend(5, 8, 6); !proto.Equal(batch.merged, expected) {
		t.Errorf("the batch is %v, expected %v", batch.merged, expected)
	}
}

// waitUntilBatching writes until the leader batches for a follower that isExpected accepts.
func (c *cluster) waitUntilBatching(isExpected func(id uint64) bool) (leader, batched uint64) {
	c.t.Helper()
	c.waitUntil("the leader batches for the expected follower", func() bool {
		c.put("load", "value")
		leader, batched = 0, 0
		for id := range c.machines {
			require.NoError(c.t, c.getNode(id).call(func(l *loop) error {
				if l.leadership != nil && l.leadership.batch.follower != nil {
					leader, batched = id, l.leadership.batch.follower.id
				}
				return nil
			}))
		}
		return batched != 0 && isExpected(batched)
	})
	return leader, batched
}

func TestFollowersSwapWhenThePromptOneIsIsolated(t *testing.T) {
	c := startCluster(t, nil)
	leader, batched := c.waitUntilBatching(func(uint64) bool { return true })
	prompt := 1 + 2 + 3 - leader - batched
	c.isolate(prompt)
	c.waitUntilBatching(func(id uint64) bool { return id == prompt })
}

func TestLogKeepsEntriesWhenTheStoreReusesItsBuffer(t *testing.T) {
	c := startCluster(t, nil)
	c.waitUntilRedundant()
	values := []string{"first value", "other value", "third value"}
	for _, value := range values {
		c.put("key", value)
	}
	c.waitUntilRedundant()
	for id := range c.machines {
		var cached []byte
		require.NoError(t, c.getNode(id).call(func(l *loop) error {
			for _, summary := range l.log.summaries {
				cached = append(cached, summary.cached.GetData()...)
			}
			return nil
		}))
		for _, value := range values {
			if !bytes.Contains(cached, []byte(value)) {
				t.Errorf("no entry in the memory of node %d has %q", id, value)
			}
		}
	}
}

func TestConfirmedWriteSurvivesTheLeaderWhileAFollowerIsBatched(t *testing.T) {
	c := startCluster(t, nil)
	for round := range 5 {
		leader, _ := c.waitUntilBatching(func(uint64) bool { return true })
		c.put("key", fmt.Sprint(round))
		c.cutPower(leader)
		c.requireValue("key", fmt.Sprint(round))
		c.start(leader)
		c.waitUntilRedundant()
	}
}
