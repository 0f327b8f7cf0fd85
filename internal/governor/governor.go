// Package governor fits the Go runtime of a server process to its load.
//
// A relay is idle or lightly loaded most of the time. With a scheduler thread for
// every core and a heap of a few megabytes, it then spends more on waking threads
// and collecting garbage than on mail; see journal/flood.md.
package governor

import (
	"context"
	"os"
	"runtime"
	"time"
)

const (
	sampleInterval = 500 * time.Millisecond
	// Above growthUtilization the processor count is quadrupled, so a burst has
	// 16 processors after two samples. It is halved after shrinkSamples samples
	// below shrinkUtilization.
	growthUtilization = 0.5
	shrinkUtilization = 0.16
	shrinkSamples     = 10
	// Below idleCores, a process on one processor is sampled only after a collection.
	idleCores = 0.03
)

// Run adjusts process-wide settings until ctx ends, so only a main package may
// call it. The environment variables GOMAXPROCS and GOGC each turn one off.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		go limitGarbage(ctx)
	}
	previousCPUTime, isSupported := readCPUTime()
	state := policy{processorCount: 1, maxProcessors: runtime.GOMAXPROCS(0)}
	processors.update(func() { processors.maxCount = state.maxProcessors })
	defer processors.update(func() { processors.maxCount = 0 })
	if os.Getenv("GOMAXPROCS") != "" || !isSupported {
		<-ctx.Done()
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	defer processors.update(func() { processors.chosenCount = 0 })
	wasSerial := false
	for previousTime, usedCores := time.Now(), 0.0; ; {
		processors.update(func() { processors.chosenCount = state.chooseProcessorCount(usedCores) })
		if isSerial := state.processorCount == 1; isSerial != wasSerial {
			setTimerSlack(isSerial)
			wasSerial = isSerial
		}
		// On one processor only load matters, and load causes collections. So an
		// idle process is never woken.
		isBurst := state.processorCount == 1 && usedCores < idleCores && waitForBurst(ctx, notifyAfterCollection())
		if remaining := sampleInterval - time.Since(previousTime); remaining > 0 && !isBurst {
			isBurst = waitForBurst(ctx, time.After(remaining))
		}
		if ctx.Err() != nil {
			return
		} else if isBurst {
			state.processorCount, state.lowSampleCount = state.maxProcessors, 0
		}
		cpuTime, _ := readCPUTime()
		now := time.Now()
		usedCores = float64(cpuTime-previousCPUTime) / float64(now.Sub(previousTime))
		previousTime, previousCPUTime = now, cpuTime
	}
}

// bursts has a value from a call of ExpectBurst until Run has taken it.
var bursts = make(chan struct{}, 1)

// ExpectBurst makes [Run] use all processors now, instead of after samples of the load that follows.
// Their number falls again as usual. Without Run it has no effect.
func ExpectBurst() {
	select {
	case bursts <- struct{}{}:
		runtime.Gosched() // The caller may be about to keep the only processor busy.
	default:
	}
}

// waitForBurst returns true after a call of ExpectBurst, and false if signal or the end of ctx comes first.
func waitForBurst[Value any](ctx context.Context, signal <-chan Value) bool {
	select {
	case <-bursts:
		return true
	case <-signal:
	case <-ctx.Done():
	}
	return false
}

// waitForSignal returns false if ctx ends first.
func waitForSignal[Value any](ctx context.Context, signal <-chan Value) bool {
	select {
	case <-ctx.Done():
		return false
	case <-signal:
		return true
	}
}

// notifyAfterCollection returns a channel that a garbage collection closes.
func notifyAfterCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new([64]byte), func(signal chan struct{}) { close(signal) }, collected)
	return collected
}

// policy decides the processor count from one sample after another.
type policy struct {
	maxProcessors  int
	processorCount int
	lowSampleCount int
}

func (p *policy) chooseProcessorCount(usedCores float64) int {
	utilization := usedCores / float64(p.processorCount)
	if p.lowSampleCount++; utilization >= shrinkUtilization {
		p.lowSampleCount = 0
	}
	if utilization > growthUtilization {
		p.processorCount = min(4*p.processorCount, p.maxProcessors)
	} else if p.lowSampleCount >= shrinkSamples {
		p.processorCount, p.lowSampleCount = max(p.processorCount/2, 1), 0
	}
	return p.processorCount
}
