package simtest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
)

// chatTimings has the worst latencies of the messages that it has sent.
type chatTimings struct {
	mutex sync.Mutex
	// startTimes has the messages that have not arrived, by text.
	startTimes           map[string]time.Time
	maxSend, maxDelivery time.Duration
}

func (c *chatTimings) recordEvent(_ string, event client.Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stored, isStored := event.(client.MessageStored); isStored && !c.startTimes[stored.Message.Text].IsZero() {
		c.maxDelivery = max(c.maxDelivery, time.Since(c.startTimes[stored.Message.Text]))
		delete(c.startTimes, stored.Message.Text)
	}
}

func (c *chatTimings) sendMessage(t *testing.T, w *World, sender, recipient string) {
	start := time.Now()
	text := fmt.Sprint(sender, " to ", recipient, " at ", start)
	c.mutex.Lock()
	c.startTimes[text] = start
	c.mutex.Unlock()
	var message client.Message
	if err := w.UseClient(sender, func(ctx context.Context, device *client.Client) (err error) {
		message, err = device.Send(ctx, w.GetFingerprint(recipient), text)
		return err
	}); err != nil || message.State == client.MessageStateQueued {
		t.Errorf("send of %q returned state %q and error %v, expected a submitted message", text, message.State, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxSend = max(c.maxSend, time.Since(start))
}

// The senders are a running device, a command line and a user of another relay. Their recipients
// are idle, and are connected to different nodes.
func TestFailedNodeDelaysChatBriefly(t *testing.T) {
	const setup = `settings final_phase=5m no_record_relays
relay home nodes=3
relay other
user running home
user command home offline
user remote other
user first home
user second home
user third home
user far other
contacts running first far
contacts command second
contacts remote third
`
	const maxSend, hungNodeDelay = 5 * time.Second, 45 * time.Second
	for name, test := range map[string]struct {
		faults      []string
		maxDelivery time.Duration
	}{
		"paused leader":     {[]string{"pause home.leader", "pause home.leader", "pause home.leader"}, hungNodeDelay},
		"each node paused":  {[]string{"pause home.0", "pause home.1", "pause home.2"}, hungNodeDelay},
		"each node cut off": {[]string{"partition home.0", "partition home.1", "partition home.2"}, hungNodeDelay},
		"leader is killed":  {[]string{"kill home.leader", "kill home.leader", "kill home.leader"}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			timings := &chatTimings{startTimes: map[string]time.Time{}}
			RunText(t, setup, Options{OnEvent: timings.recordEvent, Script: func(w *World) {
				for round, fault := range test.faults {
					time.Sleep(20 * time.Second)
					var senders sync.WaitGroup
					for _, pair := range [][2]string{{"running", "first"}, {"running", "far"}, {"command", "second"}, {"remote", "third"}} {
						senders.Go(func() {
							for range 5 {
								timings.sendMessage(t, w, pair[0], pair[1])
								time.Sleep(300 * time.Millisecond)
							}
						})
					}
					// The fault meets another step of the sends in each round.
					time.Sleep(time.Second + time.Duration(round)*170*time.Millisecond)
					if err := w.Do(fault + " for=70s"); err != nil {
						t.Error(err)
					}
					senders.Wait()
					time.Sleep(70 * time.Second)
				}
			}})
			t.Logf("slowest send %v, slowest delivery %v", timings.maxSend, timings.maxDelivery)
			if len(timings.startTimes) > 0 || timings.maxSend > maxSend || timings.maxDelivery > test.maxDelivery {
				t.Errorf("%d messages are missing, a send took %v and a delivery %v, expected 0, at most %v and at most %v",
					len(timings.startTimes), timings.maxSend, timings.maxDelivery, maxSend, test.maxDelivery)
			}
		})
	}
}
