package ledger_test

import (
	"slices"
	"testing"
)

// addSecondAddress makes alice send through three, while her siblings also get their copies on one.
var addSecondAddress = []string{"add alice.0 three", "16m", "sync alice.1", "sync alice.1", "1m"}

// No mark confirms these rollbacks, and alice.1 gets its copy only from one.
func TestSiblingNoticesARollbackOfItsOwnRelay(t *testing.T) {
	const localRecipient = "user alice one devices=2 offline\nuser bob three offline\ncontacts alice bob"
	for name, scenario := range map[string]struct {
		declarations string
		steps        []string
	}{
		"queued chat":     {offlineSenderWithASibling, []string{"backup three", "kill two for=10m", "1m", "send alice.0 bob stay=0s"}},
		"written offline": {localRecipient, []string{"partition alice.0 for=2m", "send alice.0 bob stay=0s", "6m", "backup three", "1m", "sync alice.0 stay=0s"}},
		"slow sibling":    {localRecipient, []string{"wrong_clock alice.1 -10m for=3h", "backup three", "1m", "send alice.0 bob stay=0s"}},
		"slow sender":     {localRecipient, []string{"wrong_clock alice.0 -10m for=3h", "backup three", "1m", "send alice.0 bob stay=0s"}},
		"fast sender":     {localRecipient, []string{"wrong_clock alice.0 10m for=3h", "backup three", "1m", "send alice.0 bob stay=0s"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, scenario.declarations, func(r *run) {
				r.runSteps(slices.Concat(addSecondAddress, scenario.steps)...)
				r.runSteps("1m", "destroy alice.0", "rollback three", "20m", "online alice.1 for=1h", "50m", "sync bob")
				r.checkReceivedCount("bob", 1)
				r.checkSubmissionCount("alice.1", 1)
			})
		})
	}
}

// Carol's message is the last write before the crash, and so starts the gap.
func TestLosslessCrashRepeatsNoChatOfAnAccountWithTwoAddresses(t *testing.T) {
	for _, clockError := range []string{"alice.0 1s", "alice.0 3m", "alice.0 -3m", "alice.1 3m", "alice.1 -3m"} {
		t.Run(clockError, func(t *testing.T) {
			simulate(t, offlineSenderWithASibling+"\nuser carol three\nuser dave three\ncontacts carol dave", func(r *run) {
				r.runSteps(addSecondAddress...)
				r.runSteps("wrong_clock "+clockError+" for=3h", "send alice.0 bob stay=0s", "1m", "send alice.0 bob stay=0s", "5s", "send carol dave", "kill three for=5m")
				r.runSteps("partition alice.0 for=4m", "1m", "send alice.0 bob stay=0s", "4m", "5s", "send alice.0 bob stay=0s", "1m", "online alice.1 for=30m", "40m", "sync bob")
				r.checkReceivedCount("bob", 4)
				r.checkSubmissionCount("alice.1", 0)
			})
		})
	}
}

// The devices and the second relay are ahead of the relay that loses the message.
func TestSiblingNoticesARollbackOfItsSlowRelay(t *testing.T) {
	simulate(t, "user alice one devices=2 offline\nuser bob three offline\ncontacts alice bob", func(r *run) {
		r.runSteps(addSecondAddress...)
		r.runSteps("wrong_clock three -10m for=3h", "6m", "backup three", "1m", "send alice.0 bob stay=0s", "5m", "destroy alice.0", "partition three from=one for=2h")
		r.runSteps("rollback three", "20m", "online alice.1 for=1h", "50m", "sync bob")
		r.checkReceivedCount("bob", 1)
		r.checkSubmissionCount("alice.1", 1)
	})
}
