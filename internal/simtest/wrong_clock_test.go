package simtest

import (
	"context"
	"testing"
	"time"

	"example.org/vostok/client"
)

// The clock is a year ahead before the device has mailed the order, which makes the drain overdue.
func TestDrainOfADeadRelayIsOrderedOnceTheClockIsRightAgain(t *testing.T) {
	const text = `
relay old
relay new
relay r2
relay r3
relay r4
user alice old
user bob r2 offline
contacts alice bob
0s      destroy old
0s      crash alice client.drain.before-request for=1m
1s      move alice new
30s     wrong_clock alice.0 8760h for=2m
`
	RunText(t, text, Options{Script: func(w *World) {
		time.Sleep(30 * time.Minute)
		if err := w.UseClient("alice", func(ctx context.Context, device *client.Client) error {
			status, err := device.GetStatus(ctx)
			if err == nil && status.State != client.ChangeStateServed {
				t.Errorf("the state is %q with the problem %q, expected %q", status.State, status.Problem, client.ChangeStateServed)
			}
			return err
		}); err != nil {
			t.Error(err)
		}
	}})
}
