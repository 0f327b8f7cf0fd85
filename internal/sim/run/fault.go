package run

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"

	"example.org/vostok/internal/sim/host"
	"example.org/vostok/relay"
)

// shareJoinFiles returns the files of the one host that has any.
func (r *runner) shareJoinFiles(ctx context.Context, files []relay.JoinFile) (shared []relay.JoinFile, err error) {
	var proposal []byte
	if files != nil {
		if proposal, err = json.Marshal(files); err != nil {
			return nil, err
		}
	}
	chosen, err := r.computeMaximum(ctx, string(proposal))
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(chosen), &shared)
	return shared, err
}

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
