package localnet

import (
	"context"
	"fmt"
	"math"
	"slices"

	"example.org/vostok/internal/sim/peer"
	"example.org/vostok/relay"
)

// Cluster spreads a network over several hosts. Each host calls Create with the
// same Domains, and runs the nodes that chooseHosts gives it.
type Cluster struct {
	// Hosts are the same on every host. A host's relays use the ports after its Port.
	Hosts []peer.Address
	Index int
	// ShareJoinFiles is called on every host for each replicated relay, in order.
	// It returns the files that the host of the relay's first node passed.
	ShareJoinFiles func(context.Context, []relay.JoinFile) ([]relay.JoinFile, error)
}

// placeNodes adds the nodes of all relays, each with its ports.
func (n *Network) placeNodes() error {
	replicaCounts := make([]int, len(n.options.Domains))
	for index, domain := range n.options.Domains {
		if replicaCounts[index] = 1; slices.Contains(n.options.Replicated, domain) {
			replicaCounts[index] = relay.NodeCount
		}
	}
	hosts := n.options.Cluster.Hosts
	if len(hosts) == 0 {
		reserved, err := reservePorts(len(n.options.Domains) + (relay.NodeCount-1)*len(n.options.Replicated))
		if err != nil {
			return err
		}
		for index, domain := range n.options.Domains {
			for replica := range replicaCounts[index] {
				n.addNode(reserved[0].describeNode(domain), replica+1, reserved[0])
				reserved = reserved[1:]
			}
		}
		return nil
	}
	placement, err := chooseHosts(hosts, replicaCounts)
	if err != nil {
		return err
	}
	nodeCounts := make([]int, len(hosts))
	for index, domain := range n.options.Domains {
		for replica, hostIndex := range placement[index] {
			host := hosts[hostIndex]
			block := portBlock{
				base: host.Port + 1 + nodeCounts[hostIndex]*blockSize,
				host: host.Host, listenHost: host.GetListenHost(), hostIndex: hostIndex, isRemote: hostIndex != n.options.Cluster.Index,
			}
			if nodeCounts[hostIndex]++; block.base+blockSize > math.MaxUint16 {
				return fmt.Errorf("the ports after %s do not suffice for its relays", host)
			}
			n.addNode(block.describeNode(domain), replica+1, block)
		}
	}
	return nil
}

// chooseHosts returns the index of each node's host, by relay. Relays without hosts
// of their own take turns on the shared ones, with their nodes a third of those apart.
func chooseHosts(hosts []peer.Address, replicaCounts []int) ([][]int, error) {
	placement := make([][]int, len(replicaCounts))
	var shared []int
	for index, host := range hosts {
		switch {
		case host.Relay > len(placement):
			return nil, fmt.Errorf("host %s has relay=%d, expected at most %d", host, host.Relay, len(placement))
		case host.Relay > 0:
			placement[host.Relay-1] = append(placement[host.Relay-1], index)
		case host.Role != peer.RoleUsers:
			shared = append(shared, index)
		}
	}
	turn := 0
	for index, replicaCount := range replicaCounts {
		if count := len(placement[index]); count == replicaCount {
			continue
		} else if count > 0 || len(shared) == 0 {
			return nil, fmt.Errorf("%d hosts have relay=%d, expected %d, or none and a host for any relays", count, index+1, replicaCount)
		}
		for replica := range replicaCount {
			placement[index] = append(placement[index], shared[(turn+replica*max(1, len(shared)/relay.NodeCount))%len(shared)])
		}
		turn++
	}
	return placement, nil
}

// HasRelay reports whether this host runs a node of the relay at domain.
func (n *Network) HasRelay(domain string) bool {
	return slices.ContainsFunc(n.nodes, func(candidate *Node) bool { return candidate.entry.Domain == domain })
}

// SetLostHosts also ends every WaitUntilRedundant, because a node may be on one of hosts.
func (n *Network) SetLostHosts(hosts []int) { n.lostHosts.Store(&hosts) }

// HasLostNode reports whether a node of the relay at domain was on a lost host.
func (n *Network) HasLostNode(domain string) bool {
	lost := n.lostHosts.Load()
	return lost != nil && slices.ContainsFunc(n.listMembers(domain), func(member *Node) bool { return slices.Contains(*lost, member.ports.hostIndex) })
}

// ListRemoteNodes returns the nodes on another host.
func (n *Network) ListRemoteNodes(host int) []*Node {
	return slices.DeleteFunc(slices.Clone(n.remoteNodes), func(candidate *Node) bool { return candidate.ports.hostIndex != host })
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
