package ledger_test

import (
	"slices"
	"testing"

	"example.org/vostok/client"
)

const offlineSiblings = `
user alice one devices=2 offline
user bob two
contacts alice bob
`

func (r *run) syncSiblings() {
	for range 3 {
		r.runSteps("sync alice.0", "sync alice.1")
	}
}

func TestSiblingGetsMailThatARestoredRelayLost(t *testing.T) {
	for _, fault := range []string{"restore one", "rollback one", "erase one"} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, offlineSiblings, func(r *run) {
				r.runSteps("sync alice.0", "backup one", "send bob alice size=100000", "10s", "kill bob", "sync alice.0", "send alice.0 bob", fault, "10s")
				r.syncSiblings()
				history := r.listMessages("alice.1", client.MessageQuery{})
				hasFile := func(message client.Message) bool {
					return len(message.Attachments) == 1 && message.Attachments[0].Size == 100000
				}
				if len(history) != 2 || !slices.ContainsFunc(history, hasFile) || history[0].Outgoing == history[1].Outgoing {
					t.Errorf("the sibling has %+v, expected the file and the reply", history)
				}
			})
		})
	}
}

func TestRestoredDeviceGetsMailThatItHadAcknowledged(t *testing.T) {
	simulate(t, offlineSiblings+"user carol two\nknows carol alice", func(r *run) {
		r.runSteps("send bob alice", "sync alice.0", "sync alice.1", "backup alice.1", "send carol alice", "sync alice.0", "sync alice.1", "restore alice.1")
		r.syncSiblings()
		r.checkReceivedCount("alice.1", 2)
	})
}

func TestSiblingGetsMailFromARelayThatDied(t *testing.T) {
	simulate(t, offlineSiblings, func(r *run) {
		r.runSteps("sync alice.0", "send bob alice", "10s", "kill bob", "sync alice.0", "destroy one", "move alice.0 three", "11m")
		r.syncSiblings()
		r.checkReceivedCount("alice.1", 1)
	})
}

func TestEqualSiblingsExchangeOnlyDigests(t *testing.T) {
	simulate(t, "user alice one devices=2\nuser bob two\nuser carol two\ncontacts alice bob carol\ngroup club alice bob carol", func(r *run) {
		r.runSteps("send bob alice", "send alice.1 club", "1h")
		before := countEvents[client.MessageFetched](r, "alice.0")
		r.runSteps("jump 25h", "1h")
		if count := countEvents[client.MessageFetched](r, "alice.0") - before; count < 1 || count > 2 {
			t.Errorf("the devices exchanged %d mails in a day, expected at most one digest each, and at least one", count)
		}
	})
}

func TestSiblingGetsUnforwardedMailFromAUserOfTheNewRelay(t *testing.T) {
	simulate(t, offlineSiblings, func(r *run) {
		r.runSteps("move alice.0 two no_forward", "sync alice.1", "send bob alice", "10s", "kill bob", "sync alice.0", "kill alice.0", "destroy one", "sync alice.1")
		r.checkReceivedCount("alice.1", 1)
	})
}

func TestRepeatAfterARollbackHasTheSiblingsCopy(t *testing.T) {
	simulate(t, offlineSiblings, func(r *run) {
		r.runSteps("backup one", "send alice.0 bob stay=0s", "rollback one", "10s", "sync alice.0 stay=0s", "kill alice.0", "sync alice.1")
		if history := r.listMessages("alice.1", client.MessageQuery{}); len(history) != 1 {
			t.Errorf("the sibling has %+v, expected the sent message", history)
		}
	})
}
