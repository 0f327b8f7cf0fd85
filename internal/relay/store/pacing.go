package store

import (
	"hash/crc32"
	"math/bits"
	"time"
)

// A commit costs each node about 0.4 ms of CPU time, whatever its size. So a store with
// several callers leaves an interval between its commits, in which their requests collect.
// A lone caller would gain nothing, and never waits. Nor does the relay's own work, which
// often takes one step per commit, and chooses its delay with UpdateWithin.
const (
	// overlapInterval follows a group in which two callers met.
	overlapInterval = 15 * time.Millisecond
	// crowdInterval applies while about crowdOwnerCount owners write in a crowdWindow.
	crowdInterval, crowdOwnerCount, crowdWindow = 50 * time.Millisecond, 8, time.Second
)

// pacer chooses that interval.
type pacer struct {
	windowStart time.Time
	// owners and previousOwners have one of 64 bits set for each owner of a window.
	owners, previousOwners uint64
}

// chooseInterval is called as a group of byteCount bytes starts to commit.
func (p *pacer) chooseInterval(now time.Time, members []*request, byteCount int) time.Duration {
	if elapsed := now.Sub(p.windowStart); elapsed >= 2*crowdWindow {
		*p = pacer{windowStart: now}
	} else if elapsed >= crowdWindow {
		*p = pacer{windowStart: now, previousOwners: p.owners}
	}
	waitingCount := 0
	for _, member := range members {
		if member.maxDelay <= 0 {
			waitingCount++
		}
		if bits.OnesCount64(p.owners) < crowdOwnerCount {
			p.owners |= 1 << (crc32.ChecksumIEEE([]byte(GetOwner(member.ctx))) % 64)
		}
	}
	switch {
	case byteCount >= maxGroupBytes/2:
		return 0 // Waiting would save little, and limit the throughput.
	case max(bits.OnesCount64(p.owners), bits.OnesCount64(p.previousOwners)) >= crowdOwnerCount:
		return crowdInterval
	case waitingCount > 1:
		return overlapInterval
	}
	return 0
}
