package ledger_test

import "testing"

func TestSiblingNoticesARestoreDespiteAClockError(t *testing.T) {
	for name, step := range map[string]string{"slow sibling": "wrong_clock alice.1 -10m for=3h", "fast sender": "wrong_clock alice.0 10m for=3h"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, offlineSenderWithASibling, func(r *run) {
				r.runSteps(step, "backup two", "10s", "send alice.0 bob stay=1m", "5m", "destroy alice.0", "restore two", "30m", "online alice.1 for=1h", "45m", "sync bob")
				r.checkReceivedCount("bob", 1)
				r.checkSubmissionCount("alice.1", 1)
			})
		})
	}
}

func TestSiblingRepeatsWhatItsRestoredRelayHadQueued(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("add alice.0 three", "16m", "sync alice.1", "sync alice.1", "1m", "backup three", "kill two for=10m", "1m", "send alice.0 bob stay=0s", "1m")
		r.runSteps("destroy alice.0", "restore three", "20m", "partition alice.1 from=one for=3m", "online alice.1 for=1h", "50m", "sync bob")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}

func TestResendWindowCountsFromTheArrival(t *testing.T) {
	simulate(t, offlineRecipient, func(r *run) {
		r.runSteps("kill two for=30m", "send alice bob", "10m", "jump 20d", "1h", "jump 12d", "2h", "destroy two", "move bob three", "1h", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestSiblingThatReturnsAfter30DaysRepeatsWhatItsDeadRelayHadQueued(t *testing.T) {
	for _, firstStep := range []string{"sync alice.1 stay=0s", "remove alice.1 three stay=0s"} {
		t.Run(firstStep, func(t *testing.T) {
			simulate(t, offlineSenderWithASibling, func(r *run) {
				r.runSteps(addSecondAddress...)
				r.runSteps("partition two for=10m", "1m", "send alice.0 bob stay=0s", "1m", "destroy alice.0", "destroy three")
				r.runSteps("20m", "jump 31d", "1m", firstStep, "online alice.1 for=30m", "35m", "sync bob")
				r.checkReceivedCount("bob", 1)
				r.checkSubmissionCount("alice.1", 1)
			})
		})
	}
}

func TestSiblingThatReturnsAfter30DaysRepeatsNothingWithoutADeath(t *testing.T) {
	for name, steps := range map[string][]string{
		"running relay":  {},
		"clean shutdown": {"notice one in=2h suggest=three", "move alice.0 three", "40m", "close one"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, offlineSenderWithASibling, func(r *run) {
				r.runSteps("send alice.0 bob stay=0s", "1m", "online alice.1 for=25m", "30m", "send alice.0 bob stay=0s", "1m")
				r.runSteps(steps...)
				r.runSteps("20m", "jump 45d", "1h", "online alice.1 for=30m", "35m", "sync bob")
				r.checkReceivedCount("bob", 2)
				r.checkSubmissionCount("alice.1", 0)
			})
		})
	}
}

func TestResendWindowOfASiblingCountsFromTheSubmission(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("partition alice.0 for=2m", "send alice.0 bob stay=0s", "5m", "jump 20d", "5m", "sync alice.0 stay=0s", "1m", "destroy alice.0", "online alice.1 for=4h", "30m")
		r.runSteps("jump 12d", "2h", "destroy two", "move bob three", "1h", "sync bob")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}
