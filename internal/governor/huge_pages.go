package governor

import (
	"context"
	"time"
)

// In a large heap, most loads of a pointer also miss the TLB, which costs most in a virtual
// machine. Go leaves huge pages to the kernel's setting, and many distributions use them only
// on request. See journal/store-and-runtime.md.
const (
	// In a heap below minHugeHeapBytes, moving the pages costs about what it saves.
	minHugeHeapBytes = 128 << 20
	// A pass is followed by a pause of collapsePauseFactor times its duration, within the
	// next two limits. The runtime splits each huge page of which it returns a part.
	collapsePauseFactor                = 100
	minCollapsePause, maxCollapsePause = 5 * time.Second, 30 * time.Second
)

// keepHugePages moves the heap into huge pages after collections, while it is large.
func keepHugePages(ctx context.Context) {
	for waitForSignal(ctx, notifyAfterCollection()) {
		if sumMetrics("/gc/heap/goal:bytes") < minHugeHeapBytes {
			continue
		}
		start := time.Now()
		if _, err := collapseHeap(); err != nil {
			return // The system has no such call, or huge pages are off for this process.
		}
		waitForSignal(ctx, time.After(min(max(collapsePauseFactor*time.Since(start), minCollapsePause), maxCollapsePause)))
	}
}
