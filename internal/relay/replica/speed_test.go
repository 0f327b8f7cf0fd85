package replica

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/testutil"
)

const packetBytes = 1500

func useDefaultTicks(c *cluster) { c.tickInterval = defaultTickInterval }

// The entry takes longer than any election timeout, on links that are all equal.
func TestLargeEntryOnSlowLinksCausesNoElection(t *testing.T) {
	c := startCluster(t, useDefaultTicks)
	leader, _, _ := c.waitUntilRedundant()
	term := c.getReport(leader).Term
	for id := range c.machines {
		c.limiters[id].Store(rate.NewLimiter(400_000, packetBytes))
	}
	confirmed := map[store.BlobID][]byte{}
	c.putBlobs(confirmed, 1, 600_000)
	c.waitUntilIntact(confirmed)
	if actual := c.getReport(leader).Term; actual != term {
		t.Fatalf("the term is %d, expected %d", actual, term)
	}
}

func TestSlowLeaderHandsOver(t *testing.T) {
	testutil.SkipIfShort(t)
	c := startCluster(t, useDefaultTicks)
	slow, other, _ := c.waitUntilRedundant()
	c.limiters[slow].Store(rate.NewLimiter(80_000, packetBytes))
	confirmed := map[store.BlobID][]byte{}
	c.waitUntil("another node leads", func() bool {
		c.putBlobs(confirmed, 5, 10_000)
		leader := c.getReport(other).Leader
		return leader != 0 && leader != slow && c.getReport(slow).Unfit == IneligibleSlow
	})
	c.limiters[slow].Store(nil)
	c.waitUntil("the node takes users again", func() bool { return !c.getNode(slow).IsSlow() })
	c.waitUntilIntact(confirmed)
}

func TestOverloadIsNotSlowness(t *testing.T) {
	for name, test := range map[string]struct {
		commitCount, commitBytes int
		commitTime               time.Duration
		expected                 bool
	}{
		"slow link":         {19, 3 << 10, 78 * time.Millisecond, true},
		"slow disk":         {1, 3 << 10, 500 * time.Millisecond, true},
		"stuck large entry": {1, 1 << 20, 4 * time.Second, true},
		"overload":          {2, 1 << 20, 678 * time.Millisecond, false},
		"distant followers": {2, 3 << 10, 78 * time.Millisecond, false},
	} {
		window := speedWindow{totalTime: time.Duration(test.commitCount) * test.commitTime, commitCount: test.commitCount, byteCount: test.commitCount * test.commitBytes}
		if actual := window.isSlow(test.commitTime); actual != test.expected {
			t.Errorf("%s: isSlow = %v, expected %v", name, actual, test.expected)
		}
	}
}
