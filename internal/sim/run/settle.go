package run

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
)

// stallTimeout exceeds a lease and a round, after which an upload that can make progress has.
const stallTimeout = 150 * time.Second

// stallDetector finds the relays whose released uploads wait for recipients that are gone.
// It is safe for concurrent use.
type stallDetector struct {
	mutex sync.Mutex
	// counts has the last number of released uploads of each relay, and since when.
	counts map[string]stalledCount
}

type stalledCount struct {
	count uint64
	since time.Time
}

// isStalled reports whether the number of released uploads has been constant for stallTimeout.
func (s *stallDetector) isStalled(status relay.Status, now time.Time) bool {
	if status.Cluster != nil && !status.IsServing {
		return false // A follower reports no uploads, which must not count as progress.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.counts == nil {
		s.counts = map[string]stalledCount{}
	}
	if last := s.counts[status.Domain]; last.count != status.ReleasedAnnouncements {
		s.counts[status.Domain] = stalledCount{status.ReleasedAnnouncements, now}
	}
	return now.Sub(s.counts[status.Domain].since) >= stallTimeout
}

// startStallSampling feeds the stall detector of a run that can lose a relay, until stop is called.
// Otherwise all hosts would wait for stallTimeout after the schedule, and again for each relay that had still made progress.
func (r *runner) startStallSampling(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	canLoseRelay := len(r.options.Hosts) > 1 || slices.ContainsFunc(localnet.ListDomains(r.settings.Scenario.Relays.Count), r.users.IsStopped)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for canLoseRelay && r.clock.Sleep(ctx, stallTimeout/5) == nil {
			// The wait for the relays to settle reports a relay that has failed.
			_ = r.relays.VisitStatus(ctx, func(status relay.Status) { r.stalls.isStalled(status, r.clock.Now()) })
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

func (r *runner) isSettled(status relay.Status) bool {
	if slices.Contains(r.getLostRelays(), status.Domain) {
		return true // This is the last of its three nodes.
	}
	hasLostHost := len(r.result.LostHosts) > 0
	if hasLostHost && status.Cluster != nil && status.Cluster.Nodes[status.Cluster.Node-1].Leader != 0 {
		status.Cluster = nil // A lost node does not return.
	}
	isStopped := func(domain string) bool {
		return r.users.IsStopped(domain) || slices.Contains(r.getLostRelays(), domain)
	}
	// A holder keeps the recipients on a relay that is gone for 30 days. After a scheduled
	// loss, another holder may still take over until the deadline for reach, at 5/2 of a hold.
	if now := r.clock.Now(); status.ReleasedAnnouncements > 0 && r.stalls.isStalled(status, now) {
		hasLoss := slices.ContainsFunc(localnet.ListDomains(r.settings.Scenario.Relays.Count), func(domain string) bool {
			return r.users.IsStopped(domain) || r.faults.LosesData(domain)
		})
		if hasLoss && now.After(r.start.Add(r.getPeriods().PeakEnd+r.getHold()*3/2)) || !hasLoss && hasLostHost {
			status.ReleasedAnnouncements = 0
		}
	}
	return isSettledDespiteLosses(status, isStopped, r.faults.LosesData)
}

// isSettledDespiteLosses ignores what stays queued for days: mail for relays that
// are gone, and for offline users whose accounts a relay has lost with its disk.
func isSettledDespiteLosses(status relay.Status, isStopped, losesData func(domain string) bool) bool {
	for _, destination := range status.Destinations {
		if isStopped(destination.Domain) {
			status.QueuedDeliveries -= min(destination.QueuedDeliveries, status.QueuedDeliveries)
			status.DrainBacklogs = 0 // The window of a drain to that relay stays full.
		} else if losesData(destination.Domain) {
			status.QueuedDeliveries -= min(destination.DeferredDeliveries, status.QueuedDeliveries)
		}
	}
	return localnet.IsSettled(status)
}
