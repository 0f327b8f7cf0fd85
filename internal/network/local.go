package network

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/textfile"
)

// Load returns the local network that the file at path describes.
func Load(path string) (*Network, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return FromFile(file)
}

// FromFile returns the local network that file describes.
func FromFile(file File) (*Network, error) {
	rootsPEM, err := textfile.Read(file.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read ca_file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(rootsPEM) {
		return nil, fmt.Errorf("ca_file %s holds no PEM certificate", file.CAFile)
	}
	static := staticResolver{nodes: map[string][]Node{}, txtRecords: file.TXTRecords}
	var domains []string
	for _, node := range file.Relays {
		if static.nodes[node.Domain] == nil {
			domains = append(domains, node.Domain)
		}
		static.nodes[node.Domain] = append(static.nodes[node.Domain], node)
	}
	return &Network{
		resolver:   static,
		roots:      roots,
		clock:      clock.New(clock.Settings{Scale: file.TimeScale, Origin: file.TimeOrigin, Offset: file.ClockOffset, Jumps: file.ClockJumps}),
		dial:       new(net.Dialer).DialContext,
		domains:    domains,
		nodeRoutes: file.NodeRoutes,
		history:    &history{},
	}, nil
}

// DialNode connects to another node of the same relay.
func (n *Network) DialNode(ctx context.Context, protocol, hostPort string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, protocol, cmp.Or(n.nodeRoutes[hostPort], hostPort))
}

type staticResolver struct {
	nodes      map[string][]Node
	txtRecords map[string]string
}

func (r staticResolver) resolve(_ context.Context, domain string, service Service) ([]Endpoint, error) {
	nodes := r.nodes[domain]
	if nodes == nil {
		return nil, fmt.Errorf("%w: the network file does not list it", ErrUnknownDomain)
	}
	var endpoints []Endpoint
	for _, index := range rand.Perm(len(nodes)) {
		if nodes[index].Port(service) != 0 {
			endpoints = append(endpoints, nodes[index].buildEndpoint(domain, service))
		}
	}
	if endpoints == nil {
		return nil, fmt.Errorf("the network file has no %s_port for it", service)
	}
	return endpoints, nil
}

func (n Node) buildEndpoint(domain string, service Service) Endpoint {
	return Endpoint{net.JoinHostPort(n.Host, strconv.Itoa(n.Port(service))), domain}
}

func (r staticResolver) changeService(endpoint Endpoint, service Service) Endpoint {
	for _, node := range r.nodes[endpoint.ServerName] {
		for _, current := range Services() {
			if node.buildEndpoint(endpoint.ServerName, current) == endpoint && node.Port(service) != 0 {
				return node.buildEndpoint(endpoint.ServerName, service)
			}
		}
	}
	return endpoint
}

func (r staticResolver) lookupMailHosts(_ context.Context, domain string) ([]string, error) {
	return []string{domain}, nil
}

func (r staticResolver) lookupTXT(_ context.Context, name string) ([]string, error) {
	record, found := r.txtRecords[strings.ToLower(strings.TrimSuffix(name, "."))]
	if !found {
		return nil, &net.DNSError{Err: "no TXT record in the network file", Name: name, IsNotFound: true}
	}
	return []string{record}, nil
}
