package governor

import (
	"context"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The headroom is the garbage that may accumulate between two collections. A collection
// takes time in proportion to the memory that has pointers, so the sum of the costs of
// time and of memory is least if the headroom is the square root of that memory times the
// allocation rate (Kirisame, Shenoy and Panchekha, 2022). See journal/runtime.md.
const (
	defaultGCPercent = 100
	// headroomSeconds is the factor under the root.
	headroomSeconds  = 100
	minHeadroomBytes = 12 << 20
	// All memory of the runtime exceeds preferredMemoryBytes only to keep a headroom of the
	// memory that has pointers, or of largeHeadroomBytes. With half of that, collecting took a third
	// of the time of a leader that had 50,000 connections.
	preferredMemoryBytes, largeHeadroomBytes = 1400 << 20, 128 << 20
	// marginFactor covers the margin that the runtime keeps below a limit.
	marginFactor = 1.03
	// Past smallHeadroomBytes, the headroom is at most maxScanRatio times the memory that
	// has pointers. Collecting then costs little beside allocating.
	smallHeadroomBytes, maxScanRatio = 128 << 20, 8
	// rateWindow is the time constant of the average allocation rate.
	rateWindow = 20 * time.Second
	// minRuntimeHeapBytes is the least heap size to which the runtime applies a percentage.
	minRuntimeHeapBytes = 4 << 20
)

// limitGarbage sets the collector's target and the memory limit after each collection.
func limitGarbage(ctx context.Context) {
	defer debug.SetGCPercent(defaultGCPercent)
	defer updateMemoryLimit(func() { memoryLimits.preferred = math.MaxInt64 })
	go keepHugePages(ctx)
	state := garbagePolicy{sampledAt: time.Now()}
	for current, isRunning := defaultGCPercent, true; isRunning; isRunning = waitForSignal(ctx, notifyAfterCollection()) {
		liveBytes, scannedBytes := sumMetrics("/gc/heap/live:bytes", "/gc/scan/stack:bytes"), sumMetrics("/gc/scan/total:bytes")
		// The runtime counts whole stacks, its tables and fragmentation against the limit.
		retainedBytes := sumMetrics("/gc/heap/live:bytes", "/memory/classes/total:bytes") -
			sumMetrics("/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/released:bytes")
		updateMemoryLimit(func() { memoryLimits.preferred = chooseMemoryLimit(retainedBytes, scannedBytes) })
		headroomBytes := state.chooseHeadroom(time.Now(), scannedBytes, sumMetrics("/gc/heap/allocs:bytes"))
		// A change stops the world, so a small one is not made.
		if next := int(math.Ceil(100 * headroomBytes / max(liveBytes, minRuntimeHeapBytes))); next*10 < current*9 || next*10 > current*11 {
			debug.SetGCPercent(next)
			current = next
		}
	}
}

func sumMetrics(names ...string) (sum float64) {
	samples := make([]metrics.Sample, len(names))
	for index, name := range names {
		samples[index].Name = name
	}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += float64(sample.Value.Uint64())
	}
	return sum
}

// chooseMemoryLimit returns a soft limit. Unlike a percentage, that also makes the runtime return
// free pages before it takes new ones.
func chooseMemoryLimit(retainedBytes, scannedBytes float64) int64 {
	return max(preferredMemoryBytes, int64(marginFactor*(retainedBytes+max(scannedBytes, largeHeadroomBytes))))
}

// garbagePolicy measures the allocation rate.
type garbagePolicy struct {
	sampledAt time.Time
	// allocatedBytes is the total allocation at sampledAt.
	allocatedBytes, bytesPerSecond float64
}

func (p *garbagePolicy) chooseHeadroom(now time.Time, scannedBytes, allocatedBytes float64) float64 {
	if elapsed := now.Sub(p.sampledAt).Seconds(); elapsed > 0 {
		p.bytesPerSecond += ((allocatedBytes-p.allocatedBytes)/elapsed - p.bytesPerSecond) * (1 - math.Exp(-elapsed/rateWindow.Seconds()))
		p.sampledAt, p.allocatedBytes = now, allocatedBytes
	}
	limit := max(maxScanRatio*scannedBytes, smallHeadroomBytes)
	return min(max(math.Sqrt(scannedBytes*p.bytesPerSecond*headroomSeconds), minHeadroomBytes), limit)
}
