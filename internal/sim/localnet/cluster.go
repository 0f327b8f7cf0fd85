package localnet

import (
	"fmt"
	"math"
	"slices"

	"example.org/vostok/internal/sim/peer"
)

// Cluster spreads a network over several hosts. Each host calls Create with the
// same Domains, and runs relay i if i modulo the host count is its own index.
type Cluster struct {
	// Hosts are the same on every host. A host's relays use the ports after its Port.
	Hosts []peer.Address
	Index int
}

// allocatePorts returns the ports of count nodes.
func (n *Network) allocatePorts(count int) ([]portBlock, error) {
	cluster := n.options.Cluster
	if len(cluster.Hosts) == 0 {
		return reservePorts(count)
	}
	blocks := make([]portBlock, count)
	for index := range blocks {
		hostIndex := index % len(cluster.Hosts)
		host := cluster.Hosts[hostIndex]
		base := host.Port + 1 + index/len(cluster.Hosts)*blockSize
		if base+blockSize > math.MaxUint16 {
			return nil, fmt.Errorf("the ports after %s do not suffice for its relays", host)
		}
		blocks[index] = portBlock{base: base, host: host.Host, listenHost: host.GetListenHost(), isRemote: hostIndex != cluster.Index}
	}
	return blocks, nil
}

// HasRelay reports whether this host runs the relay at domain.
func (n *Network) HasRelay(domain string) bool {
	return slices.ContainsFunc(n.nodes, func(candidate *Node) bool { return candidate.entry.Domain == domain })
}
