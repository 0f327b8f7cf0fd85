package localnet

import (
	"errors"
	"testing"
	"time"
)

func TestRegionPartitionStallsOnlyRoutesThatLeaveOrEnterTheRegion(t *testing.T) {
	var table linkTable
	table.update(&identifiedLink{1, LinkFault{Region: 2}}, 0)
	for regions, expected := range map[[2]int]bool{{1, 2}: true, {2, 3}: true, {1, 3}: false, {}: false} {
		if isStalled := errors.Is(table.apply(route{Destination: "relay", Regions: regions}, false), errLinkFault); isStalled != expected {
			t.Errorf("the route between the regions %v stalls: %v, expected %v", regions, isStalled, expected)
		}
	}
}

func TestLossLimitsTheRateOfAConnection(t *testing.T) {
	path := pathState{RegionPath: RegionPath{RoundTrip: 100 * time.Millisecond, Delay: 50 * time.Millisecond, Loss: 0.005}}
	now, delay := time.Now(), time.Duration(0)
	for range 100 {
		delay = path.computeDelay(25_000, now)
	}
	// The window is 25 kB, and the last segment may have been sent again.
	if delay < 9900*time.Millisecond || delay > 10300*time.Millisecond {
		t.Errorf("2.5 MB took %v, expected about 10s", delay)
	}
}
