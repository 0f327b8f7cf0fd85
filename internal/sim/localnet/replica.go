package localnet

import (
	"context"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/relay"
)

// formatNodeName names the directory of a node too. number counts from 1.
func formatNodeName(domain string, number int) string {
	if number == 1 {
		return domain
	}
	return fmt.Sprintf("%s-node%d", domain, number)
}

// Number returns the node's number within its relay, from 1.
func (n *Node) Number() int { return n.number }

// ListDataDirectories returns the directories that a lost disk takes with it.
// The configuration and the keys are outside them.
func (n *Node) ListDataDirectories() []string {
	directories := []string{filepath.Join(n.directory, "store")}
	if n.isReplicated() {
		directories = append(directories, filepath.Join(n.directory, "raft"))
	} else {
		directories = append(directories, filepath.Join(n.directory, relay.StoreMarkerName))
	}
	return directories
}

func (n *Node) isReplicated() bool { return len(n.network.listMembers(n.entry.Domain)) > 1 }

// listMembers returns the nodes of a relay on all hosts, by number.
func (n *Network) listMembers(domain string) []*Node {
	members := slices.DeleteFunc(slices.Concat(n.nodes, n.remoteNodes), func(candidate *Node) bool { return candidate.entry.Domain != domain })
	slices.SortFunc(members, func(a, b *Node) int { return a.number - b.number })
	return members
}

func (n *Node) formatClusterAddress() string {
	return net.JoinHostPort(n.ports.host, strconv.Itoa(n.ports.base+clusterOffset))
}

// joinReplicas turns the first node of each replicated relay, which is
// initialized, into three.
func (n *Network) joinReplicas(ctx context.Context) error {
	var mutex sync.Mutex
	files := map[string][]relay.JoinFile{}
	err := n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		if current.number > 1 || !current.isReplicated() {
			return nil
		}
		var addresses [relay.NodeCount]string
		for index, member := range n.listMembers(current.entry.Domain) {
			addresses[index] = member.formatClusterAddress()
		}
		grown, err := relay.Grow(ctx, current.directory, addresses)
		mutex.Lock()
		defer mutex.Unlock()
		files[current.entry.Domain] = grown
		return err
	})
	if err != nil {
		return err
	}
	if share := n.options.Cluster.ShareJoinFiles; share != nil {
		local := maps.Clone(files)
		for _, domain := range n.options.Replicated {
			if files[domain], err = share(ctx, local[domain]); err != nil {
				return fmt.Errorf("share the join files of %s: %w", domain, err)
			}
		}
	}
	return n.forEachNode(ctx, func(_ context.Context, current *Node) error {
		if current.number == 1 {
			return nil
		}
		grown := files[current.entry.Domain]
		index := slices.IndexFunc(grown, func(file relay.JoinFile) bool { return file.Membership.Node == uint64(current.number) })
		if index < 0 {
			return fmt.Errorf("no join file is for node %d", current.number)
		}
		_, err := relay.Join(current.directory, grown[index], func(config *relay.Config) { config.Listen = current.describeListeners() })
		return err
	})
}

// FindLeader returns the number of the node that this one takes for the leader,
// or 0 if it knows of none or does not answer.
func (n *Node) FindLeader(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if status, err := relay.GetStatus(ctx, n.directory); err == nil && status.Cluster != nil {
		for _, member := range status.Cluster.Nodes {
			if member.Role == replica.RoleLeader {
				return int(member.Node)
			}
		}
	}
	return 0
}

// WaitUntilRedundant returns once the node's relay has a leader and two
// followers. It returns at once for a one-node relay.
func (n *Node) WaitUntilRedundant(ctx context.Context) error {
	for n.isReplicated() && n.network.lostHosts.Load() == nil {
		status, err := relay.GetStatus(ctx, n.directory)
		if err == nil && status.Cluster != nil && status.Cluster.IsRedundant() {
			break
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for three working nodes: %w (last status: %+v, error: %v)", context.Cause(ctx), status.Cluster, err) //nolint:errorlint // err may be nil.
		case <-time.After(startPollInterval):
		}
	}
	return nil
}

// waitUntilRedundant waits for all replicated relays after their start.
func (n *Network) waitUntilRedundant(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return n.forEachNode(ctx, func(ctx context.Context, current *Node) error { return current.WaitUntilRedundant(ctx) })
}

// IsSettled is relay.Status.IsSettled, and also false while a replicated relay
// lacks a node or a serving leader: the status of a follower says nothing about the queues.
func IsSettled(status relay.Status) bool {
	return status.IsSettled() && (status.Cluster == nil || status.Cluster.IsRedundant() && HasLeader(status))
}

// HasLeader reports whether the node of a replicated relay serves, or knows of another leader. It is
// false for a leader that is still starting its services, and therefore reports empty queues.
func HasLeader(status relay.Status) bool {
	leader := status.Cluster.Nodes[status.Cluster.Node-1].Leader
	return leader != 0 && (leader != status.Cluster.Node || status.IsServing)
}
