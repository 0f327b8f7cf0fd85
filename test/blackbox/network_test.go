//go:build linux

package blackbox

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The relays, by the faults that they get.
var (
	replicatedDomains = []string{"relay1.test", "relay2.test"}
	crashingDomains   = []string{"relay3.test", "relay4.test"}
	faultFreeDomains  = []string{"relay5.test", "relay6.test", "relay7.test"}
	faultyDomains     = slices.Concat(replicatedDomains, crashingDomains)
	// durableDomains never lose data.
	durableDomains = slices.Concat(faultyDomains, faultFreeDomains)
	allDomains     = append(slices.Clone(durableDomains), deadDomain, diskLossDomain)
)

const (
	// deadDomain dies for good.
	deadDomain = "relay8.test"
	// diskLossDomain returns with an empty or an old disk, or from a backup.
	diskLossDomain = "relay9.test"
	// clientParty is the source of all clients' links.
	clientParty = "clients"
)

var publicServices = []string{"smtp", "submission", "imap", "https"}

type node struct {
	daemon
	name, domain, directory string
	// addresses maps a service to its listen address.
	addresses map[string]string
}

// localNetwork is the relays of one run. Each party has its own network file,
// which names proxies in place of the nodes.
type localNetwork struct {
	ctx       context.Context
	directory string
	host      string
	history   *history
	proxies   proxySet
	nodes     []*node
	// views maps a party to the content of its network file.
	views map[string]map[string]any
	jumps []map[string]any
	roots *x509.CertPool
	// clientRoutes maps a domain and a service to the clients' proxy addresses.
	clientRoutes map[[2]string][]string
}

// newLocalNetwork has `sim up` write the keys, and then takes over the directories.
func newLocalNetwork(ctx context.Context, directory string, record *history) *localNetwork {
	// On its own loopback address, no other process takes the port of a stopped node.
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 2+rand.IntN(250))
	n := &localNetwork{
		ctx: ctx, directory: directory, host: host, history: record, proxies: proxySet{ctx: ctx},
		views: map[string]map[string]any{}, roots: x509.NewCertPool(), clientRoutes: map[[2]string][]string{},
	}
	mustSucceed(runCommand(ctx, "", nil, "sim", "up", "--dir", directory, "--relays", strconv.Itoa(len(allDomains)), "--time-scale", strconv.Itoa(timeScale)))
	mustSucceed(runCommand(ctx, "", nil, "sim", "down", "--dir", directory))
	var template map[string]any
	mustSucceed(json.Unmarshal(must(os.ReadFile(filepath.Join(directory, "network.json"))), &template))
	n.roots.AppendCertsFromPEM(must(os.ReadFile(template["ca_file"].(string))))

	var reservations []net.Listener
	for _, domain := range allDomains {
		for index := range 3 {
			if index == 0 || slices.Contains(replicatedDomains, domain) {
				reservations = append(reservations, n.addNode(domain, index)...)
			}
		}
	}
	for _, party := range n.listParties() {
		n.views[party] = n.buildView(party, template)
	}
	for _, reservation := range reservations {
		reservation.Close()
	}
	n.writeViews()
	forEachParallel(replicatedDomains, n.growRelay)
	for _, member := range n.nodes {
		member.editConfig()
	}
	return n
}

// addNode returns the listeners that reserve the node's ports.
func (n *localNetwork) addNode(domain string, index int) (reservations []net.Listener) {
	member := &node{name: domain, domain: domain, addresses: map[string]string{}}
	if index > 0 {
		member.name = fmt.Sprintf("%s-node%d", domain, index+1)
	}
	member.directory = filepath.Join(n.directory, member.name)
	member.history, member.logPath = n.history, member.directory+".log"
	member.arguments = []string{"relay", "run", "--dir", member.directory, "--network", n.getViewPath(member.name)}
	for _, service := range append(slices.Clone(publicServices), "cluster") {
		listener := must(net.Listen("tcp", net.JoinHostPort(n.host, "0")))
		member.addresses[service] = listener.Addr().String()
		reservations = append(reservations, listener)
	}
	n.nodes = append(n.nodes, member)
	return reservations
}

func (n *localNetwork) listParties() []string {
	parties := []string{clientParty}
	for _, member := range n.nodes {
		parties = append(parties, member.name)
	}
	return parties
}

func (n *localNetwork) listNodes(domain string) []*node {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(member *node) bool { return member.domain != domain })
}

func (n *localNetwork) getViewPath(party string) string {
	return filepath.Join(n.directory, party+".json")
}

func (n *localNetwork) buildView(party string, template map[string]any) map[string]any {
	var relays []map[string]any
	nodeRoutes := map[string]string{}
	for _, member := range n.nodes {
		route := link{party, member.name}
		entry := map[string]any{"domain": member.domain, "host": n.host}
		for _, service := range publicServices {
			port := n.proxies.listen(route, n.host, member.addresses[service])
			entry[service+"_port"] = port
			if key := [2]string{member.domain, service}; party == clientParty {
				n.clientRoutes[key] = append(n.clientRoutes[key], net.JoinHostPort(n.host, strconv.Itoa(port)))
			}
		}
		relays = append(relays, entry)
		if target := member.addresses["cluster"]; strings.HasPrefix(party, member.domain) {
			nodeRoutes[target] = net.JoinHostPort(n.host, strconv.Itoa(n.proxies.listen(route, n.host, target)))
		}
	}
	view := maps.Clone(template)
	view["relays"], view["node_routes"] = relays, nodeRoutes
	return view
}

