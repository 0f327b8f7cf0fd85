package schedule

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

// fixture is a schedule whose handler reports each committed reference.
type fixture struct {
	t        *testing.T
	store    *store.Store
	clock    *clock.Clock
	fired    chan string
	schedule *Schedule
	stop     func()
	// failure, if set, decides whether the handler fails.
	failure func(reference string) error
}

func newFixture(t *testing.T, failure func(string) error) *fixture {
	database, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, store: database, clock: clock.System(), fired: make(chan string, 1000), failure: failure}
	f.start()
	t.Cleanup(func() {
		f.stop()
		if err := database.Close(); err != nil {
			t.Error(err)
		}
	})
	return f
}

func (f *fixture) start() {
	f.schedule = New(f.store, f.clock, slog.New(slog.DiscardHandler), store.TableRelay, func(tx *store.Tx, reference []byte) error {
		tx.OnCommit(func() { f.fired <- string(reference) })
		if f.failure != nil {
			return f.failure(string(reference))
		}
		return nil
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	stopped := make(chan struct{})
	go func() { _ = f.schedule.Run(ctx); close(stopped) }()
	f.stop = func() { cancel(); <-stopped }
}

func (f *fixture) addTimers(delay time.Duration, references ...string) {
	f.t.Helper()
	dueAt := f.clock.Now().Add(delay)
	err := f.store.Update(f.t.Context(), func(tx *store.Tx) error {
		for _, reference := range references {
			f.schedule.Add(tx, dueAt, []byte(reference))
		}
		return nil
	})
	if err != nil {
		f.t.Fatal(err)
	}
}

// requireFired checks that the next timers to fire are expected, in any order.
func (f *fixture) requireFired(expected ...string) {
	f.t.Helper()
	remaining := map[string]bool{}
	for _, reference := range expected {
		remaining[reference] = true
	}
	for range expected {
		select {
		case reference := <-f.fired:
			if !remaining[reference] {
				f.t.Fatalf("timer %q fired, expected one of %v", reference, remaining)
			}
			delete(remaining, reference)
		case <-time.After(time.Minute):
			f.t.Fatalf("timers %v did not fire", remaining)
		}
	}
}

func TestTimersFireOnceInOrderAcrossRestart(t *testing.T) {
	f := newFixture(t, nil)
	var references []string
	for index := range 5 * defaultBatchSize {
		references = append(references, fmt.Sprint(index))
	}
	f.addTimers(2*time.Hour, "late", "late")
	f.addTimers(time.Hour, references...)
	f.addTimers(-time.Hour, "overdue")
	f.requireFired("overdue")
	f.clock.Jump(time.Hour)
	f.requireFired(references...)
	f.stop()
	f.start()
	f.clock.Jump(time.Hour)
	f.requireFired("late")
	f.addTimers(0, "last")
	f.requireFired("last")
}

func TestFailingHandlerBlocksNoOtherTimerAndIsRetried(t *testing.T) {
	var hasFailed bool
	f := newFixture(t, func(reference string) error {
		if reference == "failing" && !hasFailed {
			hasFailed = true
			return errors.New("injected failure")
		}
		return nil
	})
	f.addTimers(0, "failing")
	for index := range 2 { // The second is in a later batch than the failure.
		f.addTimers(0, fmt.Sprint(index))
		f.requireFired(fmt.Sprint(index))
	}
	f.clock.Jump(retryDelay + time.Second)
	f.requireFired("failing")
}
