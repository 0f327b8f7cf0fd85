package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/testbinary"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

const (
	replicatedDomain, peerDomain = "replicated.test", "peer.test"
	// Each machine has its own address, so all use the same ports.
	smtpPort, submissionPort, imapPort, httpsPort, clusterPort = 12025, 12465, 12993, 12443, 12400
	// peerIndex follows the nodes in the list of machines.
	peerIndex   = relay.NodeCount
	waitTimeout = 3 * time.Minute
)

var executable string

func TestMain(m *testing.M) {
	if os.Getenv(networkVariable) != "" || os.Getenv(hostsVariable) != "" {
		m.Run() // These runs start no process, and need no Go toolchain.
		return
	}
	testbinary.Run(m, &executable)
}

func waitUntil(t testing.TB, attempt func() error) {
	t.Helper()
	testutil.WaitUntil(t, waitTimeout, 20*time.Millisecond, attempt)
}

// machine is the directory and the process of one node, or of the peer relay.
type machine struct {
	host, directory, executable string
	// wrapper precedes the command line, for instance to pin it to cores.
	wrapper []string
	process *localnet.RelayProcess // nil while stopped
}

func (m *machine) formatAddress(port int) string { return net.JoinHostPort(m.host, strconv.Itoa(port)) }

type testNetwork struct {
	t           testing.TB
	networkFile string
	machines    []*machine
}

// writeNetwork creates a one-node relay for the first host and for the last, and
// a network file in which the first relay has a node on all hosts but the last.
func writeNetwork(t testing.TB, directory string, hosts []string) *testNetwork {
	n := &testNetwork{t: t, networkFile: filepath.Join(directory, "network.json")}
	authority, err := testnet.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), authority.CertificatePEM(), 0o600))
	file := network.File{CAFile: "ca.pem", TXTRecords: map[string]string{}}
	for index, host := range hosts {
		added := &machine{host: host, executable: executable, directory: filepath.Join(directory, fmt.Sprint("machine", index+1))}
		n.machines = append(n.machines, added)
		domain := replicatedDomain
		if index == peerIndex {
			domain = peerDomain
		}
		file.Relays = append(file.Relays, network.Node{
			Domain: domain, Host: host, SMTPPort: smtpPort, SubmissionPort: submissionPort, IMAPPort: imapPort, HTTPSPort: httpsPort,
		})
		if index != 0 && index != peerIndex {
			continue
		}
		options := relay.InitOptions{Domain: domain, Configure: added.configure}
		options.CertificatePEM, options.KeyPEM, err = authority.Issue(domain)
		require.NoError(t, err)
		config, err := relay.Init(added.directory, options)
		require.NoError(t, err)
		name, value, err := config.ReadDKIMRecord()
		require.NoError(t, err)
		file.TXTRecords[name] = value
	}
	require.NoError(t, file.Write(n.networkFile))
	return n
}

func (m *machine) configure(config *relay.Config) {
	config.Listen.SMTP, config.Listen.Submission = m.formatAddress(smtpPort), m.formatAddress(submissionPort)
	config.Listen.IMAP, config.Listen.HTTPS = m.formatAddress(imapPort), m.formatAddress(httpsPort)
	// One client creates all accounts.
	config.Limits.ExemptNetworks = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}
}

// newLocalNetwork gives each machine an address in 127.0.0.0/8, and starts none.
func newLocalNetwork(t testing.TB) *testNetwork {
	testutil.SkipIfShort(t)
	var hosts []string
	prefix := fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))
	for index := range peerIndex + 1 {
		hosts = append(hosts, fmt.Sprint(prefix, index+1))
	}
	socket, err := net.Listen("tcp", hosts[0]+":0")
	if err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	}
	socket.Close()
	n := writeNetwork(t, t.TempDir(), hosts)
	t.Cleanup(func() {
		for _, member := range n.machines {
			n.stop(member, syscall.SIGKILL)
			if output, _ := os.ReadFile(member.directory + ".log"); t.Failed() {
				t.Logf("log of %s:\n%s", member.host, output[max(0, len(output)-8000):])
			}
		}
	})
	return n
}

func (n *testNetwork) runCommand(member *machine, arguments ...string) {
	n.t.Helper()
	if output, err := exec.Command(member.executable, append(arguments, "--dir", member.directory)...).CombinedOutput(); err != nil {
		n.t.Fatalf("vostok %v: %v: %s", arguments, err, output)
	}
}

// spawn starts a process with additional NAME=value entries, and does not wait for it.
func (n *testNetwork) spawn(member *machine, environment ...string) {
	var err error
	member.process, err = localnet.RelayCommand{
		Executable: member.executable, Directory: member.directory, NetworkFile: n.networkFile, LogFile: member.directory + ".log",
		Wrapper: member.wrapper, Environment: environment,
	}.Start()
	require.NoError(n.t, err)
}

func (n *testNetwork) start(members ...*machine) {
	for _, member := range members {
		n.spawn(member)
		require.NoError(n.t, member.process.WaitUntilServing(n.t.Context()))
	}
}

func (n *testNetwork) stop(member *machine, signal syscall.Signal) {
	if member.process == nil {
		return
	}
	// A process that has reached a crash point has exited already.
	if err := member.process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		require.NoError(n.t, err)
	}
	if err := member.process.Wait(); err != nil && signal == syscall.SIGTERM {
		n.t.Errorf("%s did not stop cleanly: %v", member.host, err)
	}
	member.process = nil
}

// join does what an operator does with the join file that inviter has written.
func (n *testNetwork) join(inviter *machine, index int) {
	member := n.machines[index]
	n.runCommand(member, "relay", "node", "join", filepath.Join(inviter.directory, fmt.Sprintf("node%d.join", index+1)))
	path := filepath.Join(member.directory, relay.ConfigFileName)
	config, err := os.ReadFile(path)
	require.NoError(n.t, err)
	require.NoError(n.t, os.WriteFile(path, bytes.ReplaceAll(config, []byte(inviter.host+":"), []byte(member.host+":")), 0o600))
	n.start(member)
}

func (n *testNetwork) listClusterAddresses() (addresses [relay.NodeCount]string) {
	for index := range addresses {
		addresses[index] = n.machines[index].formatAddress(clusterPort)
	}
	return addresses
}

// grow makes the running first machine one of three nodes.
func (n *testNetwork) grow() {
	addresses := n.listClusterAddresses()
	n.runCommand(n.machines[0], append([]string{"relay", "node", "grow"}, addresses[:]...)...)
	n.join(n.machines[0], 1)
	n.join(n.machines[0], 2)
}

// waitUntilRedundant returns the index of the leader, once every node says that
// any one could be stopped.
func (n *testNetwork) waitUntilRedundant() (leaderIndex int) {
	n.t.Helper()
	waitUntil(n.t, func() error {
		for _, member := range n.machines[:relay.NodeCount] {
			status, err := relay.GetStatus(n.t.Context(), member.directory)
			if err != nil {
				return err
			}
			leader := status.Cluster.Nodes[status.Cluster.Node-1].Leader
			if !status.Cluster.IsRedundant() || leader == 0 {
				return fmt.Errorf("%s reports %+v", member.host, *status.Cluster)
			}
			leaderIndex = int(leader) - 1
		}
		return nil
	})
	return leaderIndex
}
