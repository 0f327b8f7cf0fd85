package backlog

import (
	"context"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/cpulimit"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay/relaytest"
)

const (
	overloadFactor = 10
	// While capacity is measured, this many movers upload at a time, and none
	// starts while more than capacityQueueLimit deliveries are queued.
	capacityMoverCount = 32
	capacityQueueLimit = 200_000
	queuePollInterval  = 200 * time.Millisecond
	// uploadTimeout is that of the client.
	uploadTimeout     = 3 * time.Minute
	maxUploadAttempts = 100
)

// topology lists relays by index. Chat goes from relay 0 to relay 1.
type topology struct {
	holders, destinations []int
	// bottleneck is confined to one core.
	bottleneck int
}

// BenchmarkOverload measures the capacity of a relay with one core, and then
// offers a fresh one overloadFactor times that rate, in an open loop. One
// iteration is one mover, who uploads uploadSize recipients on a new
// connection and retries after any error. Throughput runs from the first arrival
// until the queues are empty. PROFILE_DIR receives CPU profiles of the overload.
func BenchmarkOverload(b *testing.B) {
	others := []int{2, 3, 4, 5, 6, 7, 8, 9, 10}
	b.Run("holder", func(b *testing.B) {
		measureOverload(b, topology{holders: []int{0}, destinations: append([]int{1}, others...), bottleneck: 0})
	})
	b.Run("destination", func(b *testing.B) {
		measureOverload(b, topology{holders: append([]int{0}, others...), destinations: []int{1}, bottleneck: 1})
	})
}

func measureOverload(b *testing.B, layout topology) {
	if b.N == 1 {
		return // the harness's trial run
	}
	run := startLoadRun(b, layout)
	capacity := run.measureThroughput("capacity", run.offerWithinCapacity)
	require.NoError(b, run.processes.Stop(b.Context()))

	run = startLoadRun(b, layout)
	profileDirectory := os.Getenv("PROFILE_DIR")
	if profileDirectory != "" {
		require.NoError(b, run.processes.StartCPUProfiles(b.Context(), profileDirectory, "overload"))
	}
	throughput := run.measureThroughput("overload", func() error {
		offered, err := run.offerAtRate(overloadFactor * capacity)
		b.ReportMetric(offered/capacity, "offered/capacity")
		return err
	})
	if profileDirectory != "" {
		require.NoError(b, run.processes.SaveCPUProfiles(b.Context()))
	}
	b.ReportMetric(throughput/capacity, "throughput/capacity")
	b.ReportMetric(float64(run.retryCount.Load()), "retries")
	b.ReportMetric(0, "ns/op")
}

// loadRun is b.N movers on one set of relays.
type loadRun struct {
	b         *testing.B
	layout    topology
	processes *localnet.Network
	relays    *network.Network
	builder   uploadBuilder
	mailboxes []api.Credentials
	// expectedCounts has the number of updates for each of mailboxes.
	expectedCounts map[address.Address]*atomic.Int64
	retryCount     atomic.Int64
}

func startLoadRun(b *testing.B, layout topology) *loadRun {
	r := &loadRun{b: b, layout: layout, builder: newUploadBuilder(b), expectedCounts: map[address.Address]*atomic.Int64{}}
	for index := range ownerCount {
		r.mailboxes = append(r.mailboxes, buildLogin(layout.destinations[index%len(layout.destinations)], index))
		r.expectedCounts[r.mailboxes[index].Address] = new(atomic.Int64)
	}
	r.processes = createRelays(b, len(layout.holders)+len(layout.destinations))
	r.processes.ListNodes(buildLogin(layout.bottleneck, 0).Address.Domain())[0].AddEnvironment("GOMAXPROCS=1")
	r.relays = startRelays(b, r.processes)
	file, err := network.ReadFile(r.processes.NetworkFile())
	require.NoError(b, err)
	require.NoError(b, cpulimit.RestrictCores(file.Relays[layout.bottleneck].PID, 1, 0))
	return r
}

