package run

import (
	"testing"
	"time"

	"example.org/vostok/internal/relay/replica"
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

func TestUploadsAreStalledOnlyWithoutProgress(t *testing.T) {
	var stalls stallDetector
	start := time.Now()
	for _, step := range []struct {
		count    uint64
		elapsed  time.Duration
		expected bool
	}{{5, 0, false}, {4, stallTimeout, false}, {4, stallTimeout + time.Second, false}, {4, 2 * stallTimeout, true}} {
		stalls.isStalled(relay.Status{Domain: "a.test", Cluster: &replica.Status{}}, start.Add(step.elapsed))
		if actual := stalls.isStalled(relay.Status{Domain: "a.test", ReleasedAnnouncements: step.count}, start.Add(step.elapsed)); actual != step.expected {
			t.Errorf("isStalled is %t at %+v", actual, step)
		}
	}
}
