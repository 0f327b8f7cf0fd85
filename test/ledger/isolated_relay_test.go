package ledger_test

import (
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/knownissue"
)

// The two users share no host that still runs.
func TestKnownIssueMoversOffADeadRelayWithoutRecordRelaysLoseEachOther(t *testing.T) {
	simulate(t, "settings no_record_relays\nuser alice one\nuser bob one\ncontacts alice bob", func(r *run) {
		r.runSteps("destroy one", "move alice two", "move bob three", "send alice bob")
		time.Sleep(time.Hour)
		knownissue.ExpectFailure(t, countEvents[client.MessageStored](r, "bob.0") > 0, "the message has not arrived")
	})
}
