package governor

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	defaultGCPercent = 100
	// A heap beyond largeHeapBytes is mostly idle connections and caches, which
	// allocate little. Collecting it sooner costs little CPU; see journal/imap.md.
	largeHeapBytes     = 192 << 20
	largeHeapGCPercent = 40
	// A small heap may grow by a headroom between collections, which doubles after
	// a cycle below shortCycle and halves after one above longCycle.
	minHeadroomBytes, maxHeadroomBytes = 8 << 20, 96 << 20
	shortCycle, longCycle              = time.Second, 30 * time.Second
)

// paceCollector sets the collector's target after each collection.
func paceCollector(ctx context.Context) {
	defer debug.SetGCPercent(defaultGCPercent)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	state, gcPercent := collectorPolicy{headroomBytes: minHeadroomBytes}, defaultGCPercent
	for previousTime := time.Now(); waitForSignal(ctx, notifyAfterCollection()); previousTime = time.Now() {
		metrics.Read(liveHeap)
		// A change stops the world.
		if next := state.chooseGCPercent(liveHeap[0].Value.Uint64(), time.Since(previousTime)); next != gcPercent {
			gcPercent = next
			debug.SetGCPercent(gcPercent)
		}
	}
}

// collectorPolicy decides the collector's target from one cycle after another.
type collectorPolicy struct{ headroomBytes uint64 }

func (p *collectorPolicy) chooseGCPercent(liveBytes uint64, cycle time.Duration) int {
	if cycle < shortCycle {
		p.headroomBytes = min(2*p.headroomBytes, maxHeadroomBytes)
	} else if cycle > longCycle {
		p.headroomBytes = max(p.headroomBytes/2, minHeadroomBytes)
	}
	if liveBytes > largeHeapBytes {
		return largeHeapGCPercent
	}
	return defaultGCPercent * int(max(p.headroomBytes/max(liveBytes, ballastBytes), 1))
}
