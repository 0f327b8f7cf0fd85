package localnet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/network"
)

// Regions divides the relays of a network. The zero value has none.
type Regions struct {
	// ByDomain has the region of each relay, from 1 on.
	ByDomain map[string]int
	// DescribePath returns the path between two different regions.
	DescribePath func(first, second int) RegionPath
}

// RegionPath describes the TCP connections between two regions, in real time.
type RegionPath struct {
	// RoundTrip is the whole round trip. The path adds Delay to each direction, and SetRoundTrip the rest.
	RoundTrip, Delay time.Duration
	// Loss is the probability that a packet is lost.
	Loss float64
}

const (
	packetBytes = 1448
	// minRetransmissionDelay is Linux's lower bound of the retransmission timeout.
	minRetransmissionDelay = 200 * time.Millisecond
)

// computeDelay returns how long a segment of byteCount bytes takes. A lost packet is sent again after
// a timeout. Loss does not limit the rate, because links use BBR.
func (p RegionPath) computeDelay(byteCount int) time.Duration {
	if packetCount := math.Ceil(float64(byteCount) / packetBytes); p.Loss > 0 && rand.Float64() >= math.Pow(1-p.Loss, packetCount) {
		return p.Delay + p.RoundTrip + minRetransmissionDelay
	}
	return p.Delay
}

// separatesRegions reports whether a partition keeps a new connection on served from being established.
func (t *linkTable) separatesRegions(served route) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.ContainsFunc(t.links, func(link *activeLink) bool {
		return link.Region != 0 && slices.Contains(served.Regions[:], link.Region)
	})
}

// setRegions completes the route of a view, whose source is in region, or in none if that is 0.
func (n *Network) setRegions(added route, region int) route {
	if other := n.options.Regions.ByDomain[added.Relay]; region != 0 && other != region {
		added.Regions, added.Path = [2]int{region, other}, n.options.Regions.DescribePath(region, other)
	}
	return added
}

// createRegionViews gives a view to the nodes that have none. Those of one region share views.
func (n *Network) createRegionViews() error {
	members := map[int][]*Node{}
	for _, current := range n.nodes {
		if region := n.options.Regions.ByDomain[current.entry.Domain]; region != 0 && current.networkFile == "" {
			members[region] = append(members[region], current)
		}
	}
	for region, nodes := range members {
		for group := range slices.Chunk(nodes, relaysPerProxy) {
			path, err := n.createView(fmt.Sprintf("region%d-%d", region, n.viewCount), region, []network.Service{network.SMTP, network.HTTPS}, false)
			if err != nil {
				return err
			}
			for _, current := range group {
				current.networkFile = path
			}
		}
	}
	return nil
}
