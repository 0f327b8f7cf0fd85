package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client"
)

const onlinePair = `
user alice one
user bob two
contacts alice bob
`

const offlinePair = `
user alice one offline
user bob two offline
contacts alice bob
`

func TestHealthyChatIsSubmittedOnce(t *testing.T) {
	simulate(t, "user alice one devices=2\nuser bob two\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob", "move bob three", "send alice bob", "1h", "move alice four", "1h")
		r.checkReceivedCount("bob", 2)
		r.checkSubmissionCount("alice.0", 2)
		r.checkSubmissionCount("alice.1", 0)
	})
}

func TestChatQueuedOnALostRelayIsSentAgain(t *testing.T) {
	for _, fault := range []string{"destroy three", "destroy three silent", "erase three"} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, onlinePair, func(r *run) {
				r.runSteps("add alice three", "kill two for=2m", "send alice bob", "30s", fault, "15m")
				r.checkReceivedCount("bob", 1)
			})
		})
	}
}

func TestSiblingFinishesChatOfADeviceThatIsGone(t *testing.T) {
	simulate(t, "user alice one devices=2\nuser bob two\ncontacts alice bob", func(r *run) {
		r.runSteps("add alice three", "1m", "kill two for=20m", "send alice.0 bob", "destroy alice.0", "12m", "destroy three", "20m")
		r.checkReceivedCount("bob", 1)
	})
}

func TestChatBypassesARelayThatCannotConnectOut(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("add alice three", "30m", "no_outbound three", "reset three from=two", "send alice bob", "15m")
		r.checkReceivedCount("bob", 1)
	})
}

func TestOutageThatEndsReopensNothing(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("send alice bob", "1m", "kill two for=1h", "2h", "move bob three", "1h")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestCleanShutdownReopensNothing(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("send alice bob", "notice two in=2h suggest=three", "1m", "move bob three", "1h", "close two", "1h")
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestRefusalIsNotFinal(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("no_dns two for=20m", "reset two from=one", "send alice bob", "1h")
		r.checkReceivedCount("bob", 1)
		if sent := r.listMessages("alice", client.MessageQuery{}); len(sent) != 1 || sent[0].State != client.MessageStateSubmitted {
			t.Errorf("the sender has %+v, expected one submitted message", sent)
		}
		if count := countEvents[client.MessageFailed](r, "alice.0"); count > 1 {
			t.Errorf("the sender was told of %d failures, expected at most 1", count)
		}
	})
}

