package ledger_test

import "testing"

func TestSiblingNoticesAnEarlyRollbackAfterTheDeathOfItsRelay(t *testing.T) {
	simulate(t, senderWithASibling, func(r *run) {
		r.runSteps("backup two", "10s", "send alice.0 bob", "1m", "destroy alice.0", "partition one from=two for=1h", "rollback two", "20m", "destroy one", "move alice.1 three now", "40m", "sync bob")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}

func TestDeathOfTheOwnRelayRepeatsNoStoredChat(t *testing.T) {
	for _, fault := range []string{"kill", "power_loss"} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, senderWithASibling, func(r *run) {
				r.runSteps("send alice.0 bob", "20m", "send alice.0 bob", "10s", fault+" two for=2m", "10s", "send alice.0 bob", "5m", "send alice.0 bob", "20m")
				r.checkSubmissionCount("alice.1", 0)
				r.runSteps("destroy one", "move alice.1 three now", "40m")
				r.checkSubmissionCount("alice.0", 4)
				r.checkSubmissionCount("alice.1", 0)
				r.runSteps("sync bob")
				r.checkReceivedCount("bob", 4)
			})
		})
	}
}
