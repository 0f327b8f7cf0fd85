package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/relay"
)

// Variables that point the tests at separate machines.
const (
	// hostsVariable lists four hosts, separated by commas, for TestWriteDirectories.
	hostsVariable     = "VOSTOK_CLUSTER_HOSTS"
	directoryVariable = "VOSTOK_CLUSTER_DIR"
	// networkVariable names the network file for TestRemoteRelay.
	networkVariable  = "VOSTOK_CLUSTER_NETWORK"
	durationVariable = "VOSTOK_CLUSTER_DURATION"
)

// diskEntries are the parts of a node's directory that change as it runs.
var diskEntries = []string{"store", "raft"}

func (n *testNetwork) copyDisk(from, to string) {
	for _, name := range diskEntries {
		require.NoError(n.t, os.RemoveAll(filepath.Join(to, name)))
		if from != "" {
			require.NoError(n.t, os.CopyFS(filepath.Join(to, name), os.DirFS(filepath.Join(from, name))))
		}
	}
}

func (n *testNetwork) countCrashes() (count int) {
	for _, member := range n.machines[:relay.NodeCount] {
		log, err := os.ReadFile(member.directory + ".log")
		require.NoError(n.t, err)
		count += strings.Count(string(log), crashpoint.LogPrefix)
	}
	return count
}

// crashAt runs all nodes with point armed until one has reached it, and then
// restarts all without it. The node at index starts with an empty disk if
// needsSnapshot is set.
func (n *testNetwork) crashAt(point string, index int, needsSnapshot bool) {
	nodes, previousCount := n.machines[:relay.NodeCount], n.countCrashes()
	for _, node := range nodes {
		n.stop(node, syscall.SIGKILL)
	}
	if needsSnapshot {
		n.copyDisk("", nodes[index].directory)
	}
	for _, node := range nodes {
		n.spawn(node, crashpoint.EnvironmentVariable+"="+point)
	}
	waitUntil(n.t, func() error {
		if n.countCrashes() == previousCount {
			return fmt.Errorf("no node has reached %s", point)
		}
		return nil
	})
	for _, node := range nodes {
		n.stop(node, syscall.SIGKILL)
	}
	n.start(nodes...)
}

func TestNothingIsLostOrRepeatedUnderFaults(t *testing.T) {
	faults := map[string]func(n *testNetwork, load *workload, index int){
		"kill": func(n *testNetwork, load *workload, index int) {
			n.stop(n.machines[index], syscall.SIGKILL)
			load.waitForProgress()
			n.start(n.machines[index])
		},
		"pause": func(n *testNetwork, load *workload, index int) {
			require.NoError(n.t, n.machines[index].process.Signal(syscall.SIGSTOP))
			load.waitForProgress()
			require.NoError(n.t, n.machines[index].process.Signal(syscall.SIGCONT))
		},
		"empty disk": func(n *testNetwork, _ *workload, index int) {
			n.stop(n.machines[index], syscall.SIGKILL)
			n.copyDisk("", n.machines[index].directory)
			n.start(n.machines[index])
		},
		"old disk": func(n *testNetwork, load *workload, index int) {
			member, image := n.machines[index], n.t.TempDir()
			n.stop(member, syscall.SIGKILL)
			n.copyDisk(member.directory, image)
			n.start(member)
			n.waitUntilRedundant()
			load.waitForProgress()
			for _, node := range n.machines[:relay.NodeCount] {
				n.stop(node, syscall.SIGKILL)
			}
			n.copyDisk(image, member.directory)
			n.start(n.machines[:relay.NodeCount]...)
		},
		"rolling restart": func(n *testNetwork, _ *workload, index int) {
			for offset := range relay.NodeCount {
				member := n.machines[(index+offset)%relay.NodeCount]
				n.stop(member, syscall.SIGTERM)
				n.start(member)
				n.waitUntilRedundant()
			}
		},
		"replacement": func(n *testNetwork, _ *workload, index int) {
			member, inviter := n.machines[index], n.machines[(index+1)%relay.NodeCount]
			n.stop(member, syscall.SIGKILL)
			require.NoError(n.t, os.RemoveAll(member.directory))
			n.runCommand(inviter, "relay", "node", "replace", fmt.Sprint(index+1), member.formatAddress(clusterPort))
			n.join(inviter, index)
		},
	}
	for point, needsSnapshot := range map[string]bool{
		"replica.after-log-sync:5": false, "replica.after-commit:5": false,
		"replica.between-store-renames": true, "replica.after-store-replaced": true,
	} {
		faults[point] = func(n *testNetwork, _ *workload, index int) { n.crashAt(point, index, needsSnapshot) }
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newLocalNetwork(t)
			n.start(n.machines[0], n.machines[peerIndex])
			load := newWorkload(t, n.networkFile)
			load.start()
			load.waitForProgress()
			n.grow()
			// The fault hits the leader, and then a follower.
			for offset := range 2 {
				index := (n.waitUntilRedundant() + offset) % relay.NodeCount
				load.waitForProgress()
				injectFault(n, load, index)
			}
			n.waitUntilRedundant()
			load.waitForProgress()
			load.verify()
		})
	}
}

func TestLastNodeServesAfterDetach(t *testing.T) {
	t.Parallel()
	n := newLocalNetwork(t)
	n.start(n.machines[0], n.machines[peerIndex])
	n.grow()
	load := newWorkload(t, n.networkFile)
	load.start()
	load.waitForProgress()
	// The leader writes each entry before it confirms it.
	survivor := n.machines[n.waitUntilRedundant()]
	n.stop(survivor, syscall.SIGKILL)
	for _, member := range n.machines[:relay.NodeCount] {
		n.stop(member, syscall.SIGKILL)
	}
	n.runCommand(survivor, "relay", "node", "detach", "--others-are-gone", "--accept-loss")
	n.start(survivor)
	load.waitForProgress()
	load.verify()
}

// TestWriteDirectories writes the directories of four separate machines.
func TestWriteDirectories(t *testing.T) {
	hosts := strings.Split(os.Getenv(hostsVariable), ",")
	if len(hosts) != peerIndex+1 {
		t.Skipf("%s does not list %d hosts", hostsVariable, peerIndex+1)
	}
	n := writeNetwork(t, os.Getenv(directoryVariable), hosts)
	files, err := relay.Grow(t.Context(), n.machines[0].directory, n.listClusterAddresses())
	require.NoError(t, err)
	for index, file := range files {
		_, err := relay.Join(n.machines[index+1].directory, file, n.machines[index+1].configure)
		require.NoError(t, err)
	}
}

// TestRemoteRelay runs the workload while somebody else injects the faults.
func TestRemoteRelay(t *testing.T) {
	if os.Getenv(networkVariable) == "" {
		t.Skipf("%s is not set", networkVariable)
	}
	duration, err := time.ParseDuration(os.Getenv(durationVariable))
	require.NoError(t, err)
	load := newWorkload(t, os.Getenv(networkVariable))
	load.start()
	time.Sleep(duration)
	load.waitForProgress()
	load.verify()
}
