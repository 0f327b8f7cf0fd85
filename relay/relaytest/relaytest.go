// Package relaytest runs a local network of relays inside a test process.
//
// The relays are real: they listen on loopback, use TLS and DKIM, and keep
// their stores in temporary directories. They share one clock, which the test
// can jump.
package relaytest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 5 * time.Millisecond
	batchDelay   = 100 * time.Millisecond
)

// getDKIMKey returns the key that all test relays share, because generating an
// RSA key takes longer than starting a relay.
var getDKIMKey = sync.OnceValues(relay.GenerateDKIMKey)

// Options configure a Network. The zero value is usable.
type Options struct {
	// TimeScale is the number of clock seconds per real second; 0 means 1.
	TimeScale float64
	// Domains replaces the domain of the relay at each index that it has.
	Domains map[int]string
	// HasPartners makes the relays partners of each other.
	HasPartners bool
	// Configure, if set, edits the configuration of each relay.
	Configure func(*relay.Config)
	// ConfigureOptions, if set, edits the options of a relay before each start.
	ConfigureOptions func(index int, options *relay.Options)
	// EditNetworkFile, if set, can add other servers to the network.
	EditNetworkFile func(file *network.File, authority *testnet.Authority)
	// StockIndexes lists the relays that others take for stock relays: they have
	// no HTTPS port, and their SMTP greeting does not name Vostok.
	StockIndexes []int
	// Logger receives the relays' logs. By default warnings go to the test's output.
	Logger *slog.Logger
}

// Network is a set of relays. The relay with index 0 is relay1.test, and so on.
// Its methods fail the test on error, so call them from the test's goroutine.
type Network struct {
	t           testing.TB
	options     Options
	network     *network.Network
	networkFile string
	transport   *http.Transport
	domains     []string
	nodes       []*node
}

type node struct {
	config  relay.Config
	sockets map[network.Service]*listener.Switch
	server  *relay.Server // nil while stopped
}

// Start starts relayCount relays, and stops them when the test ends.
func Start(t testing.TB, relayCount int, options Options) *Network {
	t.Helper()
	if options.Logger == nil {
		options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	}
	directory := t.TempDir()
	n := &Network{t: t, options: options, networkFile: filepath.Join(directory, "network.json")}
	t.Cleanup(n.close)
	authority, err := testnet.NewAuthority()
	n.requireNoError(err)
	file := network.File{
		CAFile: filepath.Join(directory, "ca.pem"), TimeScale: options.TimeScale, TimeOrigin: time.Now(), TXTRecords: map[string]string{},
	}
	n.requireNoError(os.WriteFile(file.CAFile, authority.CertificatePEM(), 0o600))
	for index := range relayCount {
		n.domains = append(n.domains, cmp.Or(options.Domains[index], fmt.Sprintf("relay%d.test", index+1)))
	}
	for _, domain := range n.domains {
		n.addNode(filepath.Join(directory, domain), domain, authority, &file)
	}
	for _, index := range options.StockIndexes {
		file.Relays[index].HTTPSPort = 0
	}
	if options.EditNetworkFile != nil {
		options.EditNetworkFile(&file, authority)
	}
	n.requireNoError(file.Write(n.networkFile))
	n.network, err = network.FromFile(file)
	n.requireNoError(err)
	n.transport = n.network.NewHTTPTransport()
	for index := range n.nodes {
		n.Restart(index)
	}
	return n
}

// addNode creates the directory and the sockets of a relay, and lists it in file.
func (n *Network) addNode(directory, domain string, authority *testnet.Authority, file *network.File) {
	n.t.Helper()
	added := &node{sockets: map[network.Service]*listener.Switch{}}
	n.nodes = append(n.nodes, added)
	bindPort := func(service network.Service) int {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		n.requireNoError(err)
		added.sockets[service] = listener.NewSwitch(socket, service)
		return socket.Addr().(*net.TCPAddr).Port
	}
	file.Relays = append(file.Relays, network.Node{
		Domain: domain, Host: "127.0.0.1", PID: os.Getpid(),
		SMTPPort: bindPort(network.SMTP), SubmissionPort: bindPort(network.Submission),
		IMAPPort: bindPort(network.IMAP), HTTPSPort: bindPort(network.HTTPS),
	})
	const anyPort = "127.0.0.1:0"
	options := relay.InitOptions{
		Domain: domain, Configure: n.configureRelay,
		Listen: relay.ListenConfig{SMTP: anyPort, Submission: anyPort, IMAP: anyPort, HTTPS: anyPort},
	}
	var err error
	options.CertificatePEM, options.KeyPEM, err = authority.Issue(domain)
	n.requireNoError(err)
	options.DKIMKeyPEM, err = getDKIMKey()
	n.requireNoError(err)
	added.config, err = relay.Init(directory, options)
	n.requireNoError(err)
	records, err := added.config.ListDNSRecords()
	n.requireNoError(err)
	for _, record := range records {
		if record.Type == "TXT" {
			file.TXTRecords[record.Name] = record.Value
		}
	}
}

