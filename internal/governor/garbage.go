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
	// The heap and the stacks exceed preferredHeapBytes only to keep a headroom of half
	// the memory that has pointers, or of largeHeadroomBytes.
	preferredHeapBytes, largeHeadroomBytes = 1150 << 20, 256 << 20
	// Past smallHeadroomBytes, the headroom is at most maxScanRatio times the memory that
	// has pointers. Collecting then costs little beside allocating.
	smallHeadroomBytes, maxScanRatio = 128 << 20, 8
	// rateWindow is the time constant of the average allocation rate.
	rateWindow = 20 * time.Second
	// minRuntimeHeapBytes is the least heap size to which the runtime applies a percentage.
	minRuntimeHeapBytes = 4 << 20
)

// limitGarbage sets the collector's target after each collection.
func limitGarbage(ctx context.Context) {
	defer debug.SetGCPercent(defaultGCPercent)
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	state := garbagePolicy{sampledAt: time.Now()}
	for current, isRunning := defaultGCPercent, true; isRunning; isRunning = waitForSignal(ctx, notifyAfterCollection()) {
		metrics.Read(samples)
		liveBytes := float64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		headroomBytes := state.chooseHeadroom(time.Now(), liveBytes, float64(samples[2].Value.Uint64()), float64(samples[3].Value.Uint64()))
		// A change stops the world, so a small one is not made.
		if next := int(math.Ceil(100 * headroomBytes / max(liveBytes, minRuntimeHeapBytes))); next*10 < current*9 || next*10 > current*11 {
			debug.SetGCPercent(next)
			current = next
		}
	}
}

// garbagePolicy measures the allocation rate.
type garbagePolicy struct {
	sampledAt time.Time
	// allocatedBytes is the total allocation at sampledAt.
	allocatedBytes, bytesPerSecond float64
}

func (p *garbagePolicy) chooseHeadroom(now time.Time, liveBytes, scannedBytes, allocatedBytes float64) float64 {
	if elapsed := now.Sub(p.sampledAt).Seconds(); elapsed > 0 {
		p.bytesPerSecond += ((allocatedBytes-p.allocatedBytes)/elapsed - p.bytesPerSecond) * (1 - math.Exp(-elapsed/rateWindow.Seconds()))
		p.sampledAt, p.allocatedBytes = now, allocatedBytes
	}
	limit := max(preferredHeapBytes-liveBytes, scannedBytes/2, largeHeadroomBytes)
	limit = min(limit, max(maxScanRatio*scannedBytes, smallHeadroomBytes))
	return min(max(math.Sqrt(scannedBytes*p.bytesPerSecond*headroomSeconds), minHeadroomBytes), limit)
}
