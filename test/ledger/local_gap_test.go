package ledger_test

import "testing"

func TestSiblingNoticesAnEarlyRollbackOfLocalChat(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.rollBackLocalChat("1m")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}

func TestLosslessCrashRepeatsNoLocalChat(t *testing.T) {
	for _, outage := range []string{"5s", "2m", "25m"} {
		t.Run(outage, func(t *testing.T) {
			simulate(t, "user alice one devices=2\nuser bob one\ncontacts alice bob", func(r *run) {
				r.runSteps("21m", "send alice.0 bob", "1m", "send alice.0 bob", "5s", "kill one for="+outage, outage, "1s", "send alice.0 bob", "40m")
				r.checkReceivedCount("bob", 3)
				r.checkSubmissionCount("alice.1", 0)
			})
		})
	}
}

func TestSiblingNoticesARollbackIfAllDevicesAreAheadOfTheRelay(t *testing.T) {
	simulate(t, offlineSenderWithASibling, func(r *run) {
		r.runSteps("wrong_clock alice.0 10m for=3h", "wrong_clock alice.1 10m for=3h")
		r.rollBackLocalChat("30m")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}

func TestFastSiblingRepeatsNoLocalChatAfterALosslessCrash(t *testing.T) {
	simulate(t, "user alice one devices=2\nuser bob one\ncontacts alice bob", func(r *run) {
		r.runSteps("wrong_clock alice.1 3m for=2h", "21m", "kill one for=5m", "5m", "5s", "send alice.0 bob", "40m")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 0)
	})
}
