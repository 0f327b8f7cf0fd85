package localnet

import (
	"context"
	"fmt"
	"math"
	"slices"

	"example.org/vostok/internal/relay/server"
	"example.org/vostok/internal/sim/peer"
)

// Cluster spreads a network over several hosts. Each host calls Create with the
// same Domains, and runs relay i if i modulo the host count is its own index.
type Cluster struct {
	// Hosts are the same on every host. A host's relays use the ports after its Port.
	Hosts []peer.Address
	Index int
	// ShareJoinFiles is called on every host for each replicated relay, in order.
	// It returns the files that the host of the relay's first node passed.
	ShareJoinFiles func(context.Context, []server.JoinFile) ([]server.JoinFile, error)
}

// placeNodes adds the nodes of all relays, each with its ports.
func (n *Network) placeNodes() error {
	hosts := n.options.Cluster.Hosts
	var reserved []portBlock
	if len(hosts) == 0 {
		var err error
		if reserved, err = reservePorts(len(n.options.Domains) + (server.NodeCount-1)*len(n.options.Replicated)); err != nil {
			return err
		}
	}
	nodeCounts := make([]int, len(hosts))
	for index, domain := range n.options.Domains {
		for replica := 0; replica == 0 || replica < server.NodeCount && slices.Contains(n.options.Replicated, domain); replica++ {
			var block portBlock
			if len(hosts) == 0 {
				block, reserved = reserved[0], reserved[1:]
			} else {
				// The nodes of one relay are a third of the hosts apart.
				hostIndex := (index + replica*max(1, len(hosts)/server.NodeCount)) % len(hosts)
				host := hosts[hostIndex]
				block = portBlock{
					base: host.Port + 1 + nodeCounts[hostIndex]*blockSize,
					host: host.Host, listenHost: host.GetListenHost(), hostIndex: hostIndex, isRemote: hostIndex != n.options.Cluster.Index,
				}
				if nodeCounts[hostIndex]++; block.base+blockSize > math.MaxUint16 {
					return fmt.Errorf("the ports after %s do not suffice for its relays", host)
				}
			}
			n.addNode(block.describeNode(domain), replica+1, block)
		}
	}
	return nil
}

// HasRelay reports whether this host runs a node of the relay at domain.
func (n *Network) HasRelay(domain string) bool {
	return slices.ContainsFunc(n.nodes, func(candidate *Node) bool { return candidate.entry.Domain == domain })
}

// ListRelaysLostWith returns the domains of the relays that have no majority of their
// nodes outside the given hosts.
func (n *Network) ListRelaysLostWith(hosts []int) (domains []string) {
	lostCounts := map[string]int{}
	for _, current := range n.remoteNodes {
		if slices.Contains(hosts, current.ports.hostIndex) {
			lostCounts[current.entry.Domain]++
		}
	}
	for _, domain := range n.options.Domains {
		if count := lostCounts[domain]; count > 0 && 2*count > len(n.listMembers(domain)) {
			domains = append(domains, domain)
		}
	}
	return domains
}
