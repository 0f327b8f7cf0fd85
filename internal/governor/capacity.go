package governor

import (
	"context"
	"errors"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// probeDuration spans several periods of a cgroup's CPU quota, and many time slices.
	probeDuration = 500 * time.Millisecond
	// A probe without minCores ends after shortProbeDuration, which is one period, if it has got more
	// than ampleShare of its threads. No equal machine can then get 1.5 times as much.
	shortProbeDuration, ampleShare = 100 * time.Millisecond, 2.0 / 3
	// spinDuration is how long a goroutine of the probe delays other work.
	spinDuration = 50 * time.Microsecond
	// The runtime times one of waitSamplingPeriod waits for a processor.
	waitSamplingPeriod = 8
)

var errNotGoverned = errors.New("governor.Run is not running, so the process may be shared with other servers")

// processorSetting combines the demands of Run and of a probe into GOMAXPROCS.
type processorSetting struct {
	mutex sync.Mutex
	// maxCount is the default of GOMAXPROCS, or 0 unless Run is running.
	maxCount int
	// chosenCount is 0 if the environment sets GOMAXPROCS.
	chosenCount, probeCount int
}

var (
	processors processorSetting
	isProbing  atomic.Bool
)

// update calls change, and applies the result.
func (s *processorSetting) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Setting GOMAXPROCS stops the runtime from following the affinity mask. With
	// more processors than cores, idle garbage collection would displace real work.
	if change(); s.chosenCount > 0 {
		runtime.GOMAXPROCS(min(max(s.chosenCount, s.probeCount), countAllowedCores()))
	}
}

func (s *processorSetting) getMaxCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.maxCount
}

// Usage has the totals of a process since its start.
type Usage struct {
	CPUTime time.Duration
	// WaitTime estimates for how long runnable goroutines have waited for a processor, in sum.
	WaitTime time.Duration
}

// Meter measures the CPU time that this process uses and can get. It works only during [Run].
type Meter struct{}

// ReadUsage returns the zero Usage unless Run is running.
func (Meter) ReadUsage() (usage Usage) {
	if processors.getMaxCount() == 0 {
		return usage
	}
	usage.CPUTime, _ = readCPUTime()
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	waits := samples[0].Value.Float64Histogram()
	for index, count := range waits.Counts {
		usage.WaitTime += time.Duration(waitSamplingPeriod*count) * time.Duration(max(waits.Buckets[index], 0)*float64(time.Second))
	}
	return usage
}

// MeasureCapacity returns the CPU seconds per second that the process gets when it keeps threadCount threads
// busy, whether its cores, a quota, other processes or a hypervisor limit that. It fills only the time that
// other goroutines leave. If the result cannot reach minCores, it returns an upper bound without measuring.
func (Meter) MeasureCapacity(ctx context.Context, threadCount int, minCores float64) (cores float64, err error) {
	threadCount = min(threadCount, processors.getMaxCount(), countAllowedCores())
	switch {
	case threadCount <= 0:
		return 0, errNotGoverned
	case float64(threadCount) < minCores:
		return float64(threadCount), nil
	case isProbing.Swap(true):
		return 0, errors.New("another measurement of the CPU capacity is running")
	}
	defer isProbing.Store(false)
	processors.update(func() { processors.probeCount = threadCount })
	defer processors.update(func() { processors.probeCount = 0 })

	firstTimes, start := readMachineTimes(), time.Now()
	firstCPUTime, _ := readCPUTime()
	measureFor := func(duration time.Duration) float64 {
		spinUntil(ctx, threadCount, start.Add(duration))
		lastCPUTime, _ := readCPUTime()
		// A kernel without CONFIG_PARAVIRT_TIME_ACCOUNTING counts stolen time as that of the process.
		return min(float64(lastCPUTime-firstCPUTime)/float64(time.Since(start)), float64(threadCount)*(1-computeStolenShare(firstTimes, readMachineTimes())))
	}
	return runProbe(measureFor, threadCount, minCores), ctx.Err()
}

// runProbe calls measureFor, which continues the measurement until it has lasted duration.
func runProbe(measureFor func(duration time.Duration) (cores float64), threadCount int, minCores float64) float64 {
	if cores := measureFor(shortProbeDuration); minCores == 0 && cores > ampleShare*float64(threadCount) {
		return cores
	}
	return measureFor(probeDuration)
}

// spinUntil keeps threadCount threads busy while no other goroutine is runnable.
func spinUntil(ctx context.Context, threadCount int, deadline time.Time) {
	var spinners sync.WaitGroup
	for range threadCount {
		spinners.Go(func() {
			for ; ctx.Err() == nil && time.Now().Before(deadline); runtime.Gosched() {
				for spinStart := time.Now(); time.Since(spinStart) < spinDuration; { //nolint:revive // The loop only uses CPU time.
				}
			}
		})
	}
	spinners.Wait()
}

// machineTimes are the seconds for which the machine's cores have run, and have waited for the hypervisor.
type machineTimes struct{ busy, stolen float64 }

func computeStolenShare(first, last machineTimes) float64 {
	stolen := max(last.stolen-first.stolen, 0)
	return stolen / max(stolen+max(last.busy-first.busy, 0), math.SmallestNonzeroFloat64)
}
