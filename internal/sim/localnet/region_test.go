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

func TestLostPacketDelaysItsSegment(t *testing.T) {
	for loss, expected := range map[float64]time.Duration{0: 50 * time.Millisecond, 1: 350 * time.Millisecond} {
		path := RegionPath{RoundTrip: 100 * time.Millisecond, Delay: 50 * time.Millisecond, Loss: loss}
		if delay := path.computeDelay(1); delay != expected {
			t.Errorf("the delay at a loss of %v is %v, expected %v", loss, delay, expected)
		}
	}
}