// measureThroughput returns the deliveries per second while offer runs and the
// queues drain. It then checks the number of updates in each mailbox.
func (r *loadRun) measureThroughput(phase string, offer func() error) float64 {
	b, start := r.b, time.Now()
	var elapsed atomic.Int64
	var movers errgroup.Group
	movers.Go(func() error {
		defer func() { elapsed.Store(int64(time.Since(start))) }()
		if err := offer(); err != nil {
			return err
		}
		return r.waitForQueues(1) // The last chat message may still count.
	})
	reportChatLatency(b, r.relays, phase, func() bool { return elapsed.Load() > 0 })
	require.NoError(b, movers.Wait())
	throughput := float64(b.N*uploadSize) / time.Duration(elapsed.Load()).Seconds()
	b.ReportMetric(throughput, phase+"-deliveries/s")

	require.NoError(b, r.processes.WaitUntilSettled(b.Context()))
	usage, err := r.processes.MeasureUsage()
	require.NoError(b, err)
	b.ReportMetric(float64(usage.Nodes[r.layout.bottleneck].PeakMemoryBytes>>20), phase+"-MiB")
	forEachOwner(b, func(index int) error {
		count, err := relaytest.CountMail(b.Context(), r.relays, r.mailboxes[index])
		if expected := int(r.expectedCounts[r.mailboxes[index].Address].Load()); err == nil && count != expected {
			return fmt.Errorf("%s holds %d updates, expected %d", r.mailboxes[index].Address, count, expected)
		}
		return err
	})
	return throughput
}

// waitForQueues returns once at most limit deliveries are queued.
func (r *loadRun) waitForQueues(limit int) error {
	for {
		if queuedCount, err := sumQueued(r.b.Context(), r.processes); err != nil || queuedCount <= limit {
			return err
		}
		time.Sleep(queuePollInterval)
	}
}

func (r *loadRun) offerWithinCapacity() error {
	var movers errgroup.Group
	movers.SetLimit(capacityMoverCount)
	var err error
	for number := 0; number < r.b.N && err == nil; number++ {
		movers.Go(func() error { return r.runMover(number) })
		if number%(capacityQueueLimit/uploadSize/4) == 0 {
			err = r.waitForQueues(capacityQueueLimit)
		}
	}
	return errors.Join(err, movers.Wait())
}

// offerAtRate starts movers on schedule, whatever the relays answer. Both rates
// are in deliveries per second.
func (r *loadRun) offerAtRate(rate float64) (achievedRate float64, err error) {
	var movers errgroup.Group
	start := time.Now()
	for number := range r.b.N {
		time.Sleep(time.Until(start.Add(time.Duration(float64(number*uploadSize) / rate * float64(time.Second)))))
		movers.Go(func() error { return r.runMover(number) })
	}
	achievedRate = float64(r.b.N*uploadSize) / time.Since(start).Seconds()
	return achievedRate, movers.Wait()
}

func (r *loadRun) runMover(number int) (err error) {
	upload := r.builder.buildUpload(func() address.Address {
		return r.mailboxes[drawSkewedIndex(len(r.mailboxes))].Address
	})
	for _, recipient := range upload.Groups[0].Recipients {
		r.expectedCounts[recipient.Address].Add(1)
	}
	owner := buildMoverLogin(r.layout.holders[number%len(r.layout.holders)], number)
	transport := r.relays.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	for range maxUploadAttempts {
		ctx, cancel := context.WithTimeout(r.b.Context(), uploadTimeout)
		_, err = api.NewClient(transport).PutUpload(ctx, owner, upload)
		cancel()
		if err == nil {
			return nil
		}
		r.retryCount.Add(1)
		time.Sleep(time.Second + mathrand.N(time.Second))
	}
	return fmt.Errorf("upload %d failed %d times: %w", number, maxUploadAttempts, err)
}
