package simtest

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/relay/counter"
)

const moveCostSchedule = `
settings final_phase=15m
relay old
relay r1
relay r2
relay r3
relay r4
user alice old offline
user bob old offline devices=2
user carol old offline
user dave old offline
user erin old offline
contacts erin alice bob carol dave
0s  send erin carol
10s sync alice
10s sync bob
10s sync carol
10s sync dave
`

// measureMove moves user to a relay that has none of their records, unless target is set. It returns the
// increase of the counters of all relays together. The handshakes of links are left out.
func measureMove(w *World, user, target string) (counts map[string]uint64, moveErr error) {
	time.Sleep(time.Minute)
	requireNoError(w.UseClient(user, func(ctx context.Context, device *client.Client) error {
		status, err := device.GetStatus(ctx)
		if target == "" {
			target = slices.DeleteFunc([]string{"r1.test", "r2.test", "r3.test", "r4.test"}, func(domain string) bool { return slices.Contains(status.RecordRelays, domain) })[0]
		}
		before := counter.GetAll()
		_, moveErr = device.Move(ctx, target, client.MoveOptions{})
		time.Sleep(2 * time.Second) // The copy of the drain reaches the witnesses.
		counts = counter.GetAll()
		for name := range counts {
			counts[name] -= before[name]
		}
		return err
	}))
	counts["handshakes"] -= counts["link_handshakes"] / 2 // Both ends count those.
	return counts, moveErr
}

func TestMoveCostsTheRelaysTheExpectedOperations(t *testing.T) {
	names := []string{"handshakes", "https_requests", "imap_commands", "record_operations", "record_signature_checks", "transactions"}
	RunText(t, moveCostSchedule, Options{Script: func(w *World) {
		for _, test := range []struct {
			name, user, step string
			expected         []uint64
		}{
			{name: "one device", user: "alice", expected: []uint64{2, 4, 6, 18, 3, 10}},
			{name: "two devices", user: "bob", expected: []uint64{2, 5, 6, 21, 13, 13}},
			{name: "fetched mail", user: "carol", expected: []uint64{2, 5, 7, 18, 6, 11}},
			{name: "old relay down", user: "dave", step: "kill old", expected: []uint64{4, 8, 0, 10, 3}}, // The retries of the drain order take transactions too.
		} {
			if test.step != "" {
				requireNoError(w.Do(test.step))
			}
			counts, err := measureMove(w, test.user, "")
			requireNoError(err)
			for index, expected := range test.expected {
				if name := names[index]; counts[name] != expected {
					t.Errorf("%s: the move has cost %d %s, expected %d", test.name, counts[name], name, expected)
				}
			}
		}
	}})
}

// The first holder of a burst gets the second version too, on the connection that has fetched its mail.
func TestSecondMoveOfABurstUploadsOnTheOpenIMAPConnection(t *testing.T) {
	RunText(t, moveCostSchedule, Options{Script: func(w *World) {
		_, firstErr := measureMove(w, "alice", "r1.test")
		counts, err := measureMove(w, "alice", "r2.test")
		if err = errors.Join(firstErr, err); err != nil || counts["imap_commands"] != 14 || counts["uploads"] != 2 {
			t.Errorf("the move has returned %v after %d IMAP commands and %d uploads, expected 14 and 2", err, counts["imap_commands"], counts["uploads"])
		}
	}})
}

// Otherwise each attempt at an overloaded target would hold a connection to the relay that everybody leaves.
func TestMoveToASilentRelayCostsTheOldOneNothing(t *testing.T) {
	RunText(t, moveCostSchedule+"30s pause r1 for=5m", Options{Script: func(w *World) {
		counts, err := measureMove(w, "alice", "r1.test")
		if _, isSignUpError := errors.AsType[*move.SignUpError](err); !isSignUpError || counts["handshakes"] != 0 || counts["imap_commands"] != 0 {
			t.Errorf("the move has returned %v after %d handshakes and %d IMAP commands, expected a failed sign-up and none", err, counts["handshakes"], counts["imap_commands"])
		}
	}})
}

// Each former relay gets one connection, which also carries its proof of identity. No record is read through a relay
// that holds the burst, because it gets the upload in any case.
func TestMoveCostsOneConnectionAndNoRecordReadPerDrain(t *testing.T) {
	RunText(t, moveCostSchedule, Options{Script: func(w *World) {
		for index, target := range []string{"r1.test", "r2.test", "r3.test", "r4.test"} {
			counts, err := measureMove(w, "alice", target)
			if expected := uint64(index + 2); err != nil || counts["handshakes"] != expected || counts["record_reads"] != 1 {
				t.Errorf("the move to %s has returned %v after %d handshakes and %d record reads, expected %d and 1", target, err, counts["handshakes"], counts["record_reads"], expected)
			}
		}
	}})
}
