package uptime_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

// runBriefly continues the stored history, and saves one reading.
func runBriefly(t *testing.T, f *mailboxtest.Fixture, epoch string) (history *uptime.History) {
	f.View(func(reader store.Reader) error {
		last, err := uptime.Load(reader)
		history = uptime.NewHistory(f.Clock, last, uptime.Startup{Epoch: epoch})
		return err
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go uptime.Run(ctx, f.Store, history, slog.New(slog.DiscardHandler)) //nolint:errcheck // It returns nil.
	synctest.Wait()
	return history
}

func TestRestartsCountOnlyTheirOwnOutage(t *testing.T) {
	for _, step := range []time.Duration{2 * day, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := mailboxtest.New(t, mailbox.Limits{})
			runBriefly(t, f, "first")
			f.Clock.Step(step)
			start := runBriefly(t, f, "first").ExpiryClock.Now()
			time.Sleep(time.Second)
			if counted := runBriefly(t, f, "first").ExpiryClock.Now().Sub(start); counted != time.Second {
				t.Errorf("after a clock step of %v, an outage of 1s counts as %v", step, counted)
			}
		})
	}
}

func TestLossOutlastsRestartsAndKeepsItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{})
		runBriefly(t, f, "first")
		var gaps []api.Gap
		for range 20 {
			time.Sleep(time.Hour)
			gaps = runBriefly(t, f, "restored").ListGaps()
		}
		expected := api.Gap{StartAgo: api.Duration(20 * time.Hour), EndAgo: api.Duration(19 * time.Hour), IsLoss: true}
		if len(gaps) != api.MaxGaps || gaps[0] != expected || slices.ContainsFunc(gaps[1:], func(gap api.Gap) bool { return gap.IsLoss }) {
			t.Errorf("the gaps are %+v, expected %d whose only loss is %+v", gaps, api.MaxGaps, expected)
		}
	})
}