// writeViews sets the calendar jumps of all processes that start from now on.
func (n *localNetwork) writeViews() {
	for party, view := range n.views {
		view["clock_jumps"] = n.jumps
		mustSucceed(os.WriteFile(n.getViewPath(party), must(json.Marshal(view)), 0o600))
	}
}

func (n *localNetwork) growRelay(domain string) {
	members := n.listNodes(domain)
	arguments := []string{"relay", "node", "grow", "--dir", members[0].directory}
	for _, member := range members {
		arguments = append(arguments, member.addresses["cluster"])
	}
	mustSucceed(runCommand(n.ctx, "", nil, arguments...))
	for index, path := range must(filepath.Glob(filepath.Join(members[0].directory, "*.join"))) {
		mustSucceed(runCommand(n.ctx, "", nil, "relay", "node", "join", path, "--dir", members[index+1].directory))
	}
}

// editConfig sets the listen addresses. It also keeps the records of the fault-free
// relays' users on those relays, so that no exception to the budget applies to them.
func (m *node) editConfig() {
	path := filepath.Join(m.directory, "relay.toml")
	config := must(os.ReadFile(path))
	for service, address := range m.addresses {
		config = regexp.MustCompile(`(?m)^`+service+` = .*$`).ReplaceAll(config, fmt.Appendf(nil, "%s = '%s'", service, address))
	}
	if slices.Contains(faultFreeDomains, m.domain) {
		others := slices.DeleteFunc(slices.Clone(faultFreeDomains), func(domain string) bool { return domain == m.domain })
		config = bytes.Replace(config, []byte("suggested_relays = []"), fmt.Appendf(nil, "suggested_relays = %s", must(json.Marshal(others))), 1)
	}
	mustSucceed(os.WriteFile(path, config, 0o600))
}

type relayStatus struct {
	IsServing         bool                `json:"is_serving"`
	Problems          []string            `json:"problems"`
	HeldAnnouncements int                 `json:"held_announcements"`
	RetiredAddresses  int                 `json:"retired_addresses"`
	DrainBacklogs     int                 `json:"drain_backlogs"`
	Destinations      []destinationStatus `json:"destinations"`
}

type destinationStatus struct {
	Domain string `json:"domain"`
	Reason string `json:"reason"`
}

// findLeader returns the node that serves domain.
func (n *localNetwork) findLeader(domain string) (*node, relayStatus, error) {
	for _, member := range n.listNodes(domain) {
		var status relayStatus
		if runCommand(n.ctx, "", &status, "relay", "status", "--dir", member.directory) == nil && status.IsServing {
			return member, status, nil
		}
	}
	return nil, relayStatus{}, fmt.Errorf("no node of %s serves", domain)
}

// waitUntilRedundant follows the operator's procedure, and returns the leader.
func (n *localNetwork) waitUntilRedundant(domain string) (leader *node, err error) {
	err = waitUntil(func() (err error) {
		leader, err = n.checkRedundant(domain)
		return err
	})
	return leader, err
}

func (n *localNetwork) checkRedundant(domain string) (leader *node, err error) {
	if leader, _, err = n.findLeader(domain); err != nil || !slices.Contains(replicatedDomains, domain) {
		return leader, err
	}
	output, _ := newCommand(n.ctx, "", "relay", "node", "list", "--dir", leader.directory).CombinedOutput()
	if !strings.Contains(string(output), "Any one node can be stopped") {
		err = fmt.Errorf("%s is not redundant: %s", domain, output)
	}
	return leader, err
}

// checkIdle fails while a live relay has work that could still add mail to a mailbox.
func (n *localNetwork) checkIdle() error {
	for _, domain := range append(slices.Clone(durableDomains), diskLossDomain) {
		_, status, err := n.findLeader(domain)
		if err != nil {
			return err
		}
		isBusy := status.HeldAnnouncements+status.DrainBacklogs > 0
		for _, destination := range status.Destinations {
			isBusy = isBusy || destination.Domain != deadDomain
		}
		if isBusy {
			return fmt.Errorf("%s is not idle: %+v", domain, status)
		}
	}
	return nil
}

// verifyStores records whether a backup of each live relay passes `relay restore --verify-only`.
func (n *localNetwork) verifyStores() error {
	var failures failureList
	forEachParallel(append(slices.Clone(durableDomains), diskLossDomain), func(domain string) {
		path, defect := filepath.Join(n.directory, domain+".tar"), ""
		failures.add(waitUntil(func() error {
			leader, _, err := n.findLeader(domain)
			if err != nil {
				return err
			}
			return runCommand(n.ctx, "", nil, "relay", "backup", "--dir", leader.directory, path)
		}))
		if err := runCommand(n.ctx, "", nil, "relay", "restore", "--verify-only", path); err != nil {
			defect = err.Error()
		}
		n.history.update(func(h *history) { h.StoreDefects[domain] = defect })
	})
	return errors.Join(failures.join(), n.history.check(checkProcesses))
}

// dialTLS connects to a random node of domain. The connection ends after requestTimeout.
func (n *localNetwork) dialTLS(domain, service string) (net.Conn, error) {
	routes := n.clientRoutes[[2]string{domain, service}]
	dialer := &net.Dialer{Timeout: 2 * time.Second}
	connection, err := tls.DialWithDialer(dialer, "tcp", routes[rand.IntN(len(routes))], &tls.Config{ServerName: domain, RootCAs: n.roots})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("connect to %s of %s", service, domain), err)
	}
	time.AfterFunc(requestTimeout, func() { connection.Close() })
	return connection, nil
}
