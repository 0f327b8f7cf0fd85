package governor

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
)

// A heap beyond largeHeapBytes is mostly idle connections, which allocate
// little. Collecting it sooner costs little CPU; see journal/imap.md.
const (
	largeHeapBytes     = 192 << 20
	largeHeapGCPercent = 40
	defaultGCPercent   = 100
)

// limitGarbage lowers the collector's target while the live heap is large.
func limitGarbage(ctx context.Context) {
	defer debug.SetGCPercent(defaultGCPercent)
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for wasLarge := false; waitForSignal(ctx, notifyAfterCollection()); {
		metrics.Read(liveHeap)
		isLarge := liveHeap[0].Value.Uint64() > largeHeapBytes
		if isLarge && !wasLarge {
			debug.SetGCPercent(largeHeapGCPercent)
		} else if wasLarge && !isLarge {
			debug.SetGCPercent(defaultGCPercent)
		}
		wasLarge = isLarge
	}
}
