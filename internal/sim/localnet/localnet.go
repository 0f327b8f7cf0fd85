// Package localnet runs a network of real `vostok relay run` processes on the
// loopback interface.
//
// [Create] writes the configuration and [Network.Start] starts the processes,
// which end with the calling process. [Up] and [Down] manage a network that
// outlives it. [RelayCommand] starts a single relay.
// CPU time and memory come from the operating system, and
// federation bytes from TCP proxies between the relays; measuring needs Linux.
//
// A network directory holds network.json for clients, ca.pem, and one directory
// for each node, named after its domain, with the log of the process.
package localnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/relay"
)

const (
	// MaxRelayCount bounds the relays on one machine.
	MaxRelayCount = 1000

	// NetworkFileName is the network file for clients, in the network directory.
	NetworkFileName = "network.json"
	// federationFileName is the network file of the relays. It routes their
	// connections to each other through the proxies.
	federationFileName = "federation.json"
	caFileName         = "ca.pem"
	loopbackHost       = "127.0.0.1"
)

// Options define a network.
type Options struct {
	// SharesCores makes LimitCores give all relay processes the same cores.
	SharesCores bool
	// Directory is created if necessary, and must not hold a network.
	Directory string
	// Executable is the vostok binary; the default is the running one.
	Executable string
	// Domains has one entry for each relay; see ListDomains.
	Domains []string
	// Replicated lists the domains whose relays run as three nodes.
	Replicated []string
	// HasPartners makes the relays partners of each other.
	HasPartners bool
	// TimeScale is the number of protocol seconds per real second; 0 means 1.
	TimeScale float64
	// Environment holds NAME=value entries for every relay process.
	Environment []string
	// Configure, if set, edits the configuration of each relay.
	Configure func(*relay.Config)
	// Seed, if set, prepares the store of each relay. Calls are concurrent.
	Seed func(context.Context, relay.Config) error
	// Cluster, if it has hosts, makes this network one host's part of a larger one.
	Cluster Cluster
	// Regions delay the connections between relays.
	Regions Regions
	// IsResumed means that Directory holds the relays of an earlier Create with the
	// same options, which keep their configuration and data.
	IsResumed bool
	// Authority and DKIMKeyPEM default to new ones. A cluster must share them.
	Authority  *testnet.Authority
	DKIMKeyPEM []byte
}

// ListDomains returns relay1.test to relay<count>.test.
func ListDomains(count int) []string {
	domains := make([]string, max(count, 0))
	for index := range domains {
		domains[index] = fmt.Sprintf("relay%d.test", index+1)
	}
	return domains
}

// Network is a set of relay processes. After Start, its methods are safe for
// concurrent use.
type Network struct {
	options Options
	nodes   []*Node
	proxies []*proxyProcess
	// hasStartedProxies is false in a detached network.
	hasStartedProxies bool
	// viewCount is the number of calls of CreateView.
	viewCount int
	// sharedProxyCount is the number of leading proxies that carry several relays.
	sharedProxyCount int
	// cpuProfileTarget is set between StartCPUProfiles and SaveCPUProfiles.
	cpuProfileTarget atomic.Pointer[cpuProfileTarget]
	// coreLimit is the argument of LimitCores.
	coreLimit atomic.Int64
	// lostHosts is the argument of SetLostHosts, or nil.
	lostHosts atomic.Pointer[[]int]
	// remoteNodes run on other hosts. They appear only in the network files.
	remoteNodes []*Node

	fileMutex sync.Mutex
	file      network.File // Relays is filled from nodes on each write
}

// Create reserves ports and writes the keys and the configuration of each
// relay. It starts nothing. The caller must call Stop.
func Create(ctx context.Context, options Options) (*Network, error) {
	n, err := newNetwork(options)
	if err != nil {
		return nil, err
	}
	switch _, err := os.Stat(n.NetworkFile()); {
	case err == nil && !options.IsResumed:
		return nil, fmt.Errorf("%s already holds a network", options.Directory)
	case len(options.Domains) < 1 || len(options.Domains) > MaxRelayCount:
		return nil, fmt.Errorf("relay count is %d, expected 1 to %d", len(options.Domains), MaxRelayCount)
	}
	if err := n.placeNodes(); err != nil {
		return nil, err
	}
	if err := n.initializeRelays(ctx); err != nil {
		return nil, errors.Join(err, n.Stop(ctx))
	}
	return n, nil
}

