package run

import "example.org/vostok/internal/sim/localnet"

func (r *runner) describeRegions() localnet.Regions {
	settings := r.settings.Scenario.Network
	regions := localnet.Regions{ByDomain: map[string]int{}, DescribePath: func(first, second int) localnet.RegionPath {
		roundTrip := settings.GetRegionRoundTrip(first, second)
		return localnet.RegionPath{RoundTrip: roundTrip, Delay: (roundTrip - settings.RoundTrip.Duration) / 2, Loss: settings.RegionLoss}
	}}
	for index, domain := range localnet.ListDomains(r.settings.Scenario.Relays.Count) {
		regions.ByDomain[domain] = settings.GetRegion(index + 1)
	}
	return regions
}
