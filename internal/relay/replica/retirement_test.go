package replica

import "testing"

// A leader that gets no answer from either retired node does not continue alone, so no node would serve.
func TestOtherCallsDoNotStopANodeBeforeItAnswersItsRetirement(t *testing.T) {
	c := startCluster(t, nil)
	leaderID, followerID, _ := c.waitUntilRedundant()
	leader, follower, request := c.getNode(leaderID), c.getNode(followerID), retirement{Reason: "removed"}
	_, err := follower.retire(t.Context(), request) // The retirement is stored, and not answered yet.
	requireNoError(t, err)
	for range probeCount {
		requireNoError(t, leader.Call(t.Context(), followerID, callCheckComplete, struct{}{}, new(bool)))
	}
	requireNoError(t, leader.Call(t.Context(), followerID, callRetire, request, nil))
	<-follower.Done()
}
