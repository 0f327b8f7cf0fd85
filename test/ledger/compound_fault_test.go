package ledger_test

import (
	"testing"

	"example.org/vostok/client"
)

func TestRollbackOfChatInTransitIsNoticedWithoutItsDeviceAndRelay(t *testing.T) {
	simulate(t, senderWithASibling+"\nuser carol three\ncontacts carol bob", func(r *run) {
		r.runSteps("partition one from=two for=2m", "send alice.0 bob", "10s", "send carol bob", "1m", "backup two", "3m")
		r.runSteps("destroy alice.0", "partition one from=two for=1h", "rollback two", "20m", "destroy one", "move alice.1 three now", "40m", "sync bob")
		r.checkReceivedCount("bob", 2)
	})
}

func TestWrongClockOfTheSecondRelayHidesNoRollback(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps(addSecondAddress...)
		r.runSteps("wrong_clock one -10m for=3h", "backup three", "kill two for=10m", "1m", "send alice.0 bob stay=0s", "1m")
		r.runSteps("destroy alice.0", "rollback three", "20m", "online alice.1 for=1h", "50m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestFastSiblingWithTwoAddressesRepeatsNoLocalChat(t *testing.T) {
	simulate(t, "user alice one devices=2\nuser bob three\ncontacts alice bob", func(r *run) {
		r.runSteps(addSecondAddress...)
		r.runSteps("wrong_clock alice.1 3m for=2h", "21m", "kill three for=5m", "5m", "30s", "sync alice.0", "send alice.0 bob", "40m")
		r.checkSubmissionCount("alice.1", 0)
	})
}

func TestSiblingRepeatsNothingAfterAnUnobservedShutdown(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("send alice.0 bob stay=0s", "1m", "notice one in=2h suggest=three", "move alice.0 three", "40m", "close one", "80m", "online alice.1 for=30m", "35m", "sync bob")
		r.checkSubmissionCount("alice.1", 0)
	})
}

func TestSiblingWithTwoAddressesRepeatsNothingAfterAShutdown(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps(addSecondAddress...)
		r.runSteps("send alice.0 bob stay=0s", "1m", "notice three in=2h suggest=four", "move alice.0 four", "online alice.0 for=30m", "40m", "close three", "80m")
		r.runSteps("sync alice.1", "6m", "sync alice.1", "6m", "sync alice.1", "6m", "sync bob")
		r.checkSubmissionCount("alice.1", 0)
	})
}

// The partition makes alice.1 get its copy from one.
func TestWrongClockOfTheSecondRelayRepeatsNothing(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps(addSecondAddress...)
		r.runSteps("wrong_clock one -30m for=3h", "kill three for=40m", "45m", "send alice.0 bob stay=0s", "1m")
		r.runSteps("partition alice.1 from=three for=20s", "online alice.1 for=30m", "35m", "sync bob")
		r.checkSubmissionCount("alice.1", 0)
	})
}

// Of the three messages, two has lost only the first.
func TestReturningDrainRepeatsOnlyLostChat(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("backup two", "1m", "send alice.0 bob", "1m", "sync alice.1", "15m", "sync alice.1", "kill one for=3h", "restore two", "move alice.0 three now", "online alice.0 for=30m", "1h")
		r.runSteps("send alice.0 bob", "1m", "send alice.0 bob", "140m", "online alice.1 for=30m", "35m", "sync bob")
		count := countEvents[client.MessageSubmitted](r, "alice.1")
		if count > 1 {
			t.Errorf("alice.1 has made %d submissions, expected at most 1", count)
		}
	})
}

// The message follows the restore of two by 30 minutes, and alice.1 reads it after the outage of one.
func TestOutageOfTheSendersRelayRepeatsNoChatToAClosedRelay(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("backup two", "1m", "restore two", "30m", "send alice.0 bob stay=30s", "1m", "sync bob", "notice two in=2h suggest=three", "move bob three", "30m")
		r.runSteps("close two", "kill one for=4h", "241m", "sync alice.1 stay=30m", "40m", "sync bob")
		r.checkSubmissionCount("alice.1", 0)
	})
}

func TestSiblingRepeatsChatThatWaited60DaysAndDiedInTheQueue(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps(addSecondAddress...)
		r.runSteps("partition alice.0 for=1m", "send alice.0 bob stay=0s", "2m", "jump 61d", "1m", "kill two for=10m", "sync alice.0 stay=0s", "1m")
		r.checkSubmissionCount("alice.0", 1)
		r.runSteps("destroy alice.0", "destroy three", "online alice.1 for=30m", "35m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestDeathOfTheNextRelayRepeatsNoForwardedChatThatWasFetched(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("notice two in=30d suggest=three", "send alice bob", "move bob three", "30m", "sync bob", "jump 20d", "30m", "close two", "jump 20d", "30m")
		r.runSteps("destroy three", "move bob four", "40m")
		r.checkSubmissionCount("alice.0", 1)
	})
}
