package ledger_test

import "testing"

func TestFailingTargetOfOneMoverReopensOnlyTheirChat(t *testing.T) {
	const users = "relay small chat_quota=100000\nuser alice one offline\nuser bob two offline\nuser carol two offline\ncontacts alice bob\ncontacts alice carol"
	// The small mailbox has room for the first of carol's messages.
	resendCounts := map[string]int{"dead": 2, "full": 1}
	for fault, steps := range map[string][]string{
		"dead": {"move carol four stay=0s", "kill four for=3h"}, "full": {"move carol small stay=0s"},
	} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, users, func(r *run) {
				r.runSteps("send alice bob", "send alice bob", "send alice bob", "notice two in=2h suggest=three")
				r.runSteps(append(steps, "send alice carol size=30000", "send alice carol size=30000 stay=1m", "2m", "move bob three stay=0s", "1h")...)
				r.runSteps("close two", "kill one for=1m", "2m", "sync alice stay=30m", "40m")
				r.checkSubmissionCount("alice.0", 5+resendCounts[fault])
				r.runSteps("3h", "sync bob", "sync carol", "20m", "sync carol", "20m", "sync carol")
				r.checkReceivedCount("bob", 3)
				r.checkReceivedCount("carol", 2)
			})
		})
	}
}

func TestChatForADormantMoverWithoutADrainIsSentAgain(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("send alice bob", "1m", "jump 8d", "notice two in=2h suggest=three", "partition bob from=two for=3h", "move bob three no_forward", "1h")
		r.runSteps("close two", "30m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestChatIsSentAgainUnlessAClosingRelayHasForwardedIt(t *testing.T) {
	for cause, steps := range map[string][]string{
		"no drain":   {"send alice bob", "1m", "partition bob from=two for=3h", "move bob three no_forward"},
		"no targets": {"move bob three no_forward stay=0s", "send alice bob"},
		"lost drain": {"backup two", "move bob three stay=0s", "restore two", "1m", "send alice bob"},
	} {
		t.Run(cause, func(t *testing.T) {
			simulate(t, offlineRecipient, func(r *run) {
				r.runSteps("notice two in=2h suggest=three")
				r.runSteps(append(steps, "1h", "close two", "30m", "sync bob")...)
				r.checkReceivedCount("bob", 1)
			})
		})
	}
}

func TestFetchedChatIsNotSentAgainAfterACleanShutdown(t *testing.T) {
	const notice = "notice two in=2h suggest=three"
	for name, test := range map[string]struct {
		users string
		steps []string
	}{
		"earlier restore of the new relay": {offlineRecipient, []string{"backup three", "5m", "restore three", "5m", notice, "move bob three", "1h", "close two"}},
		"both users move":                  {"user alice two\nuser bob two\ncontacts alice bob", []string{notice, "move bob three", "20m", "move alice four", "30m", "close two"}},
		"later change of the list":         {offlinePair, []string{notice, "move bob three", "30m", "close two", "add bob four", "20m", "sync alice stay=30m"}},
		"no forwarding":                    {offlineRecipient, []string{notice, "move bob three no_forward", "30m", "close two"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, test.users, func(r *run) {
				r.runSteps("send alice bob stay=1m", "1m", "sync bob")
				r.runSteps(append(test.steps, "40m")...)
				r.checkSubmissionCount("alice.0", 1)
			})
		})
	}
}

func TestSenderWhoLearnsOfTheDeliveryAfterACleanShutdownSendsNothingAgain(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("kill two for=1m", "send alice bob stay=0s", "10m", "notice two in=2h suggest=three", "move bob three", "30m")
		r.runSteps("close two", "kill one for=1m", "2m", "sync alice stay=30m", "40m")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestLossOfAClosedRelayOutlivesARestartOfTheSendersRelay(t *testing.T) {
	simulate(t, "user alice one devices=2 offline\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("backup two", "10s", "send alice.0 bob stay=30s", "1m", "destroy alice.0", "restore two", "15m", "notice two in=2h suggest=three", "move bob three", "30m")
		r.runSteps("close two", "kill one for=1m", "2m", "sync alice.1 stay=30m", "40m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestLossOfAClosedRelayKeepsItsTimeAfterAnOutageOfTheSendersRelay(t *testing.T) {
	simulate(t, "user alice one devices=2 offline\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("backup two", "5m", "send alice.0 bob stay=30s", "1m", "destroy alice.0", "restore two", "15m", "notice two in=2h suggest=three", "move bob three", "30m")
		r.runSteps("close two", "kill one for=2h", "121m", "sync alice.1 stay=30m", "40m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestLossOfAClosedRelayKeepsItsTimeAfterAClockErrorOfTheSendersRelay(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("backup two", "20m", "send alice.0 bob stay=30s", "40m", "destroy alice.0", "restore two", "15m", "notice two in=2h suggest=three", "move bob three", "30m", "close two")
		r.runSteps("kill one for=1m", "wrong_clock one 2h for=6m", "5m", "kill one for=2m", "5m", "sync alice.1 stay=30m", "40m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}
