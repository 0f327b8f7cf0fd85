package uptime_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

const day = 24 * time.Hour

func TestResumeCountsOnlyShortOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for offset, expected := range map[time.Duration]time.Duration{
			time.Minute: time.Minute, 40 * day: uptime.MaxCountedOutage, -3650 * day: uptime.MaxCountedOutage,
		} {
			last := time.Now()
			if counted := uptime.Resume(clock.New(clock.Settings{Offset: offset}), uptime.Reading{Time: last}).Now().Sub(last); counted != expected {
				t.Errorf("a wall clock offset of %v counts as %v, expected %v", offset, counted, expected)
			}
		}
	})
}

func TestSavedReadingFollowsElapsedTimeAndIgnoresSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{})
		start := f.Clock.Now()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go uptime.Run(ctx, f.Store, f.Clock, uptime.Resume(f.Clock, uptime.Reading{}), slog.New(slog.DiscardHandler)) //nolint:errcheck // It returns nil.
		f.Clock.Step(400 * day)
		time.Sleep(time.Hour)
		synctest.Wait()
		f.Clock.Jump(day)
		synctest.Wait()
		f.View(func(reader store.Reader) error {
			reading, err := uptime.Load(reader)
			if elapsed := reading.Time.Sub(start); elapsed != day+time.Hour {
				t.Errorf("the saved reading has advanced by %v, expected 25h", elapsed)
			}
			return err
		})
	})
}

func TestStopFinishesASaveThatIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{})
		start := f.Clock.Now()
		ctx, cancel := context.WithCancel(t.Context())
		stopped, release := make(chan error), make(chan struct{})
		go func() {
			stopped <- uptime.Run(ctx, f.Store, f.Clock, uptime.Resume(f.Clock, uptime.Reading{}), slog.New(slog.DiscardHandler))
		}()
		time.Sleep(time.Second)
		go f.Update(func(*store.Tx) error { <-release; return nil }) // The next save waits behind this one.
		time.Sleep(time.Second)
		f.Clock.Jump(day)
		synctest.Wait()
		cancel()
		synctest.Wait()
		close(release)
		if err := <-stopped; err != nil {
			t.Fatal(err)
		}
		f.View(func(reader store.Reader) error {
			reading, err := uptime.Load(reader)
			if elapsed := reading.Time.Sub(start); elapsed < day {
				t.Errorf("the saved reading has advanced by %v, expected at least 24h", elapsed)
			}
			return err
		})
	})
}
