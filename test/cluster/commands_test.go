package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

func (n *testNetwork) requireRefusal(member *machine, expected string, arguments ...string) {
	n.t.Helper()
	output, err := exec.Command(executable, append(arguments, "--dir", member.directory)...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		n.t.Fatalf("vostok %v: %v: %s\nexpected a refusal with %q", arguments, err, output, expected)
	}
}

// startUnderLoad starts the first node and the peer relay, and mail between them.
func startUnderLoad(t *testing.T) (*testNetwork, *workload) {
	t.Parallel()
	n := newLocalNetwork(t)
	n.start(n.machines[0], n.machines[peerIndex])
	load := newWorkload(t, n.networkFile)
	load.start()
	load.waitForProgress()
	return n, load
}

func TestGrowingRelayRestartsAloneAndCanCancel(t *testing.T) {
	n, load := startUnderLoad(t)
	first, addresses := n.machines[0], n.listClusterAddresses()
	n.requireRefusal(first, "expected 1 to 65535", "relay", "node", "grow", addresses[0], addresses[1], n.machines[2].formatAddress(74000))
	n.runCommand(first, append([]string{"relay", "node", "grow"}, addresses[:]...)...)
	n.join(first, 1)
	n.stop(first, syscall.SIGKILL)
	n.start(first)
	load.waitForProgress()
	n.runCommand(first, "relay", "node", "cancel")
	load.waitForProgress()

	n.stop(n.machines[1], syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(n.machines[1].directory))
	n.grow()
	n.requireRefusal(n.machines[n.waitUntilRedundant()], "finished growing", "relay", "node", "cancel")
	load.verify()
}

func TestShrinkKeepsConfirmedMailAndRetiresTheOthers(t *testing.T) {
	n, load := startUnderLoad(t)
	n.grow()
	index := n.waitUntilRedundant()
	leader, retired, absent := n.machines[index], n.machines[(index+1)%relay.NodeCount], n.machines[(index+2)%relay.NodeCount]
	n.requireRefusal(retired, "not the leader", "relay", "node", "shrink", "--stop-others")
	n.stop(absent, syscall.SIGKILL)
	n.requireRefusal(absent, "would have two relays", "relay", "node", "detach", "--others-are-gone")
	load.waitForProgress()
	n.runCommand(leader, "relay", "node", "shrink", "--stop-others")
	if err := retired.process.Wait(); err == nil {
		t.Error("the retired node exited with status 0")
	}
	retired.process = nil
	n.requireRefusal(retired, "was removed", "relay", "run", "--network", n.networkFile)
	n.requireRefusal(retired, "would have two relays", "relay", "node", "detach", "--others-are-gone")
	load.waitForProgress()
	n.stop(leader, syscall.SIGKILL)
	n.start(leader)
	load.waitForProgress()
	load.verify()
}

func TestRestartFinishesAnInterruptedShrink(t *testing.T) {
	n := startThreeNodes(t)
	load := newWorkload(t, n.networkFile)
	client := &receiptClient{workload: load, sender: load.createAccount(peerDomain), recipient: load.createAccount(replicatedDomain)}
	receipt := client.deliverMail()
	for _, node := range n.machines[:relay.NodeCount] {
		n.stop(node, syscall.SIGKILL)
		n.spawn(node, crashpoint.EnvironmentVariable+"=replica.before-stopping-peers")
	}
	var last *machine
	waitUntil(t, func() (err error) {
		if n.countCrashes() == 0 {
			last = n.machines[n.waitUntilRedundant()]
			_, err = relay.Shrink(t.Context(), last.directory, relay.ShrinkOptions{})
		}
		if n.countCrashes() == 0 {
			return errors.Join(errors.New("the leader has not crashed"), err)
		}
		return nil
	})
	_ = last.process.Wait() // It has crashed.
	n.spawn(last, crashpoint.EnvironmentVariable+"=relay.shrink.after-detach")
	waitUntil(t, func() error {
		if count := n.countCrashes(); count != 2 {
			return fmt.Errorf("%d processes have crashed, expected 2", count)
		}
		return nil
	})
	_ = last.process.Wait()
	n.start(last)
	if lineage := client.waitForEpochAfter(receipt); !lineage.Contains(receipt) {
		t.Errorf("the lineage %v lacks the receipt %v", lineage, receipt)
	}
	client.deliverMail()
}

