package ledger_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/relay/counter"
)

// waitForMove returns how long device takes to learn that user is on relay, or an hour.
func (r *run) waitForMove(device, user, relay string) time.Duration {
	start := time.Now()
	for ; time.Since(start) < time.Hour; time.Sleep(time.Second) {
		contact := queryClient(r, device, func(_ context.Context, c *client.Client) (client.Contact, error) {
			return c.GetContact(r.GetFingerprint(user))
		})
		if len(contact.Addresses) == 0 || contact.Addresses[0].Domain() == relay+".test" {
			break
		}
	}
	return time.Since(start)
}

// The counter is that of the whole process, so no test of this package may be parallel.
func TestPendingContactsCauseNoLookupsUntilTheyMove(t *testing.T) {
	simulate(t, "user alice one\nuser bob one offline\nuser carol one offline\ncontacts alice bob carol", func(r *run) {
		countLookups := func(steps ...string) uint64 {
			before := counter.GetAll()["record_lookups"]
			r.runSteps(steps...)
			return counter.GetAll()["record_lookups"] - before
		}
		if count := countLookups("destroy one", "move alice two now", "20m"); count == 0 {
			t.Error("the pending contacts were not looked up")
		}
		if count := countLookups("1h"); count != 0 {
			t.Errorf("an hour without a move has cost %d lookups, expected none", count)
		}
		r.runSteps("move carol three stay=0s")
		if latency := r.waitForMove("alice", "carol", "three"); latency > 70*time.Second {
			t.Errorf("the move was found after %v, expected at most 70s", latency)
		}
		r.runSteps("move bob four stay=0s")
		if latency := r.waitForMove("alice", "bob", "four"); latency < 3*time.Minute || latency > 5*time.Minute {
			t.Errorf("the next move was found after %v, expected it to wait 4m for further ones", latency)
		}
	})
}

func TestWatchedMoveIsFoundAfterALossOfTheWatch(t *testing.T) {
	// A, B and C are the record relays of bob, and OWN is the relay of alice.
	for name, steps := range map[string][]string{
		"restart of the record relays":     {"kill A for=1s", "kill B for=1s", "kill C for=1s", "5s", "MOVE"},
		"restore of the record relay":      {"destroy A", "destroy B silent", "5m", "restore C", "10s", "MOVE"},
		"restore of the own relay":         {"restore OWN", "MOVE"},
		"partition from the record relays": {"partition OWN from=A for=9m", "partition OWN from=B for=9m", "partition OWN from=C for=9m", "MOVE", "9m"},
		"own relay that cannot connect":    {"add alice OTHER", "15m", "no_outbound OTHER", "2m", "MOVE"},
		"hidden move of the sender":        {"move alice OTHER no_forward", "1m", "pause OWN", "MOVE"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, "relay seven\nuser alice one\nuser bob one offline\nknows alice bob", func(r *run) {
				var records []string
				for _, domain := range r.getStatus("bob").RecordRelays {
					records = append(records, strings.TrimSuffix(domain, ".test"))
				}
				free := slices.DeleteFunc([]string{"two", "three", "four", "five", "six", "seven"}, func(relay string) bool { return slices.Contains(records, relay) })
				names := strings.NewReplacer("MOVE", "move bob "+free[2]+" stay=0s", "OWN", free[0], "OTHER", free[1], "A", records[0], "B", records[1], "C", records[2])
				for _, step := range append([]string{"destroy one", "move alice OWN now", "backup OWN", "backup C", "send alice bob", "30m"}, steps...) {
					r.runSteps(names.Replace(step))
				}
				latency := r.waitForMove("alice", "bob", free[2])
				if t.Log(latency); latency > 2*time.Minute {
					t.Errorf("the move was found after %v, expected at most 2m", latency)
				}
				r.runSteps("1m", "sync bob")
				r.checkReceivedCount("bob", 1)
			})
		})
	}
}
