package localnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/relay"
)

const (
	settlePollInterval = 250 * time.Millisecond
	statusTimeout      = time.Minute
)

// Usage is what the relays have consumed since Start, including processes that
// have exited. Subtract two readings to measure a window.
type Usage struct {
	// CPUSeconds is the user and system time of all relay processes.
	CPUSeconds float64
	// PeakMemoryBytes is the highest resident memory of any one process.
	PeakMemoryBytes int64
	// FederationBytes is the TCP payload between relays, in both directions.
	FederationBytes int64
	// StoredBytes is the size of the files in the relays' directories.
	StoredBytes int64
	// Operations is for the result of CountOperations. MeasureUsage leaves it nil.
	Operations map[string]int64
	// Nodes has the same order in every reading.
	Nodes []NodeUsage
}

// NodeUsage is one node's part of a Usage.
type NodeUsage struct {
	Name, Domain                 string
	CPUSeconds                   float64
	PeakMemoryBytes, StoredBytes int64
}

// MeasureUsage returns the current totals.
func (n *Network) MeasureUsage() (Usage, error) {
	usage := Usage{Nodes: make([]NodeUsage, len(n.nodes))}
	for index, current := range n.nodes {
		node := &usage.Nodes[index]
		node.Name, node.Domain = current.name, current.entry.Domain
		for run := current.process.Load(); run != nil; run = run.previous {
			cpuTime, err := run.measureCPUTime()
			if err != nil {
				return Usage{}, fmt.Errorf("measure relay %s: %w", current.entry.Domain, err)
			}
			node.CPUSeconds += cpuTime.Seconds()
			node.PeakMemoryBytes = max(node.PeakMemoryBytes, run.samplePeakMemory())
		}
		usage.CPUSeconds += node.CPUSeconds
		usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, node.PeakMemoryBytes)
	}
	for index, current := range n.nodes {
		usage.Nodes[index].StoredBytes = measureDirectory(current.directory)
		usage.StoredBytes += usage.Nodes[index].StoredBytes
	}
	for _, proxy := range n.proxies {
		response, err := proxy.call(proxyRequest{})
		if err != nil {
			return Usage{}, err
		}
		usage.FederationBytes += response.ForwardedBytes
	}
	return usage, nil
}

func (p *process) measureCPUTime() (time.Duration, error) {
	if !p.hasExited() {
		cpuTime, err := readCPUTime(p.command.Process.Pid)
		if err == nil {
			return cpuTime, nil
		}
		select {
		case <-p.exited: // It exited after the test above.
		case <-time.After(time.Second):
			return 0, err
		}
	}
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime(), nil
}

// samplePeakMemory returns the last known peak. The value that wait4 reports is
// not usable, because it includes the memory of the parent at the time of exec.
func (p *process) samplePeakMemory() int64 {
	if !p.hasExited() {
		if peak, err := readPeakMemory(p.command.Process.Pid); err == nil {
			p.peakMemoryBytes.Store(peak)
		}
	}
	return p.peakMemoryBytes.Load()
}

// measureDirectory skips the log, and files that a compaction removes meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && entry.Name() != LogFileName {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

// VisitStatus calls visit, concurrently, with the status of each running relay.
// It skips killed relays, and fails for one that exited by itself.
func (n *Network) VisitStatus(ctx context.Context, visit func(relay.Status)) error {
	return n.VisitRelayStatus(ctx, "", visit)
}

// VisitRelayStatus is VisitStatus for the nodes of one relay, or of all if domain is empty.
func (n *Network) VisitRelayStatus(ctx context.Context, domain string, visit func(relay.Status)) error {
	return n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		if domain != "" && domain != current.entry.Domain {
			return nil
		}
		latest := current.process.Load()
		if latest == nil || latest.hasExited() {
			return current.findFailure()
		}
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		status, err := relay.GetStatus(ctx, current.directory)
		if err == nil {
			visit(status)
		} else if !latest.isStopping.Load() {
			return errors.Join(err, current.findFailure())
		}
		return nil
	})
}

// WaitUntilSettled returns once no running relay has a held announcement, queued
// mail or a compaction. Two successive rounds must agree, because mail can pass
// to a relay that a round has already asked.
func (n *Network) WaitUntilSettled(ctx context.Context) error {
	for settledRounds := 0; settledRounds < 2; {
		var unsettled atomic.Pointer[relay.Status]
		err := n.VisitStatus(ctx, func(status relay.Status) {
			if !IsSettled(status) {
				unsettled.Store(&status)
			}
		})
		if err != nil {
			return fmt.Errorf("wait until the relays have settled: %w", err)
		}
		if settledRounds++; unsettled.Load() == nil {
			continue
		}
		settledRounds = 0
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait until the relays have settled: %w; one still reports %+v", ctx.Err(), *unsettled.Load())
		case <-time.After(settlePollInterval):
		}
	}
	return nil
}

// OperationContextSwitches is the key of CountOperations for the times that a thread
// of a relay went to sleep or was preempted, as the kernel counts them.
const OperationContextSwitches = "context_switches"

// operationsTimeout keeps a paused or overloaded relay from delaying a reading.
const operationsTimeout = 2 * time.Second

// CountOperations sums the operation counters of all relay processes since Start. A
// process that does not answer contributes its last answer.
func (n *Network) CountOperations(ctx context.Context) map[string]int64 {
	var group sync.WaitGroup
	for _, current := range n.nodes {
		group.Go(func() { current.sampleOperations(ctx, operationsTimeout) })
	}
	group.Wait()
	total := map[string]int64{}
	for _, current := range n.nodes {
		for run := current.process.Load(); run != nil; run = run.previous {
			if operations := run.operations.Load(); operations != nil {
				for name, count := range *operations {
					total[name] = counter.Merge(name, total[name], int64(count))
				}
			}
			total[OperationContextSwitches] += run.countContextSwitches()
		}
	}
	return total
}

func (n *Node) sampleOperations(ctx context.Context, timeout time.Duration) {
	if latest := n.process.Load(); latest != nil && !latest.hasExited() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if status, err := relay.GetStatus(ctx, n.directory); err == nil {
			latest.operations.Store(&status.Operations)
		}
	}
}

func (p *process) countContextSwitches() int64 {
	if !p.hasExited() {
		return readContextSwitches(p.command.Process.Pid)
	}
	if usage, isUnix := p.command.ProcessState.SysUsage().(*syscall.Rusage); isUnix {
		return int64(usage.Nvcsw + usage.Nivcsw) //nolint:unconvert // The type has 32 bits on some systems.
	}
	return 0
}
