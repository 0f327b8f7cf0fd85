package scenario

import "time"

// GetRegion returns the region of a relay, from 1 to Regions, or 0 in a network without regions.
func (n Network) GetRegion(relay int) int {
	if n.Regions == 0 {
		return 0
	}
	return 1 + (relay-1)%n.Regions
}

// GetRegionRoundTrip returns the round trip between two different regions.
func (n Network) GetRegionRoundTrip(first, second int) time.Duration {
	lower, higher := min(first, second), max(first, second)
	return n.RegionRoundTrips[(higher-1)*(higher-2)/2+lower-1].Duration
}

func (s *Scenario) validateRegions(v *validator) {
	const maxRegionCount = 8
	network := s.Network
	requireRange(v, "network.regions", network.Regions, 0, min(maxRegionCount, s.Relays.Count))
	pairCount := network.Regions * (network.Regions - 1) / 2
	v.require(len(network.RegionRoundTrips) == pairCount, "network.region_round_trips has %d entries, expected %d for %d regions", len(network.RegionRoundTrips), pairCount, network.Regions)
	for _, roundTrip := range network.RegionRoundTrips {
		requireRange(v, "an entry of network.region_round_trips", roundTrip.Duration, max(network.RoundTrip.Duration, time.Millisecond), 10*time.Second)
	}
	requireRange(v, "network.region_loss", network.RegionLoss, 0, 0.1)
	v.require(network.RegionLoss == 0 || network.Regions > 1, "network.region_loss is set, but network.regions is %d", network.Regions)
}
