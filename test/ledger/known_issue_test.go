package ledger_test

import (
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
)

// The read of the account record follows the 5 seconds of the other requests, with a timeout of its own.
func TestKnownIssueStatusWithALinkedDeviceWaitsTwiceForHungRelays(t *testing.T) {
	simulate(t, "user alice one devices=2 offline", func(r *run) {
		r.runSteps("sync alice.0", "1h", "partition alice.0 for=5m")
		start := time.Now()
		r.getStatus("alice.0")
		elapsed := time.Since(start)
		knownissue.ExpectFailure(t, elapsed < 6*time.Second, "GetStatus took %v of virtual time, expected about 5s", elapsed)
	})
}

// The device submits through its other relay while the first still has the message in its queue.
func TestKnownIssueCutLinkStoresChatTwice(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("add alice three", "40m", "send alice bob", "1m")
		countBefore := countEvents[client.MessageFetched](r, "bob.0")
		r.runSteps("partition three from=two for=15m", "send alice bob", "40m")
		r.checkReceivedCount("bob", 2)
		copyCount := countEvents[client.MessageFetched](r, "bob.0") - countBefore
		knownissue.ExpectFailure(t, copyCount == 1, "bob.0 has fetched %d copies, expected 1", copyCount)
	})
}
