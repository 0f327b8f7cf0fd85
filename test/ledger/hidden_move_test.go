package ledger_test

import (
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
)

func TestHiddenMovesRepeatNoFetchedChat(t *testing.T) {
	for _, option := range []string{"no_forward", "retire_locator"} {
		t.Run(option, func(t *testing.T) {
			simulate(t, offlineRecipient, func(r *run) {
				for _, relay := range []string{"three", "four", "five"} {
					r.runSteps("send alice bob", "1m", "sync bob", "move bob "+relay+" "+option, "40m")
				}
				r.checkSubmissionCount("alice.0", 3)
				r.checkReceivedCount("bob", 3)
			})
		})
	}
}

// A query with the earlier ID would show two that the new address is alice's, so she asks through her former one.
func TestSenderWhoHidesRepeatsNoFetchedChatToTheFormerRelay(t *testing.T) {
	simulate(t, "user alice two\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob", "1m", "sync bob", "move alice three no_forward", "40m", "jump 16d", "40m", "jump 60d", "40m")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestKnownIssueHiddenMoveRepeatsUnconfirmedMail(t *testing.T) {
	t.Run("chat that outlasts the drain", checkChatAfterAHiddenDrain)
	t.Run("an update that is fetched after the move", checkUpdateAfterAHiddenMove)
}

// Only a copy of the fetched index from before the move reaches the new address. A later one would
// let the former relay close deliveries.
func checkUpdateAfterAHiddenMove(t *testing.T) {
	simulate(t, "user alice one\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("move alice three", "4m", "move bob four no_forward", "10m", "sync bob", "45m")
		counts := r.getStatus("alice").Contacts
		knownissue.ExpectFailure(t, counts.Redirected == 0, "the contacts are %+v, expected no redirected one", counts)
	})
}

// After the drain, only a new ID can show that it is fetched.
func checkChatAfterAHiddenDrain(t *testing.T) {
	simulate(t, "user alice two\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob", "1m", "move alice three no_forward", "40m", "jump 16d", "40m")
		r.checkSubmissionCount("alice.0", 1)
		r.runSteps("jump 20d", "40m", "jump 20d", "40m", "sync bob")
		count := countEvents[client.MessageSubmitted](r, "alice.0")
		knownissue.ExpectFailure(t, count == 1, "alice.0 has made %d submissions, expected 1", count)
		r.checkSubmissionCount("alice.0", 2)
		r.checkReceivedCount("bob", 1)
	})
}
