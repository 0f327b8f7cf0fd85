package backlog

import (
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const roundTripTime = 2 * time.Millisecond

// BenchmarkForward drains the mailboxes of one relay to a three-node relay, with
// roundTripTime between all processes. One iteration is one stored update, which
// is forwarded as a message with one recipient. "queued" measures the link alone:
// the receiver returns to the whole backlog. In "live" it is up throughout, so the
// time includes reading the mailboxes. PROFILE_DIR receives CPU profiles.
func BenchmarkForward(b *testing.B) {
	b.Run("queued", func(b *testing.B) { measureForwarding(b, true) })
	b.Run("live", func(b *testing.B) { measureForwarding(b, false) })
}

func measureForwarding(b *testing.B, isQueuedFirst bool) {
	if b.N == 1 {
		return // the harness's trial run
	}
	sender, receiver := buildLogin(0, 0).Address.Domain(), buildLogin(1, 0).Address.Domain()
	processes := createRelays(b, 2, receiver)
	for _, node := range slices.Concat(processes.ListNodes(sender), processes.ListNodes(receiver)) {
		require.NoError(b, node.ExposeToLinkFaults())
	}
	relays := startRelays(b, processes)
	for _, node := range processes.ListNodes(receiver) {
		_, err := processes.AddLinkFault(localnet.LinkFault{Name: node.Name(), PropagationDelay: roundTripTime / 2})
		require.NoError(b, err)
	}
	sendUploads(b, relays, b.N/uploadSize, func() address.Address {
		return buildLogin(0, drawSkewedIndex(ownerCount)).Address
	})
	require.NoError(b, processes.WaitUntilSettled(b.Context()))
	forwardCount := countMail(b, relays, 0)

	if isQueuedFirst {
		require.NoError(b, processes.Kill(receiver))
		startDrains(b, relays)
		for countQueued(b, processes) < forwardCount {
			time.Sleep(100 * time.Millisecond)
		}
		var starts errgroup.Group
		for _, node := range processes.ListNodes(receiver) {
			starts.Go(func() error { return node.Start(b.Context()) })
		}
		require.NoError(b, starts.Wait())
		for countQueued(b, processes) == forwardCount {
			time.Sleep(10 * time.Millisecond)
		}
	}
	profileDirectory := os.Getenv("PROFILE_DIR")
	if profileDirectory != "" {
		require.NoError(b, processes.StartCPUProfiles(b.Context(), profileDirectory, "forward"))
	}
	start, timedCount := time.Now(), forwardCount
	if isQueuedFirst {
		timedCount = countQueued(b, processes)
	} else {
		startDrains(b, relays)
	}
	for hasPendingForwards(b, processes) {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(float64(timedCount)/time.Since(start).Seconds(), "forwards/s")
	if profileDirectory != "" {
		require.NoError(b, processes.SaveCPUProfiles(b.Context()))
	}
	usage, err := processes.MeasureUsage()
	require.NoError(b, err)
	b.ReportMetric(float64(usage.PeakMemoryBytes>>20), "peak-MiB")
	if storedCount := countMail(b, relays, 1); storedCount != forwardCount {
		b.Fatalf("the new mailboxes hold %d updates, expected %d", storedCount, forwardCount)
	}
}

// hasPendingForwards asks twice, because a status reads the queue and the drains at
// different times.
func hasPendingForwards(b *testing.B, processes *localnet.Network) bool {
	var isPending atomic.Bool
	for range 2 {
		require.NoError(b, processes.VisitStatus(b.Context(), func(status relay.Status) {
			if status.QueuedDeliveries+status.DrainBacklogs > 0 {
				isPending.Store(true)
			}
		}))
	}
	return isPending.Load()
}

// forEachOwner calls visit concurrently with each account index.
func forEachOwner(b *testing.B, visit func(index int) error) {
	var group errgroup.Group
	group.SetLimit(uploaderCount)
	for index := range ownerCount {
		group.Go(func() error { return visit(index) })
	}
	require.NoError(b, group.Wait())
}

func startDrains(b *testing.B, relays *network.Network) {
	transport := relays.NewHTTPTransport()
	transport.MaxIdleConnsPerHost = uploaderCount
	client := api.NewClient(transport)
	forEachOwner(b, func(index int) error {
		_, err := client.PutDrain(b.Context(), buildLogin(0, index), api.DrainRequest{ForwardTo: []address.Address{buildLogin(1, index).Address}, Version: 1})
		return err
	})
}

func countMail(b *testing.B, relays *network.Network, relayIndex int) (total int) {
	counts := make([]int, ownerCount)
	forEachOwner(b, func(index int) (err error) {
		counts[index], err = relaytest.CountMail(b.Context(), relays, buildLogin(relayIndex, index))
		return err
	})
	for _, count := range counts {
		total += count
	}
	return total
}
