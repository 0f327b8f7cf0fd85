package move_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

// Carol knows only the first address, whose drain must not keep its dead target.
func TestFurtherMoveRetargetsTheDrainOfAForgottenAddress(t *testing.T) {
	for name, faults := range map[string][]string{"request": {"destroy new"}, "order by mail": {"destroy new", "kill old for=2m"}, "hung relay": {"destroy new", "pause old for=2m"}} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, offlineMover, simtest.Options{Script: func(w *simtest.World) {
				runSteps(t, w, "move alice new")
				forgotten := getStatus(t, w, "alice").Drains[0].Address
				err := w.UseClient("alice", func(ctx context.Context, profile *client.Client) error {
					return profile.ForgetAddress(ctx, forgotten.String())
				})
				runSteps(t, w, faults...)
				runSteps(t, w, "move alice second", "send carol alice stay=0s", "destroy carol")
				time.Sleep(30 * time.Minute)
				runSteps(t, w, "sync alice")
				err = errors.Join(err, w.UseClient("alice", func(_ context.Context, profile *client.Client) error {
					messages, err := profile.ListMessages(client.MessageQuery{})
					if len(messages) != 1 {
						t.Errorf("alice has %d messages, expected 1", len(messages))
					}
					return err
				}))
				if err != nil {
					t.Error(err)
				}
			}})
		})
	}
}

// The duration is in virtual time, so it does not depend on the machine.
func TestMoveSkipsTheHungRelayOfAForgottenAddress(t *testing.T) {
	const maxDuration = 5 * time.Second
	runScriptWithoutVerdict(t, offlineMover, func(w *simtest.World) {
		runSteps(t, w, "move alice new")
		time.Sleep(30 * time.Minute)
		forgotten := getStatus(t, w, "alice").Drains[0].Address
		err := w.UseClient("alice", func(ctx context.Context, profile *client.Client) error {
			return profile.ForgetAddress(ctx, forgotten.String())
		})
		if err != nil {
			t.Error(err)
		}
		runSteps(t, w, "pause old")
		start := time.Now()
		runSteps(t, w, "move alice second stay=0s")
		elapsed := time.Since(start)
		if elapsed > maxDuration {
			t.Errorf("the move took %v, expected at most %v", elapsed, maxDuration)
		}
	})
}
