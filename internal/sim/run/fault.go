package run

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"slices"

	"example.org/vostok/internal/relay/server"
	"example.org/vostok/internal/sim/host"
	"example.org/vostok/internal/sim/localnet"
)

func (r *runner) isSettled(status server.Status) bool {
	if len(r.result.LostHosts) > 0 && status.Cluster != nil && status.Cluster.Nodes[status.Cluster.Node-1].Leader != 0 {
		status.Cluster = nil // A lost node does not return.
	}
	return isSettledDespiteLosses(status, func(domain string) bool {
		return r.users.IsStopped(domain) || slices.Contains(r.getLostRelays(), domain)
	}, r.faults.LosesData)
}

// isSettledDespiteLosses ignores what stays queued for days: mail for relays that
// are gone, and updates for offline users whose accounts a relay has lost with its disk.
func isSettledDespiteLosses(status server.Status, isStopped, losesData func(domain string) bool) bool {
	for _, destination := range status.Destinations {
		var ignoredCount uint64
		if isStopped(destination.Domain) {
			ignoredCount = destination.QueuedDeliveries
		} else if losesData(destination.Domain) {
			ignoredCount = destination.DeferredDeliveries
		}
		if ignoredCount > 0 {
			status.QueuedDeliveries -= min(ignoredCount, status.QueuedDeliveries)
			status.ReleasedAnnouncements = 0 // Their other recipients are in the queue.
		}
	}
	return localnet.IsSettled(status)
}

// shareJoinFiles returns the files of the one host that has any.
func (r *runner) shareJoinFiles(ctx context.Context, files []server.JoinFile) (shared []server.JoinFile, err error) {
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
