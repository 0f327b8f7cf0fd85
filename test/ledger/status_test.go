package ledger_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client"
)

func TestStatusNamesADeadRelayAndSuggestsMoving(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		if status := r.getStatus("alice"); status.Problem != "" || len(status.Pending) > 0 {
			t.Errorf("a healthy status is %+v, expected no problem", status)
		}
		r.runSteps("destroy one silent")
		if status := r.getStatus("alice"); !strings.Contains(status.Problem, "vostok move") || status.Relays[0].FailingSince.IsZero() {
			t.Errorf("status is %+v, expected a failing relay and the advice to move", status)
		}
		r.runSteps("move alice three")
	})
}

func TestStatusNamesWhoIsPendingAndWhy(t *testing.T) {
	simulate(t, onlinePair+"user carol four\ncontacts alice carol", func(r *run) {
		r.runSteps("kill two for=10m", "move alice three now", "send alice bob", "send alice carol", "8m")
		pending := r.getStatus("alice").Pending
		if len(pending) != 1 || pending[0].Fingerprint != r.GetFingerprint("bob") || pending[0].UpdateReason == "" ||
			pending[0].MessageCount != 1 || !strings.Contains(pending[0].MessageReason, "unreachable") {
			t.Errorf("pending are %+v, expected bob with the update and one message", pending)
		}
		r.runSteps("20m")
		if pending := r.getStatus("alice").Pending; len(pending) > 0 {
			t.Errorf("pending are %+v after the outage, expected nobody", pending)
		}
	})
}

func TestFullMailboxIsShownToItsOwnerAndToTheSender(t *testing.T) {
	simulate(t, "relay small chat_quota=300000\nuser alice one\nuser bob small offline\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob size=100000", "send alice bob size=100000", "1m")
		if pending := r.getStatus("alice").Pending; len(pending) != 1 || !strings.Contains(pending[0].MessageReason, "full") {
			t.Errorf("the sender's pending contacts are %+v, expected one with a full mailbox", pending)
		}
		if problem := r.getStatus("bob").Problem; !strings.Contains(problem, "is full") {
			t.Errorf("the owner's problem is %q, expected a full mailbox", problem)
		}
	})
}

func TestStatusAndSyncRestartADrainThatARestoreHasLost(t *testing.T) {
	for _, fault := range []string{"restore one", "rollback one"} {
		for _, usesSync := range []bool{false, true} {
			simulate(t, "user alice one offline\nuser bob two offline", func(r *run) {
				r.runSteps("import bob alice", "backup one", "move alice three", "30m", fault, "10s")
				if usesSync {
					r.runSteps("sync alice")
				} else if status := r.getStatus("alice"); !status.Drains[0].Forwarding {
					t.Errorf("%s: status is %+v, expected forwarding", fault, status)
				}
				// Bob gets no update, and afterwards only a forward has his message.
				r.runSteps("send bob alice stay=0s", "5m", "destroy one", "sync alice")
				r.checkReceivedCount("alice", 1)
			})
		}
	}
}

func TestRunningDeviceRestartsALostDrain(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("backup one", "move alice three", "30m", "rollback one", "5m")
		if status, err := r.GetServer("one").GetStatus(context.Background()); err != nil || status.Drains != 1 {
			t.Errorf("the relay has %v drains and the error %v, expected 1", status.Drains, err)
		}
	})
}

func TestForgottenDrainIsNoLongerFetched(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("move alice three", "30m", "pause one")
		r.checkDuration("sync alice stay=0s", 10*time.Second)
		status := r.getStatus("alice")
		if status.Drains[0].Forwarding {
			t.Error("status says that a relay forwards that does not answer")
		}
		err := r.UseClient("alice", func(ctx context.Context, c *client.Client) error {
			if err := c.ForgetAddress(ctx, status.Addresses[0].String()); !errors.Is(err, client.ErrNotDraining) {
				t.Errorf("forgetting a current address gives %v, expected ErrNotDraining", err)
			}
			return c.ForgetAddress(ctx, status.Drains[0].Address.String())
		})
		if drains := r.getStatus("alice").Drains; err != nil || len(drains) > 0 {
			t.Errorf("the drains are %+v and the error is %v, expected none", drains, err)
		}
		r.checkDuration("sync alice stay=0s", 3*time.Second)
	})
}

func TestWaitUntilServedNeedsNoCallback(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("move alice three")
		status := queryClient(r, "alice", func(ctx context.Context, c *client.Client) (client.Status, error) { return c.WaitUntilServed(ctx, nil) })
		if status.State != client.ChangeStateServed {
			t.Errorf("state is %q, expected served", status.State)
		}
	})
}

func TestUpdateToAUserWhoMovesAfterTheirRelayEndedIsSentAgain(t *testing.T) {
	for name, steps := range map[string][]string{"shutdown": {"notice two in=2h suggest=three", "1h", "close two"}, "death": {"jump 5d", "1h", "destroy two"}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "user alice one\nuser bob two offline\ncontacts alice bob", func(r *run) {
				r.runSteps("move alice four", "30m", "close one")
				r.runSteps(steps...)
				r.runSteps("30m", "move bob three stay=0s", "30m", "sync bob stay=0s")
				if pending := r.getStatus("alice").Pending; len(pending) > 0 {
					t.Errorf("pending are %+v, expected nobody", pending)
				}
				if count := countEvents[client.MessageFetched](r, "bob.0"); count == 0 {
					t.Error("bob has fetched no update")
				}
			})
		})
	}
}
