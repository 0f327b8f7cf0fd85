package ledger_test

import "testing"

func TestFailingTargetOfOneMoverReopensOnlyTheirChat(t *testing.T) {
	const users = "relay small chat_quota=100000\nuser alice one offline\nuser bob two offline\nuser carol two offline\ncontacts alice bob\ncontacts alice carol"
	for fault, steps := range map[string][]string{
		"dead": {"move carol four stay=0s", "kill four for=3h"}, "full": {"move carol small stay=0s"},
	} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, users, func(r *run) {
				r.runSteps("send alice bob", "send alice bob", "send alice bob", "notice two in=2h suggest=three")
				r.runSteps(append(steps, "send alice carol size=30000", "send alice carol size=30000 stay=1m", "2m", "move bob three stay=0s", "1h")...)
				r.runSteps("close two", "kill one for=1m", "2m", "sync alice stay=30m", "40m")
				r.checkSubmissionCount("alice.0", 5+2)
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
