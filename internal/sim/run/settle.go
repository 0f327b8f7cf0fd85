package run

import (
	"slices"

	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
)

func (r *runner) isSettled(status relay.Status) bool {
	if slices.Contains(r.getLostRelays(), status.Domain) {
		return true // This is the last of its three nodes.
	}
	if len(r.result.LostHosts) > 0 && status.Cluster != nil && localnet.HasLeader(status) {
		status.Cluster = nil // A lost node does not return.
	}
	isStopped := func(domain string) bool {
		return r.users.IsStopped(domain) || slices.Contains(r.getLostRelays(), domain)
	}
	return isSettledDespiteLosses(status, isStopped, r.faults.LosesData)
}

// isSettledDespiteLosses ignores what stays queued or held for days: mail for relays that
// are gone, and for offline users whose accounts a relay has lost with its disk.
func isSettledDespiteLosses(status relay.Status, isStopped, losesData func(domain string) bool) bool {
	for _, destination := range status.Destinations {
		if isStopped(destination.Domain) && destination.QueuedDeliveries > 0 {
			status.QueuedDeliveries -= min(destination.QueuedDeliveries, status.QueuedDeliveries)
			status.DrainBacklogs = 0 // The window of a drain to that relay stays full.
		} else if losesData(destination.Domain) {
			status.QueuedDeliveries -= min(destination.DeferredDeliveries, status.QueuedDeliveries)
		}
	}
	isRunning := func(domain string) bool { return !isStopped(domain) }
	isIntact := func(domain string) bool { return !isStopped(domain) && !losesData(domain) }
	pending := status.PendingAnnouncements
	if pending.ActiveCount == 0 && !slices.ContainsFunc(pending.Domains, isRunning) && !slices.ContainsFunc(pending.DecliningDomains, isIntact) {
		status.ReleasedAnnouncements = 0
	}
	return localnet.IsSettled(status)
}
