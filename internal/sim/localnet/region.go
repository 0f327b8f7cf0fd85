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

// pathState is one direction of one connection on a RegionPath.
type pathState struct {
	RegionPath
	// idleAt is when the congestion window has no unacknowledged bytes.
	idleAt time.Time
}

// computeDelay returns how long a segment of byteCount bytes takes. A lost packet is sent again after a timeout.
// Loss also limits the congestion window, to the mean that Mathis et al. derive for TCP Reno.
func (p *pathState) computeDelay(byteCount int, now time.Time) time.Duration {
	if p.Loss == 0 {
		return p.Delay
	}
	windowBytes := packetBytes * math.Sqrt(1.5/p.Loss)
	if p.idleAt.Before(now) {
		p.idleAt = now
	}
	p.idleAt = p.idleAt.Add(time.Duration(float64(p.RoundTrip) * float64(byteCount) / windowBytes))
	delay := p.Delay + max(p.idleAt.Sub(now)-p.RoundTrip, 0)
	if packetCount := math.Ceil(float64(byteCount) / packetBytes); rand.Float64() >= math.Pow(1-p.Loss, packetCount) {
		delay += p.RoundTrip + minRetransmissionDelay
	}
	return delay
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
