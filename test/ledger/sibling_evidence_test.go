package ledger_test

import "testing"

func TestSiblingRepeatsWhatItsClosingRelayHasNotSent(t *testing.T) {
	for outage, expectedCount := range map[string]int{"25m": 1, "1s": 0} {
		t.Run(outage, func(t *testing.T) {
			simulate(t, offlineSenderWithASibling, func(r *run) {
				r.runSteps("notice one in=2h suggest=three", "partition two for="+outage, "send alice.0 bob stay=0s", "move alice.0 three stay=0s", "sync alice.1 stay=0s")
				r.runSteps("online alice.0 for=22m", "23m", "destroy alice.0", "destroy one silent", "3m", "online alice.1 for=1h", "50m", "sync bob")
				r.checkReceivedCount("bob", 1)
				r.checkSubmissionCount("alice.1", expectedCount)
			})
		})
	}
}

func TestSiblingWithAFastClockNoticesARestore(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("wrong_clock alice.1 30m for=3h", "backup two", "10s", "send alice.0 bob stay=1m", "5m", "destroy alice.0", "restore two", "online alice.1 for=1h", "45m", "sync bob")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}

func TestFastClockCountsNoForwardAtALaterAddress(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("wrong_clock alice 1h for=4h", "send alice bob stay=1m", "2m", "notice two in=2h suggest=three", "partition bob from=two for=3h", "move bob three stay=0s")
		r.runSteps("30m", "close two", "1m", "destroy three", "move bob four now", "15m", "online alice for=1h", "50m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestFastClockRepeatsNothingAfterACleanShutdown(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("wrong_clock alice 1h for=4h", "send alice bob", "2m", "notice two in=2h suggest=three", "move bob three", "30m", "close two", "40m")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestSlowRelayClockRepeatsNothingAfterACleanShutdown(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("wrong_clock one -1h for=4h", "send alice bob", "2m", "notice two in=2h suggest=three", "move bob three", "40m", "close two", "40m")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestSlowSiblingRepeatsNoLocalChatAfterAnOutage(t *testing.T) {
	simulate(t, "user alice one devices=2 offline\nuser bob one offline\ncontacts alice bob", func(r *run) {
		r.runSteps("wrong_clock alice.1 -10m for=4h", "20m", "send alice.0 bob stay=0s", "6m", "kill one for=25m", "30m", "online alice.1 for=30m", "35m")
		r.checkSubmissionCount("alice.1", 0)
	})
}