func (n *Network) configureRelay(config *relay.Config) {
	config.Federation.BatchDelay = relay.Duration(batchDelay)
	if n.options.HasPartners {
		config.PartnerRelays = testnet.ListPartners(n.domains, config.Domain)
	}
	if n.options.Configure != nil {
		n.options.Configure(config)
	}
}

func (n *Network) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatalf("relaytest: %v", err)
	}
}

func (n *Network) close() {
	for index, member := range n.nodes {
		n.Stop(index)
		for _, socket := range member.sockets {
			n.requireNoError(socket.Close())
		}
	}
}

// Network returns what clients in this process connect through.
func (n *Network) Network() *network.Network { return n.network }

// NetworkFile returns the path of the network file, for other processes. They
// share the time scale, but not the jumps of Clock.
func (n *Network) NetworkFile() string { return n.networkFile }

// Clock returns the clock of all relays and of Network.
func (n *Network) Clock() *clock.Clock { return n.network.Clock() }

// Domain returns the domain of a relay.
func (n *Network) Domain(index int) string { return n.nodes[index].config.Domain }

// Config returns the configuration of a relay.
func (n *Network) Config(index int) relay.Config { return n.nodes[index].config }

// Server returns a relay, or nil while it is stopped.
func (n *Network) Server(index int) *relay.Server { return n.nodes[index].server }

// Addr returns the address of one service of a relay. It never changes.
func (n *Network) Addr(index int, service network.Service) *net.TCPAddr {
	return n.nodes[index].sockets[service].Addr().(*net.TCPAddr)
}

// Stop stops a relay if it is running. Its ports stay bound, so that no other
// process takes them, and close each connection at once.
func (n *Network) Stop(index int) {
	if server := n.nodes[index].server; server != nil {
		n.nodes[index].server = nil
		if err := server.Close(); err != nil {
			n.t.Errorf("relaytest: stop %s: %v", n.Domain(index), err)
		}
	}
}

// Restart stops a relay if it is running, and starts it on its store.
func (n *Network) Restart(index int) {
	n.t.Helper()
	n.restart(index, 0)
}

// RestartWithoutWitnesses is Restart, except that no other relay tells this one whether its store is an old copy.
func (n *Network) RestartWithoutWitnesses(index int) {
	n.t.Helper()
	n.restart(index, -1)
}

func (n *Network) restart(index int, witnessTimeout time.Duration) {
	n.t.Helper()
	n.Stop(index)
	member := n.nodes[index]
	options := relay.Options{
		Network: n.network, Logger: n.options.Logger.With("relay", member.config.Domain), Listeners: map[network.Service]net.Listener{},
		WitnessTimeout: witnessTimeout, KeepsNoCopies: true,
	}
	for service, socket := range member.sockets {
		options.Listeners[service] = socket.Attach()
	}
	if slices.Contains(n.options.StockIndexes, index) {
		options.Listeners[network.SMTP] = stockListener{options.Listeners[network.SMTP]}
	}
	if n.options.ConfigureOptions != nil {
		n.options.ConfigureOptions(index, &options)
	}
	var err error
	member.server, err = relay.Start(context.Background(), member.config, options)
	n.requireNoError(err)
}

// Reconfigure restarts a relay with an edited configuration.
func (n *Network) Reconfigure(index int, edit func(*relay.Config)) {
	n.t.Helper()
	edit(&n.nodes[index].config)
	n.Restart(index)
}

// Minimize replaces a relay that has a shutdown notice with its minimal relay.
func (n *Network) Minimize(index int) {
	n.t.Helper()
	n.WaitUntilSettled()
	n.Stop(index)
	directory := n.Config(index).Directory
	_, err := relay.MinimizeInPlace(n.t.Context(), directory, relay.MinimizeOptions{Clock: n.Clock()})
	n.requireNoError(err)
	n.nodes[index].config, err = relay.LoadConfig(directory)
	n.requireNoError(err)
	n.Restart(index)
}

// GetStatus returns the status of a running relay.
func (n *Network) GetStatus(index int) relay.Status {
	n.t.Helper()
	status, err := n.nodes[index].server.GetStatus(context.Background())
	n.requireNoError(err)
	return status
}

// WaitUntil polls condition, and fails the test if it is false for a minute.
func (n *Network) WaitUntil(description string, condition func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			n.t.Fatalf("relaytest: timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}

// WaitUntilSettled waits until no running relay holds an announcement or has
// mail to deliver. It does not jump the clock.
func (n *Network) WaitUntilSettled() {
	n.t.Helper()
	n.WaitUntil("all relays are settled", func() bool {
		// Forwarded mail can reach a relay that a pass has already checked, so
		// there is one pass per possible hop.
		for range n.nodes {
			for index, member := range n.nodes {
				if member.server != nil && !n.GetStatus(index).IsSettled() {
					return false
				}
			}
		}
		return true
	})
}
