package cluster

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/parallel"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	coresPerNode = 2
	// Each upload goes to one group of contactsPerMover mailboxes, half
	// of them on the measured relay and half on its peer.
	contactsPerMover, groupCount = 400, 25
	moverCount, concurrentMovers = 10_000, 64
)

// flood has movers sign up and announce, as fast as the relay lets them.
type flood struct {
	*workload
	announcer *relaytest.Announcer
	groups    []api.Group
}

// startPinned starts a relay of nodeCount nodes and its peer, each on its own cores.
func startPinned(b *testing.B, nodeCount int) (*testNetwork, *flood) {
	if runtime.NumCPU() < 8*coresPerNode {
		b.Skipf("this benchmark needs %d cores", 8*coresPerNode)
	}
	n := newLocalNetwork(b)
	for index, member := range n.machines {
		// Each process gets even cores, since odd ones may be their hyperthreads.
		first, count := 2*coresPerNode*index, coresPerNode
		if index == peerIndex {
			count *= 2
		}
		member.wrapper = []string{"taskset", "-c", fmt.Sprintf("%d-%d:2", first, first+2*count-1)}
	}
	n.start(n.machines[0], n.machines[peerIndex])
	if nodeCount > 1 {
		n.grow()
		n.waitUntilRedundant()
	}
	f := &flood{workload: newWorkload(b, n.networkFile), groups: make([]api.Group, groupCount)}
	f.announcer = relaytest.NewAnnouncer(b, "mover@"+replicatedDomain)
	f.recipients = make([]api.Credentials, contactsPerMover*groupCount)
	parallel.ForEach(len(f.recipients), func(index int) {
		f.recipients[index] = f.createAccount([]string{replicatedDomain, peerDomain}[index%2])
	})
	parallel.ForEach(groupCount, func(group int) {
		var addresses []address.Address
		for _, login := range f.recipients[group*contactsPerMover:][:contactsPerMover] {
			addresses = append(addresses, login.Address)
		}
		f.groups[group] = f.announcer.BuildGroup(1, addresses...)
	})
	return n, f
}

// run returns once all updates are in their mailboxes. It calls onAnnounced
// after each accepted upload.
func (f *flood) run(n *testNetwork, onAnnounced func(moverIndex int)) {
	var nextMover atomic.Int64
	var movers sync.WaitGroup
	for range concurrentMovers {
		movers.Go(func() {
			for index := int(nextMover.Add(1)) - 1; index < moverCount; index = int(nextMover.Add(1)) - 1 {
				// A relay drops an identical update as a repeat, so each has its own payload.
				group := f.groups[index%groupCount]
				group.Payload = f.announcer.BuildPayload(1)
				f.announce(f.createAccount(replicatedDomain), relaytest.NewUpload(1, 0, group))
				onAnnounced(index)
			}
		})
	}
	movers.Wait()
	waitUntil(f.t, func() error {
		isSettled := func(member *machine) bool {
			status, err := relay.GetStatus(f.t.Context(), member.directory)
			return err == nil && status.IsServing && status.IsSettled()
		}
		if !slices.ContainsFunc(n.machines[:relay.NodeCount], isSettled) {
			return fmt.Errorf("%s has not settled", replicatedDomain)
		}
		return nil
	})
}

func (f *flood) verifyCounts() {
	parallel.ForEach(len(f.recipients), func(index int) {
		var count int
		f.retry(func(ctx context.Context) (err error) {
			count, err = relaytest.CountMail(ctx, f.network, f.recipients[index])
			return err
		})
		if expected := moverCount / groupCount; count != expected {
			f.t.Errorf("%s has %d updates, expected %d", f.recipients[index].Address, count, expected)
		}
	})
}

// BenchmarkThroughput compares one node with three. Run it with -benchtime 1x.
func BenchmarkThroughput(b *testing.B) {
	for _, nodeCount := range []int{1, relay.NodeCount} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			n, load := startPinned(b, nodeCount)
			start := time.Now()
			load.run(n, func(int) {})
			b.ReportMetric(moverCount*contactsPerMover/time.Since(start).Seconds(), "deliveries/s")
			load.verifyCounts()
		})
	}
}

// BenchmarkFailover kills the leader halfway through the flood, and reports the
// time until the relay accepts an upload again. Run it with -benchtime 1x.
func BenchmarkFailover(b *testing.B) {
	n, load := startPinned(b, relay.NodeCount)
	var mutex sync.Mutex
	var lastAccepted time.Time
	var longestGap time.Duration
	load.run(n, func(moverIndex int) {
		if moverIndex == moverCount/2 {
			n.stop(n.machines[n.waitUntilRedundant()], syscall.SIGKILL)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if !lastAccepted.IsZero() {
			longestGap = max(longestGap, time.Since(lastAccepted))
		}
		lastAccepted = time.Now()
	})
	b.ReportMetric(longestGap.Seconds(), "outage-s")
	load.verifyCounts()
}
