package ledger_test

import "testing"

func TestRestoredMailboxIsAcknowledgedAgain(t *testing.T) {
	simulate(t, "relay small chat_quota=100000\nuser alice one\nuser bob small offline\ncontacts alice bob", func(r *run) {
		r.runSteps("sync bob", "send alice bob size=30000", "10s", "backup small", "sync bob", "restore small", "1m", "sync bob")
		r.runSteps("send alice bob size=30000", "1m", "sync bob")
		r.checkReceivedCount("bob", 2)
	})
}
