package run

import (
	"context"
	"errors"
	"log/slog"

	"example.org/vostok/internal/sim/host"
)

// runFaults returns when the last fault of the scenario has been undone.
func (r *runner) runFaults(ctx context.Context) error {
	if len(r.settings.Scenario.Faults) == 0 {
		return nil
	}
	users, err := host.Open(r.settings, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	users.FollowClock(r.clock, r.start)
	return errors.Join(r.faults.Run(ctx, r.clock, r.start, users), users.Close())
}
