package ledger_test

import "testing"

const offlineSenderWithASibling = "user alice one devices=2 offline\nuser bob two offline\ncontacts alice bob"

func TestSiblingFinishesADeliveryThatItGotAsHistory(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("send alice.0 bob stay=1m", "2m", "destroy one", "move alice.0 three now", "online alice.0 for=30m", "online alice.1 for=2h", "31m")
		r.checkSubmissionCount("alice.1", 0)
		r.runSteps("destroy alice.0", "destroy two", "move bob four now", "50m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestSiblingAssumesNoAttemptAtANewerAddress(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("send alice.0 bob stay=1m", "2m", "destroy alice.0", "destroy two", "partition three from=one for=5m", "move bob three now", "1m")
		r.runSteps("import alice.1 bob", "online alice.1 for=1h", "50m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestLateSiblingRepeatsNothingAfterACleanShutdown(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("send alice.0 bob stay=1m", "2m", "notice two in=2h suggest=three", "move bob three", "online alice.0 for=80m", "50m", "close two", "40m")
		r.runSteps("import alice.1 bob", "online alice.1 for=1h", "50m")
		r.checkSubmissionCount("alice.0", 1)
		r.checkSubmissionCount("alice.1", 0)
	})
}

func TestSiblingDatesAnOfflineMessageFromANewAddress(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("add alice.0 three", "1m", "partition alice.0 for=20m", "send alice.0 bob stay=0s", "21m", "backup two", "10s", "sync alice.0", "15m")
		r.runSteps("destroy alice.0", "restore two", "1m", "sync alice.1", "online alice.1 for=1h", "45m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

// rollBackLocalChat loses a message between two users of one relay, the given time after its submission.
func (r *run) rollBackLocalChat(delay string) {
	r.runSteps("add alice.0 two", "16m", "sync alice.1", "sync alice.1", "1m", "backup two", "2m", "send alice.0 bob stay=0s", delay)
	r.runSteps("destroy alice.0", "rollback two", "online alice.1 for=1h", "50m", "sync bob")
}

func TestSiblingNoticesARollbackOfLocalChat(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.rollBackLocalChat("15m")
		r.checkReceivedCount("bob", 1)
	})
}