func TestNodesChangeAddressesAndContinueWithoutTheThird(t *testing.T) {
	n, load := startUnderLoad(t)
	n.grow()
	n.waitUntilRedundant()
	nodes := n.machines[:relay.NodeCount]
	readdress := []string{"relay", "node", "addresses"}
	for _, member := range nodes {
		readdress = append(readdress, member.formatAddress(clusterPort+1))
	}
	n.requireRefusal(nodes[0], "stop it first", readdress...)
	for _, member := range nodes {
		n.stop(member, syscall.SIGKILL)
		n.runCommand(member, readdress...)
	}
	n.start(nodes[:2]...)
	waitUntil(t, func() error {
		_, err := relay.ContinueWithTwoNodes(t.Context(), nodes[0].directory)
		return err
	})
	load.waitForProgress()
	n.start(nodes[2])
	n.waitUntilRedundant()
	load.verify()
}

// The relay runs as on the internet, without --network, and contacts nobody.
func TestNodesShareARenewedCertificateAfterSIGHUP(t *testing.T) {
	t.Parallel()
	n := newLocalNetwork(t)
	nodes := n.machines[:relay.NodeCount]
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	rootsFile := filepath.Join(t.TempDir(), "roots.pem")
	require.NoError(t, os.WriteFile(rootsFile, authority.CertificatePEM(), 0o600))
	n.networkFile = ""
	for _, member := range nodes {
		member.wrapper = []string{"env", "SSL_CERT_FILE=" + rootsFile}
	}
	n.start(nodes[0])
	n.grow()
	waitForProblem := func(expected string) {
		waitUntil(t, func() error {
			for _, member := range nodes {
				status, err := relay.GetStatus(t.Context(), member.directory)
				if problem := status.CertificateProblem; err != nil || !strings.Contains(problem, expected) || expected == "" && problem != "" {
					return fmt.Errorf("%s has the certificate problem %q (%w), expected %q", member.host, problem, err, expected)
				}
			}
			return nil
		})
	}
	waitForProblem("unknown authority")
	certificatePEM, keyPEM, err := authority.Issue(replicatedDomain)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(nodes[2].directory, "tls.crt"), certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(nodes[2].directory, "tls.key"), keyPEM, 0o600))
	require.NoError(t, nodes[2].process.Signal(syscall.SIGHUP))
	waitForProblem("")
	for _, member := range nodes {
		n.stop(member, syscall.SIGTERM)
	}
	n.start(nodes[0])
	nodes = nodes[:1]
	waitForProblem("")
}

func TestNodeWithoutLeaderReportsIt(t *testing.T) {
	t.Parallel()
	n := newLocalNetwork(t)
	config, err := os.ReadFile(filepath.Join(n.machines[0].directory, relay.ConfigFileName))
	require.NoError(t, err)
	config = bytes.Replace(config, []byte("listen = ''"), fmt.Appendf(nil, "listen = '%s'", n.machines[0].formatAddress(clusterPort+2)), 1)
	require.NoError(t, os.WriteFile(filepath.Join(n.machines[0].directory, relay.ConfigFileName), config, 0o600))
	n.start(n.machines[0])
	n.grow()
	index := n.waitUntilRedundant()
	follower := n.machines[(index+1)%relay.NodeCount]
	waitForPage := func(path string, expected ...string) {
		waitUntil(t, func() error {
			response, err := http.Get("http://" + follower.formatAddress(clusterPort+2) + path)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			page, err := io.ReadAll(response.Body)
			for _, text := range expected {
				if !bytes.Contains(page, []byte(text)) {
					return fmt.Errorf("%s lacks %q: %s", path, text, page)
				}
			}
			return err
		})
	}
	waitForPage("/", "0 (0 active, 0 dormant)")
	waitForPage("/metrics", "vostok_redundant 1", "vostok_replication_lag_entries", "vostok_healthy 1", "vostok_certificate_valid 1", "vostok_build_info")
	n.stop(n.machines[index], syscall.SIGKILL)
	n.stop(n.machines[(index+2)%relay.NodeCount], syscall.SIGKILL)
	waitForPage("/", "needs attention", "reaches no leader", "not redundant")
	waitForPage("/metrics", "vostok_redundant 0", "vostok_healthy 0")
}
