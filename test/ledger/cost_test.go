package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
)

// The round trip is 60 ms. Virtual time counts round trips and timers, but no CPU time.
func TestDeviceSubmits50MessagesPerSecond(t *testing.T) {
	const messageCount = 200
	for name, send := range map[string]func(context.Context, *client.Client, client.Draft, *sync.WaitGroup){
		"queued": func(ctx context.Context, c *client.Client, draft client.Draft, _ *sync.WaitGroup) {
			if _, err := c.QueueDraft(ctx, draft); err != nil {
				t.Error(err)
			}
		},
		"concurrent": func(ctx context.Context, c *client.Client, draft client.Draft, senders *sync.WaitGroup) {
			senders.Go(func() {
				if sent, err := c.SendDraft(ctx, draft); err != nil || sent.State != client.MessageStateSubmitted {
					t.Errorf("SendDraft returns the state %q and %v, expected a submitted message", sent.State, err)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, onlinePair, func(r *run) {
				start := time.Now()
				queryClient(r, "alice", func(ctx context.Context, c *client.Client) (any, error) {
					var senders sync.WaitGroup
					defer senders.Wait()
					for index := range messageCount {
						send(ctx, c, client.Draft{Contact: r.GetFingerprint("bob"), Text: fmt.Sprint(index)}, &senders)
					}
					return nil, nil
				})
				for countEvents[client.MessageSubmitted](r, "alice.0") < messageCount && time.Since(start) < time.Minute {
					time.Sleep(10 * time.Millisecond)
				}
				rate := messageCount / time.Since(start).Seconds()
				if t.Logf("%.0f messages per second", rate); rate < 50 {
					t.Error("expected at least 50")
				}
				r.runSteps("1m")
				r.checkReceivedCount("bob", messageCount)
			})
		})
	}
}