func newNetwork(options Options) (n *Network, err error) {
	if !(options.TimeScale >= 0 && options.TimeScale <= 1e6) {
		return nil, fmt.Errorf("time scale is %g, expected a positive number up to 1,000,000", options.TimeScale)
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	return &Network{options: options}, nil
}

func (n *Network) addNode(entry network.Node, number int, ports portBlock) *Node {
	name := formatNodeName(entry.Domain, number)
	added := &Node{network: n, name: name, number: number, entry: entry, ports: ports, directory: filepath.Join(n.options.Directory, name)}
	if ports.isRemote {
		n.remoteNodes = append(n.remoteNodes, added)
	} else {
		n.nodes = append(n.nodes, added)
	}
	return added
}

func (n *Node) describeListeners() relay.ListenConfig {
	format := n.ports.formatListenAddress
	listeners := relay.ListenConfig{
		SMTP: format(n.entry.SMTPPort), Submission: format(n.entry.SubmissionPort), IMAP: format(n.entry.IMAPPort), HTTPS: format(n.entry.HTTPSPort),
	}
	if n.isReplicated() {
		listeners.Cluster = format(n.ports.base + clusterOffset)
	}
	return listeners
}

func (n *Network) initializeRelays(ctx context.Context) (err error) {
	authority, dkimKey := n.options.Authority, n.options.DKIMKeyPEM
	if authority == nil {
		if authority, err = testnet.NewAuthority(); err != nil {
			return err
		}
	}
	// The relays share one DKIM key, because generating one takes 0.1 s.
	if dkimKey == nil {
		if dkimKey, err = relay.GenerateDKIMKey(); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(n.options.Directory, 0o755); err != nil {
		return err
	}
	n.file = network.File{CAFile: filepath.Join(n.options.Directory, caFileName), TXTRecords: map[string]string{}}
	if err := os.WriteFile(n.file.CAFile, authority.CertificatePEM(), 0o644); err != nil {
		return err
	}
	for _, current := range slices.Concat(n.nodes, n.remoteNodes) {
		signer, err := mailauth.NewSigner(current.entry.Domain, mailauth.DefaultSelector, dkimKey)
		if err != nil {
			return err
		}
		name, value := signer.GetRecord()
		n.file.TXTRecords[name] = value
		name, value = signer.GetEd25519Signer().GetRecord()
		n.file.TXTRecords[name] = value
	}
	if n.options.IsResumed {
		return nil
	}
	err = n.forEachNode(ctx, func(ctx context.Context, current *Node) error {
		if current.number > 1 {
			return nil
		}
		options := relay.InitOptions{
			Domain: current.entry.Domain, DKIMKeyPEM: dkimKey, Configure: n.options.Configure, Listen: current.describeListeners(),
		}
		var err error
		if options.CertificatePEM, options.KeyPEM, err = authority.Issue(options.Domain); err != nil {
			return err
		}
		return n.initializeRelay(ctx, current.directory, options)
	})
	if err != nil {
		return err
	}
	return errors.Join(n.joinReplicas(ctx), n.SetClock(clock.Settings{Scale: n.options.TimeScale}))
}

func (n *Network) initializeRelay(ctx context.Context, directory string, options relay.InitOptions) error {
	configure := options.Configure
	options.Configure = func(config *relay.Config) {
		// Devices that present no address of their own share that of their host.
		config.Limits.ExemptNetworks = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}
		if n.options.HasPartners {
			config.PartnerRelays = testnet.ListPartners(n.options.Domains, config.Domain)
		}
		if configure != nil {
			configure(config)
		}
	}
	config, err := relay.Init(directory, options)
	if err != nil || n.options.Seed == nil {
		return err
	}
	return n.options.Seed(ctx, config)
}

func formatLoopback(port int) string { return net.JoinHostPort(loopbackHost, strconv.Itoa(port)) }

// forEachNode runs action in parallel, and returns the first error.
func (n *Network) forEachNode(ctx context.Context, action func(context.Context, *Node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, current := range n.nodes {
		group.Go(func() error {
			if err := action(ctx, current); err != nil {
				return fmt.Errorf("relay %s: %w", current.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ListNodes returns the nodes of a relay that run on this host.
func (n *Network) ListNodes(domain string) []*Node {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(candidate *Node) bool { return candidate.entry.Domain != domain })
}

// ListNodeNames returns the name of each node that runs on this host.
func (n *Network) ListNodeNames() (names []string) {
	for _, current := range n.nodes {
		names = append(names, current.name)
	}
	return names
}

// NetworkFile returns the path of the network file for clients.
func (n *Network) NetworkFile() string { return filepath.Join(n.options.Directory, NetworkFileName) }

// SetClock sets the clock of the processes that start afterwards.
func (n *Network) SetClock(settings clock.Settings) error {
	if settings.Origin.IsZero() {
		settings.Origin = clock.System().Now()
	}
	n.fileMutex.Lock()
	n.file.TimeScale, n.file.TimeOrigin = clock.New(clock.Settings{Scale: settings.Scale}).Scale(), settings.Origin
	n.file.ClockOffset, n.file.ClockJumps = settings.Offset, settings.Jumps
	n.fileMutex.Unlock()
	return n.writeNetworkFiles()
}

// writeNetworkFiles saves the clock, the ports and the process IDs.
func (n *Network) writeNetworkFiles() error {
	n.fileMutex.Lock()
	defer n.fileMutex.Unlock()
	nodes := slices.Concat(n.nodes, n.remoteNodes)
	n.file.Relays = make([]network.Node, len(nodes))
	for index, current := range nodes {
		n.file.Relays[index] = current.entry
		n.file.Relays[index].PID = int(current.pid.Load())
	}
	if n.hasStartedProxies {
		proxied := n.file
		proxied.Relays = nil
		for _, current := range nodes {
			proxied.Relays = append(proxied.Relays, current.ports.describeProxiedNode(current.entry.Domain))
		}
		forDevices := n.file
		forDevices.Relays = nil
		for _, current := range nodes {
			forDevices.Relays = append(forDevices.Relays, current.describeForDevices())
		}
		if err := errors.Join(proxied.Write(filepath.Join(n.options.Directory, federationFileName)), forDevices.Write(n.DeviceNetworkFile())); err != nil {
			return err
		}
	}
	return n.file.Write(n.NetworkFile())
}

// Start starts the proxies and the relays, and returns once every relay serves.
func (n *Network) Start(ctx context.Context) error {
	if err := n.startProxies(0); err != nil {
		return err
	}
	if err := errors.Join(n.startDeviceProxies(), n.createRegionViews()); err != nil {
		return err
	}
	if err := n.writeNetworkFiles(); err != nil {
		return err
	}
	err := n.forEachNode(ctx, func(ctx context.Context, current *Node) error { return n.startNode(ctx, current, nil) })
	if err := errors.Join(err, n.writeNetworkFiles()); err != nil {
		return err
	}
	return n.waitUntilRedundant(ctx)
}

// Kill ends all processes of a relay with SIGKILL; see Node.Kill.
func (n *Network) Kill(domain string) error {
	var problems []error
	for _, current := range n.ListNodes(domain) {
		problems = append(problems, current.Kill())
	}
	return errors.Join(problems...)
}

// Stop ends all processes and releases the ports; the directory stays. Relays
// get SIGTERM, and SIGKILL when ctx ends or after a timeout. It returns an
// error if a relay exited by itself and was not restarted.
func (n *Network) Stop(ctx context.Context) error {
	problems := make([]error, len(n.nodes))
	var group sync.WaitGroup
	for index, current := range n.nodes {
		group.Go(func() { problems[index] = current.stop(ctx) })
	}
	group.Wait()
	for _, proxy := range n.proxies {
		problems = append(problems, proxy.stop())
	}
	for _, current := range n.nodes {
		current.ports.release()
	}
	return errors.Join(problems...)
}
