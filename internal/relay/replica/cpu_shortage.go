package replica

import (
	"context"
	"math"
	"sync"
	"time"

	"example.org/vostok/internal/governor"
)

// A leader that is short of CPU time can still commit quickly, so checkSpeed has a second symptom:
// goroutines that wait for a processor. Overload causes that on any node, and an idle follower's use says
// nothing of what it could get. So all three measure their capacity alike. See journal/slow-leader.md.
const (
	cpuWindowTicks = 5 * electionTicks
	// A leader is short of CPU time in a window in which minWaitingGoroutines have waited on average, and it
	// has used minUsedCores and minUtilization of its capacity.
	minWaitingGoroutines         = 0.5
	minUsedCores, minUtilization = 0.05, 0.4
	// A measurement keeps threadsPerUsedCore times as many threads busy as the leader has used cores. That
	// bounds its cost on a large machine.
	threadsPerUsedCore = 4
	// A follower scores a point for each window in which it has capacityFactor times the capacity of such a
	// leader, and loses one for any other. It takes over at handoverScore, since that drops all connections.
	capacityFactor, handoverScore = 1.5, 4
	// While no follower has a point, the windows between measurements double up to maxSkippedWindows.
	maxSkippedWindows = 24

	callMeasureCapacity = "measure-capacity"
)

// CPUMeter is [governor.Meter].
type CPUMeter interface {
	ReadUsage() governor.Usage
	MeasureCapacity(ctx context.Context, threadCount int, minCores float64) (cores float64, err error)
}

// cpuShortage is the state of the comparison in one term.
type cpuShortage struct {
	// The current window began at windowStart, with initialUsage. The time is zero during a measurement.
	windowStart  time.Time
	initialUsage governor.Usage
	scores       [NodeCount + 1]int
	// windowsToSkip counts down from backoffWindows.
	windowsToSkip, backoffWindows int
}

// capacities has the cores that each node can get, or 0 where they were not measured.
type capacities [NodeCount + 1]float64

func (s *cpuShortage) startWindow(now time.Time, usage governor.Usage) {
	s.windowStart, s.initialUsage = now, usage
}

// endWindow returns the cores that the leader has used, and whether the capacities are to be measured.
func (s *cpuShortage) endWindow(now time.Time, usage governor.Usage) (usedCores float64, isMeasurementDue bool) {
	duration := float64(now.Sub(s.windowStart))
	usedCores, waitingGoroutines := float64(usage.CPUTime-s.initialUsage.CPUTime)/duration, float64(usage.WaitTime-s.initialUsage.WaitTime)/duration
	s.startWindow(now, usage)
	if s.windowsToSkip > 0 {
		s.windowsToSkip--
		return usedCores, false
	}
	if usedCores >= minUsedCores && waitingGoroutines >= minWaitingGoroutines {
		return usedCores, true
	}
	for id := range s.scores {
		s.scores[id] = max(s.scores[id]-1, 0)
	}
	return usedCores, false
}

// recordCapacities returns the follower that is to take over from leader, or 0.
func (s *cpuShortage) recordCapacities(leader uint64, cores capacities) (successor uint64) {
	for id := range uint64(len(cores)) {
		if cores[leader] == 0 || cores[id] < capacityFactor*cores[leader] {
			s.scores[id] = max(s.scores[id]-1, 0)
		} else if s.scores[id]++; s.scores[id] >= handoverScore && cores[id] > cores[successor] {
			successor = id
		}
	}
	if s.scores == [NodeCount + 1]int{} {
		s.backoffWindows = min(max(2*s.backoffWindows, 1), maxSkippedWindows)
		s.windowsToSkip = s.backoffWindows
	}
	return successor
}

// checkCPUShortage is the part of checkSpeed that concerns CPU time.
func (l *loop) checkCPUShortage() {
	current, shortage, meter := l.leadership, &l.leadership.speed.shortage, l.node.options.CPUMeter
	if shortage.windowStart.IsZero() || time.Since(shortage.windowStart) < cpuWindowTicks*l.node.options.TickInterval {
		return
	}
	usedCores, isMeasurementDue := shortage.endWindow(time.Now(), meter.ReadUsage())
	if !isMeasurementDue {
		return
	}
	shortage.windowStart = time.Time{}
	l.node.goroutines.Go(func() {
		cores := l.node.measureCapacities(current.ctx, usedCores)
		_ = l.node.enqueue(l.node.ctx, func(l *loop) error { // It fails only if the node has stopped.
			if l.leadership != current {
				return nil
			}
			shortage.startWindow(time.Now(), meter.ReadUsage())
			details := []any{"used_cores", usedCores, "available_cores_by_node", cores[1:]}
			if successor := shortage.recordCapacities(l.node.id, cores); successor != 0 {
				l.markSlow(successor, details...)
			} else {
				l.node.logger.Debug("compared the CPU time that the nodes can get", details...)
			}
			return nil
		})
	})
}

// measureCapacities leaves out the followers if the leader has CPU time to spare, or they are ineligible or fail.
func (n *Node) measureCapacities(ctx context.Context, usedCores float64) (cores capacities) {
	request := capacityRequest{ThreadCount: int(math.Ceil(threadsPerUsedCore * usedCores))}
	own, err := n.measureCapacity(ctx, request)
	if err != nil {
		return cores
	}
	if cores[n.id] = max(own, usedCores); usedCores < minUtilization*own {
		return cores
	}
	request.MinCores = capacityFactor * cores[n.id]
	var calls sync.WaitGroup
	for id, remote := range n.peers {
		if remote.report.Load().isEligibleFollower() {
			calls.Go(func() { _ = n.Call(ctx, id, callMeasureCapacity, request, &cores[id]) }) // A failure leaves 0.
		}
	}
	calls.Wait()
	return cores
}

// capacityRequest has the arguments of CPUMeter.MeasureCapacity.
type capacityRequest struct {
	ThreadCount int     `json:"thread_count"`
	MinCores    float64 `json:"min_cores"`
}

func (n *Node) measureCapacity(ctx context.Context, request capacityRequest) (cores float64, err error) {
	return n.options.CPUMeter.MeasureCapacity(ctx, request.ThreadCount, request.MinCores)
}
