package governor

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	defaultGCPercent = 100
	// A heap beyond largeHeapBytes is mostly idle connections, which allocate
	// little. Collecting it sooner costs little CPU; see journal/imap.md.
	largeHeapBytes     = 192 << 20
	largeHeapGCPercent = 40
	// A heap beyond busyHeapBytes is busy if the process allocates as much as is live
	// within busyWindow. Collecting that one sooner would take a sixth of the CPU
	// time; see journal/large-relays.md.
	busyHeapBytes     = 384 << 20
	busyHeapGCPercent = 150
	busyWindow        = 15 * time.Second
)

// limitGarbage sets the collector's target after each collection.
func limitGarbage(ctx context.Context) {
	defer debug.SetGCPercent(defaultGCPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	state := garbagePolicy{windowStart: time.Now()}
	for current := defaultGCPercent; waitForSignal(ctx, notifyAfterCollection()); {
		metrics.Read(samples)
		if next := state.chooseGCPercent(time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64()); next != current {
			debug.SetGCPercent(next)
			current = next
		}
	}
}

// garbagePolicy measures the allocation rate over windows of at least busyWindow.
type garbagePolicy struct {
	windowStart time.Time
	// windowStartBytes is the total allocation at windowStart.
	windowStartBytes uint64
	// busyWindowCount counts consecutive windows. One alone may be a burst of logins.
	busyWindowCount int
}

func (p *garbagePolicy) chooseGCPercent(now time.Time, liveBytes, allocatedBytes uint64) int {
	if elapsed := now.Sub(p.windowStart); elapsed >= busyWindow {
		bytesPerWindow := float64(allocatedBytes-p.windowStartBytes) * float64(busyWindow) / float64(elapsed)
		if p.busyWindowCount++; bytesPerWindow < float64(liveBytes) {
			p.busyWindowCount = 0
		}
		p.windowStart, p.windowStartBytes = now, allocatedBytes
	}
	switch {
	case liveBytes > busyHeapBytes && p.busyWindowCount >= 2:
		return busyHeapGCPercent
	case liveBytes > largeHeapBytes:
		return largeHeapGCPercent
	}
	return defaultGCPercent
}
