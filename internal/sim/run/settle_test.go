package run

import (
	"testing"

	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
)

func TestSettlingIgnoresOnlyDeliveriesThatALossExplains(t *testing.T) {
	isStopped := func(domain string) bool { return domain == "stopped.test" }
	losesData := func(domain string) bool { return domain != "intact.test" }
	for _, test := range []struct {
		domain                   string
		deferredCount, heldCount uint64
		expected                 bool
	}{
		{"stopped.test", 0, 0, true},
		{"restored.test", 2, 0, true},
		{"restored.test", 2, 1, false},
		{"restored.test", 1, 0, false},
		{"intact.test", 2, 0, false},
	} {
		status := relay.Status{
			QueuedDeliveries: 2, HeldAnnouncements: test.heldCount,
			Destinations: []relay.DestinationStatus{{Domain: test.domain, QueuedDeliveries: 2, DeferredDeliveries: test.deferredCount}},
		}
		if actual := isSettledDespiteLosses(status, isStopped, losesData); actual != test.expected {
			t.Errorf("isSettledDespiteLosses = %v for %+v", actual, test)
		}
	}
}

func TestSettlingWaitsForEveryUploadThatCanStillDeliver(t *testing.T) {
	isStopped := func(domain string) bool { return domain == "stopped.test" }
	losesData := func(domain string) bool { return domain == "restored.test" }
	for _, test := range []struct {
		pending  relay.PendingAnnouncements
		expected bool
	}{
		{relay.PendingAnnouncements{Domains: []string{"stopped.test"}, DecliningDomains: []string{"restored.test", "stopped.test"}}, true},
		{relay.PendingAnnouncements{Domains: []string{"stopped.test"}, ActiveCount: 1}, false},
		{relay.PendingAnnouncements{Domains: []string{"intact.test", "stopped.test"}}, false},
		{relay.PendingAnnouncements{Domains: []string{"restored.test"}}, false},
		{relay.PendingAnnouncements{DecliningDomains: []string{"intact.test"}}, false},
	} {
		if actual := isSettledDespiteLosses(relay.Status{ReleasedAnnouncements: 2, PendingAnnouncements: test.pending}, isStopped, losesData); actual != test.expected {
			t.Errorf("isSettledDespiteLosses = %v for %+v", actual, test)
		}
	}
}

func TestLeaderIsNotSettledBeforeItServes(t *testing.T) {
	var nodes []replica.NodeStatus
	for _, role := range []replica.Role{replica.RoleLeader, replica.RoleFollower, replica.RoleFollower} {
		nodes = append(nodes, replica.NodeStatus{Report: replica.Report{Role: role, Leader: 1}})
	}
	for _, test := range []struct {
		node                uint64
		isServing, expected bool
	}{{1, false, false}, {1, true, true}, {2, false, true}} {
		if actual := localnet.IsSettled(relay.Status{IsServing: test.isServing, Cluster: &replica.Status{Node: test.node, Nodes: nodes}}); actual != test.expected {
			t.Errorf("IsSettled = %v for %+v", actual, test)
		}
	}
}
