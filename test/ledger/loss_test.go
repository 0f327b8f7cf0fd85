package ledger_test

import (
	"testing"
)

const (
	offlineRecipient   = "user alice one\nuser bob two offline\ncontacts alice bob"
	senderWithASibling = "user alice one devices=2\nuser bob two offline\ncontacts alice bob"
)

func runWithEachLoss(t *testing.T, declarations string, script func(r *run, loss string)) {
	for _, loss := range []string{"restore", "rollback"} {
		t.Run(loss, func(t *testing.T) { simulate(t, declarations, func(r *run) { script(r, loss) }) })
	}
}

func TestSenderWhoHasMovedSendsOnlyLostChatAgain(t *testing.T) {
	runWithEachLoss(t, offlinePair, func(r *run, loss string) {
		r.runSteps("send alice bob stay=30s", "1m", "backup two", "send alice bob stay=30s", "1m", "move alice three now", "15m")
		r.runSteps(loss+" two", "10m", "sync alice stay=0s", "1m", "sync bob")
		r.checkReceivedCount("bob", 2)
		r.checkSubmissionCount("alice.0", 3)
	})
}

// No running relay has a mark from the lost period.
func TestLossIsNoticedAfterTheDeathOfTheSendersRelay(t *testing.T) {
	runWithEachLoss(t, offlineRecipient, func(r *run, loss string) {
		r.runSteps("send alice bob", "6m", "backup two", "10s", "send alice bob", "1m", "destroy one", loss+" two", "move alice three now", "25m", "sync bob")
		r.checkReceivedCount("bob", 2)
		r.checkSubmissionCount("alice.0", 3)
	})
}

func TestSiblingSendsOnlyLostChatAgain(t *testing.T) {
	runWithEachLoss(t, senderWithASibling, func(r *run, loss string) {
		r.runSteps("send alice.0 bob", "20m", "backup two", "send alice.0 bob", "destroy alice.0", "1m", loss+" two", "25m", "sync bob")
		r.checkReceivedCount("bob", 2)
		r.checkSubmissionCount("alice.1", 1)
	})
}

func TestRestartThatLosesNothingReopensNothing(t *testing.T) {
	simulate(t, senderWithASibling, func(r *run) {
		r.runSteps("send alice.0 bob", "20m", "send alice.0 bob", "kill two for=2m", "send alice.0 bob", "20m", "power_loss two for=20m", "50m")
		r.checkSubmissionCount("alice.0", 3)
		r.checkSubmissionCount("alice.1", 0)
	})
}

func TestForwardedChatIsSentAgainOnlyIfTheNewRelayLosesIt(t *testing.T) {
	for loss, steps := range map[string][]string{
		"restore": {"restore three"}, "rollback": {"rollback three"}, "death": {"destroy three", "move bob four"},
	} {
		t.Run(loss, func(t *testing.T) {
			simulate(t, offlineRecipient, func(r *run) {
				r.runSteps("notice two in=2h suggest=three", "move bob three stay=0s", "backup three", "10s", "send alice bob", "40m", "close two", "30m")
				r.checkSubmissionCount("alice.0", 1)
				r.runSteps(append(steps, "40m", "sync bob")...)
				r.checkReceivedCount("bob", 1)
				r.checkSubmissionCount("alice.0", 2)
			})
		})
	}
}

func TestSenderWhoReturnsAfter45DaysSendsLostChatAgain(t *testing.T) {
	for loss, steps := range map[string][]string{"restore": {"restore two"}, "death": {"destroy two", "move bob three"}} {
		t.Run(loss, func(t *testing.T) {
			simulate(t, offlinePair, func(r *run) {
				r.runSteps("backup two", "10s", "send alice bob stay=1m", "2m")
				r.runSteps(append(steps, "30m", "jump 45d")...)
				for range 3 {
					r.runSteps("jump 1d", "1m", "sync alice stay=0s", "1m")
				}
				r.runSteps("sync bob")
				r.checkReceivedCount("bob", 1)
			})
		})
	}
}

func TestDeathAfter30DaysReopensNothing(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("send alice bob", "sync bob", "1m", "jump 31d", "30m", "destroy two", "move bob three", "40m")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestSiblingKeepsADeferredMessagePending(t *testing.T) {
	simulate(t, "relay small chat_quota=100000\nuser alice one devices=2\nuser bob small offline\ncontacts alice bob", func(r *run) {
		r.runSteps("add alice three", "1m", "send alice.0 bob size=30000", "1m", "send alice.0 bob size=30000", "destroy alice.0", "40m")
		r.checkSubmissionCount("alice.1", 0)
		r.runSteps("destroy three", "sync bob", "30m", "sync bob")
		r.checkReceivedCount("bob", 2)
	})
}

func TestSiblingNoticesARollbackThatACleanRestartFollows(t *testing.T) {
	simulate(t, senderWithASibling, func(r *run) {
		r.runSteps("backup two", "10s", "send alice.0 bob", "15m", "destroy alice.0", "partition one from=two for=5m", "rollback two", "2m", "kill two for=10s", "30m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestSiblingNoticesTheLossOfAMessageThatWasWrittenOffline(t *testing.T) {
	simulate(t, senderWithASibling, func(r *run) {
		r.runSteps("partition alice.0 for=30m", "send alice.0 bob", "25m", "backup two", "8m", "destroy alice.0", "restore two", "30m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestDamagedChatIsSentAgainOnceItsRelayFindsTheDamage(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("send alice bob", "1m", "damage two", "1m", "sync bob", "20m", "sync bob")
		r.checkSubmissionCount("alice.0", 2)
		r.checkReceivedCount("bob", 1)
	})
}
