// Package ledger_test checks in virtual time that a device finishes what it owes,
// whatever relays lose, and that its status says what is true.
package ledger_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest"
)

const relays = `
relay one
relay two
relay three
relay four
relay five
relay six
`

// run is a simulation with the events of its devices.
type run struct {
	*simtest.World
	t *testing.T

	mutex  sync.Mutex
	events map[string][]client.Event
}

// simulate runs script on the declared users and on six relays.
func simulate(t *testing.T, declarations string, script func(*run)) {
	t.Helper()
	simtest.RunText(t, relays+declarations, buildOptions(t, script))
}

func buildOptions(t *testing.T, script func(*run)) simtest.Options {
	r := &run{t: t, events: make(map[string][]client.Event)}
	return simtest.Options{
		OnEvent: func(device string, event client.Event) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.events[device] = append(r.events[device], event)
		},
		Script: func(w *simtest.World) {
			r.World = w
			time.Sleep(time.Minute) // Lets the online devices connect.
			script(r)
		},
	}
}

// runSteps runs steps one second apart. A step that is a duration waits that long.
func (r *run) runSteps(steps ...string) {
	r.t.Helper()
	for _, step := range steps {
		if duration, err := time.ParseDuration(step); err == nil {
			time.Sleep(duration)
			continue
		}
		if err := r.Do(step); err != nil {
			r.t.Logf("%s: %v", step, err)
		}
		time.Sleep(time.Second)
	}
}

func countEvents[Kind client.Event](r *run, device string) (count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range r.events[device] {
		if _, isKind := event.(Kind); isKind {
			count++
		}
	}
	return count
}

func queryClient[Result any](r *run, device string, query func(context.Context, *client.Client) (Result, error)) (result Result) {
	r.t.Helper()
	err := r.UseClient(device, func(ctx context.Context, c *client.Client) (err error) {
		result, err = query(ctx, c)
		return err
	})
	if err != nil {
		r.t.Errorf("%s: %v", device, err)
	}
	return result
}

func (r *run) listMessages(device string, query client.MessageQuery) []client.Message {
	r.t.Helper()
	return queryClient(r, device, func(_ context.Context, c *client.Client) ([]client.Message, error) { return c.ListMessages(query) })
}

func (r *run) getStatus(device string) client.Status {
	r.t.Helper()
	return queryClient(r, device, func(ctx context.Context, c *client.Client) (client.Status, error) { return c.GetStatus(ctx) })
}

func (r *run) checkReceivedCount(device string, expected int) {
	r.t.Helper()
	if count := len(r.listMessages(device, client.MessageQuery{IncomingOnly: true})); count != expected {
		r.t.Errorf("%s has received %d messages, expected %d", device, count, expected)
	}
}

func (r *run) checkSubmissionCount(device string, expected int) {
	r.t.Helper()
	if count := countEvents[client.MessageSubmitted](r, device); count != expected {
		r.t.Errorf("%s has made %d submissions, expected %d", device, count, expected)
	}
}

// checkDuration is exact, because the time is virtual.
func (r *run) checkDuration(step string, limit time.Duration) {
	r.t.Helper()
	start := time.Now()
	_ = r.Do(step) // A sync reports the relay that hangs.
	if elapsed := time.Since(start); elapsed > limit {
		r.t.Errorf("%q took %v, expected at most %v", step, elapsed, limit)
	}
}
