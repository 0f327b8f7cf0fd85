package ledger_test

import "testing"

// The closing relay truthfully says that its drains have forwarded everything, but Bob has none.
func TestChatIsSentAgainIfAMoveStartedNoDrainBeforeTheShutdown(t *testing.T) {
	for _, point := range []string{"client.move.after-publish", "client.move.after-save"} {
		t.Run(point, func(t *testing.T) {
			simulate(t, offlinePair, func(r *run) {
				r.runSteps("notice two in=2h suggest=three", "crash bob "+point+" for=1m")
				if err := r.Do("move bob three stay=0s"); err == nil {
					t.Error("the move did not crash")
				}
				r.runSteps("2m", "send alice bob", "2h", "close two", "online bob for=1h", "online alice for=1h", "1h")
				r.checkReceivedCount("bob", 1)
			})
		})
	}
}

func TestSenderWhoReadsTheUpdateAfterACleanShutdownSendsNothingAgain(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("send alice bob", "notice two in=2h suggest=three", "1m", "move bob three", "2h", "close two", "1h", "online alice for=1h", "1h")
		r.checkSubmissionCount("alice.0", 1)
	})
}

// runLateReturn lets Bob's former relay return after 42 days and failedSyncCount further syncs. Alice then writes to it.
func (r *run) runLateReturn(failedSyncCount int) {
	r.runSteps("import alice bob", "kill two for=3h", "move bob three", "15m")
	for range 6 {
		r.runSteps("jump 7d", "5m", "sync bob stay=0s", "10m")
	}
	for range failedSyncCount {
		r.runSteps("sync bob stay=0s")
	}
	r.runSteps("2h", "sync bob", "1m", "sync bob", "15m", "send alice bob", "15m", "sync bob")
}

func TestRelayThatReturnsAfter30DaysDrains(t *testing.T) {
	for _, failedSyncCount := range []int{0, 50} {
		simulate(t, "user alice one offline\nuser bob two offline", func(r *run) {
			r.runLateReturn(failedSyncCount)
			r.checkReceivedCount("bob", 1)
		})
	}
}

func TestRunningDeviceWaitsDaysForARelayThatReturnsAfter30Days(t *testing.T) {
	simulate(t, "user alice one offline\nuser bob two", func(r *run) {
		r.runSteps("import alice bob", "kill two for=12h", "move bob three", "15m")
		for range 6 {
			r.runSteps("jump 7d", "10m")
		}
		r.runSteps("12h", "jump 1d", "30m", "send alice bob", "15m") // A day is the longest pause between two fetches.
		r.checkReceivedCount("bob", 1)
	})
}
