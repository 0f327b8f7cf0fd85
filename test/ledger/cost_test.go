package ledger_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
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

func TestDeferredSubmissionBacksOff(t *testing.T) {
	for _, size := range []int{0, 600000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			var log lineCounter
			simtest.RunText(t, relays+onlinePair+fmt.Sprintf("0s full_disk one for=10m\n2m send alice bob size=%d", size), simtest.Options{Output: &log})
			if count := log.count.Load(); count == 0 || count > 25 {
				t.Errorf("the device has submitted %d times in 8 minutes, expected 1 to 25", count)
			}
		})
	}
}

// lineCounter counts the logged failures to submit.
type lineCounter struct{ count atomic.Int64 }

func (c *lineCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("submit messages")) {
		c.count.Add(1)
	}
	return len(line), nil
}
