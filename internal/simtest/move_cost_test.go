package simtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/relay/counter"
)

// The counts are those of all relays together, for a move to a relay that has none of the user's records.
func TestMoveCostsTheRelaysTheExpectedOperations(t *testing.T) {
	const text = `
settings final_phase=15m
relay old
relay r1
relay r2
relay r3
relay r4
user alice old offline
user bob old offline devices=2
user carol old offline
contacts carol alice bob
0s sync alice
0s sync bob
`
	names := []string{"handshakes", "https_requests", "imap_commands", "record_operations", "record_signature_checks", "transactions"}
	expectedByUser := map[string][]uint64{"alice": {2, 3, 5, 13, 12, 8}, "bob": {2, 3, 5, 16, 12, 8}}
	RunText(t, text, Options{Script: func(w *World) {
		for _, user := range []string{"alice", "bob"} {
			time.Sleep(time.Minute)
			var before map[string]uint64
			requireNoError(w.UseClient(user, func(ctx context.Context, device *client.Client) error {
				status, err := device.GetStatus(ctx)
				if err != nil {
					return err
				}
				targets := slices.DeleteFunc([]string{"r1.test", "r2.test", "r3.test", "r4.test"}, func(domain string) bool { return slices.Contains(status.RecordRelays, domain) })
				before = counter.GetAll()
				_, err = device.Move(ctx, targets[0], client.MoveOptions{})
				return err
			}))
			after := counter.GetAll()
			after["handshakes"] -= (after["link_handshakes"] - before["link_handshakes"]) / 2 // Both ends count those.
			for index, name := range names {
				if count, expected := after[name]-before[name], expectedByUser[user][index]; count != expected {
					t.Errorf("the move of %s has cost %d %s, expected %d", user, count, name, expected)
				}
			}
		}
	}})
}