func TestSendAppliesAWaitingUpdateFirst(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("move bob three now", "5m", "destroy two", "send alice bob stay=0s", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestChatBetweenTwoMoversOffADeadRelayArrivesWithin30Seconds(t *testing.T) {
	for _, fault := range []string{"destroy one", "destroy one silent"} {
		for seed := range 3 {
			t.Run(fmt.Sprint(fault, seed), func(t *testing.T) {
				simulate(t, fmt.Sprintf("settings seed=%d\nuser alice one\nuser bob one\ncontacts alice bob", seed+1), func(r *run) {
					r.runSteps(fault, "move alice two", "move bob three")
					start := time.Now()
					for r.runSteps("send alice bob"); countEvents[client.MessageStored](r, "bob.0") == 0 && time.Since(start) < time.Hour; {
						time.Sleep(time.Second)
					}
					if latency := time.Since(start); latency > 30*time.Second {
						t.Errorf("the message took %v, expected at most 30s", latency)
					} else {
						t.Log(latency)
					}
				})
			})
		}
	}
}

func TestContactWhoMovesLateIsFoundWithinTheDeadline(t *testing.T) {
	simulate(t, "user alice one\nuser bob two offline\nknows alice bob", func(r *run) {
		r.runSteps("destroy two", "send alice bob", "9h", "move bob three", "20m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

// A move onto a record relay replaces it, but the contact's certificate still names it.
func TestLookupFindsTheListOnAReplacedRecordRelay(t *testing.T) {
	simulate(t, "relay seven\nuser alice one\nuser bob one offline\ncontacts alice bob", func(r *run) {
		var known []string
		for _, domain := range r.getStatus("bob").RecordRelays {
			known = append(known, strings.TrimSuffix(domain, ".test"))
		}
		remaining := slices.DeleteFunc([]string{"two", "three", "four", "five"}, func(relay string) bool { return slices.Contains(known, relay) })
		r.runSteps("destroy one", "move bob "+known[0]+" stay=0s", "destroy "+known[1], "destroy "+known[2])
		r.runSteps("move alice "+remaining[0], "send alice bob", "5m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestFrozenRelaySlowsNeitherSendsNorSync(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("add alice three", "30m", "pause three")
		r.checkDuration("send alice bob stay=0s", 5*time.Second)
		r.checkDuration("send alice bob stay=0s", 2*time.Second)
		r.checkDuration("sync alice stay=0s", 4*time.Second)
		r.runSteps("sync bob")
		r.checkReceivedCount("bob", 2)
	})
}

func TestChatThatDiedWithTheRecipientsRelayIsSentAgain(t *testing.T) {
	for name, declaration := range map[string]string{"contacts": "contacts alice bob", "stranger": "knows alice bob"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "user alice one\nuser bob two offline\n"+declaration, func(r *run) {
				r.runSteps("send alice bob", "1m", "destroy two", "move bob three", "45m", "sync bob")
				r.checkReceivedCount("bob", 1)
				r.checkSubmissionCount("alice.0", 2)
			})
		})
	}
}

func TestChatToAUserWhoMovesAfterTheShutdownIsSentAgain(t *testing.T) {
	simulate(t, "user alice one\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob", "notice two in=2h suggest=three", "1h", "close two", "30m", "move bob three", "30m", "sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestChatThatARestoreLostIsSentAgain(t *testing.T) {
	simulate(t, "user alice one\nuser bob two offline\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob", "10s", "backup two", "send alice bob", "1m", "restore two", "30m", "sync bob")
		r.checkReceivedCount("bob", 2)
		r.checkSubmissionCount("alice.0", 3)
	})
}

func TestResendSkipsABlockedContact(t *testing.T) {
	simulate(t, onlinePair, func(r *run) {
		r.runSteps("kill two for=2m", "send alice bob", "block alice bob", "destroy one", "move alice three retire_locator", "1h")
		stored := queryClient(r, "bob", func(_ context.Context, c *client.Client) (client.Contact, error) {
			return c.GetContact(r.GetFingerprint("alice"))
		})
		if slices.ContainsFunc(stored.Addresses, func(entry client.Address) bool { return entry.Domain() == r.GetDomain("three") }) {
			t.Errorf("the blocked contact stores %v, expected only the old address", stored.Addresses)
		}
		r.checkSubmissionCount("alice.0", 1)
	})
}

func TestSubmissionThatHangsOnTheOldRelayFollowsTheMove(t *testing.T) {
	simulate(t, "user alice one\nuser bob one\ncontacts alice bob", func(r *run) {
		r.runSteps("send alice bob", "destroy one silent", "move bob three")
		queryClient(r, "alice", func(ctx context.Context, c *client.Client) (client.Message, error) {
			return c.QueueDraft(ctx, client.Draft{Contact: r.GetFingerprint("bob"), Text: "hangs"})
		})
		for r.runSteps("move alice two"); countEvents[client.ChangeSaved](r, "alice.0") == 0; {
			time.Sleep(time.Second)
		}
		r.runSteps("send alice bob", "20s")
		r.checkReceivedCount("bob", 3)
	})
}

func TestDeviceThatSyncsDailyNoticesADeath(t *testing.T) {
	simulate(t, offlinePair, func(r *run) {
		r.runSteps("send alice bob stay=0s", "1m", "sync alice stay=0s", "move alice three", "30m", "destroy two", "move bob four")
		for range 3 {
			r.runSteps("jump 1d", "1h", "sync alice stay=0s")
		}
		r.runSteps("sync bob")
		r.checkReceivedCount("bob", 1)
	})
}

func TestChatThatTheCommonRelayLostIsSentAgain(t *testing.T) {
	// An empty relay has lost both messages.
	for fault, expectedSubmissionCount := range map[string]int{"restore one": 3, "rollback one": 3, "erase one": 4} {
		t.Run(fault, func(t *testing.T) {
			simulate(t, "user alice one\nuser bob one offline\ncontacts alice bob", func(r *run) {
				r.runSteps("send alice bob", "10s", "backup one", "send alice bob", "1m", fault, "5m", "sync bob", "20m", "sync bob")
				r.checkReceivedCount("bob", 2)
				r.checkSubmissionCount("alice.0", expectedSubmissionCount)
			})
		})
	}
}
