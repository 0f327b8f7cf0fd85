package replica

import (
	"testing"
	"time"

	"example.org/vostok/internal/knownissue"
)

// Large commits count as overload, so the leader never compares its disk with those of its followers.
// The window is that of fsyncs of 0.3 s while users send files.
func TestKnownIssueBusyLeaderKeepsItsSlowDisk(t *testing.T) {
	const commitCount, commitTime = 4, 400 * time.Millisecond
	window := speedWindow{totalTime: commitCount * commitTime, commitCount: commitCount, byteCount: commitCount << 10}
	if !window.isSlow(commitTime) {
		t.Fatalf("commits of 1 KiB in %v start no comparison, expected one", commitTime)
	}
	window.byteCount = commitCount * 128 << 10
	knownissue.ExpectFailure(t, window.isSlow(commitTime), "commits of 128 KiB in %v start no comparison, expected one", commitTime)
}
