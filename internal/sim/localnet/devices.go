package localnet

import (
	"path/filepath"
	"slices"
	"time"

	"example.org/vostok/internal/network"
)

// deviceFileName is the network file in which devices reach some relays through proxies.
const deviceFileName = "devices.json"

// RouteDevicesThroughProxies lets a LinkFault of a relay's nodes affect the devices
// that use DeviceNetworkFile. Every host must call it with the same domains, before Start.
func (n *Network) RouteDevicesThroughProxies(domain string) {
	for _, member := range n.listMembers(domain) {
		member.hasDeviceProxy = true
	}
}

// DeviceNetworkFile is NetworkFile with the routes of RouteDevicesThroughProxies.
func (n *Network) DeviceNetworkFile() string {
	return filepath.Join(n.options.Directory, deviceFileName)
}

// describeForDevices returns the node as DeviceNetworkFile lists it.
func (n *Node) describeForDevices() network.Node {
	entry := n.entry
	if base := n.ports.base; n.hasDeviceProxy {
		entry.SubmissionPort, entry.IMAPPort, entry.HTTPSPort = base+deviceSubmissionOffset, base+deviceIMAPOffset, base+deviceHTTPSOffset
	}
	return entry
}

// startDeviceProxies keeps the devices' connections, which a partition can pile up,
// out of the processes that carry the traffic between relays. The services of one node
// are in different processes, each with its own limit of descriptors.
func (n *Network) startDeviceProxies() error {
	services := []network.Service{network.IMAP, network.Submission, network.HTTPS}
	nodes := slices.DeleteFunc(slices.Clone(n.nodes), func(candidate *Node) bool { return !candidate.hasDeviceProxy })
	requests := make([]proxyRequest, min(len(nodes), 1)*max(len(services), len(nodes)/relaysPerProxy))
	for index, current := range nodes {
		for offset, service := range services {
			request := &requests[(index+offset)%len(requests)]
			request.Routes = append(request.Routes, route{
				Listen: current.ports.formatListenAddress(current.describeForDevices().Port(service)),
				Target: current.ports.formatListenAddress(current.entry.Port(service)), Destination: current.name, IsUncounted: true,
			})
		}
	}
	for _, request := range requests {
		proxy, err := n.addProxy()
		if err == nil {
			_, err = proxy.call(request)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SetRoundTrip delays the traffic of all connections to this host's nodes that pass a
// proxy, except those between the nodes of one relay. Call it after Start.
func (n *Network) SetRoundTrip(roundTrip time.Duration) error {
	_, err := n.AddLinkFault(LinkFault{Name: allDestinations, PropagationDelay: roundTrip / 2})
	return err
}
