package localnet

import (
	"errors"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/network"
)

// LinkFault impairs the TCP streams of one process, whichever side connected.
// It affects the connections to a node, and those that pass through a view.
type LinkFault struct {
	// Name is the Node.Name or the source of a view.
	Name string
	// PeerRelay, if set, limits the fault to the connections that Name opens to that domain.
	PeerRelay string
	// Region, if set instead of Name, stalls the connections between that region and the others.
	Region int
	// StallsOutput and StallsInput hold back the bytes that the process sends,
	// and those sent to it. They arrive when the fault ends, as after a partition.
	StallsOutput, StallsInput bool
	// StallTimeout closes a connection that has stalled for this long.
	StallTimeout time.Duration
	// ReplyLoss is the probability that a connection breaks instead of
	// delivering a server's next bytes.
	ReplyLoss float64
	// Latency delays each segment, in both directions.
	Latency time.Duration
	// PropagationDelay does so too, but without holding up the next segment, so it
	// does not limit the bandwidth. Of several faults, the greatest applies.
	PropagationDelay time.Duration
}

// allDestinations is the LinkFault.Name of SetRoundTrip.
const allDestinations = "*"

// CreateView returns a network file for the client process named source. Its
// connections pass through a proxy, where a LinkFault can reach them. Call it
// after SetClock, and not concurrently.
func (n *Network) CreateView(source string) (networkFile string, err error) {
	return n.createView(source, 0, network.Services(), true)
}

// ExposeToLinkFaults gives the node's outgoing connections a view of their own.
// Call it after SetClock and before Network.Start.
func (n *Node) ExposeToLinkFaults() (err error) {
	n.networkFile, err = n.network.createView(n.name, n.network.options.Regions.ByDomain[n.entry.Domain], []network.Service{network.SMTP, network.HTTPS}, false)
	return err
}

func (n *Network) createView(source string, region int, services []network.Service, isDevice bool) (string, error) {
	if err := n.startProxies(1); err != nil {
		return "", err
	}
	nodes := slices.Concat(n.nodes, n.remoteNodes)
	sourceIndex := slices.IndexFunc(n.nodes, func(candidate *Node) bool { return candidate.name == source })
	isRegionView := region != 0 && sourceIndex < 0
	var request proxyRequest
	for _, destination := range nodes {
		// The faults of a node on another host act in that host's proxies. A region's view is created when
		// all faults are known, and omits that second proxy where it can, because proxies cost more than relays.
		entry, hasRemoteProxy := destination.entry, destination.ports.isRemote && (!isRegionView || destination.hasDeviceProxy)
		if hasRemoteProxy && isDevice {
			entry = destination.describeForDevices()
		} else if hasRemoteProxy {
			entry = destination.ports.describeProxiedNode(entry.Domain)
		}
		for _, service := range services {
			request.Routes = append(request.Routes, n.setRegions(route{
				Listen: formatLoopback(0), Target: net.JoinHostPort(entry.Host, strconv.Itoa(entry.Port(service))),
				Source: source, Destination: destination.name, Relay: entry.Domain, IsUncounted: isDevice || hasRemoteProxy, HasNoRoundTrip: hasRemoteProxy,
			}, region))
		}
	}
	var siblings []*Node
	if sourceIndex >= 0 && n.nodes[sourceIndex].isReplicated() {
		siblings = n.listMembers(n.nodes[sourceIndex].entry.Domain)
	}
	for _, sibling := range siblings {
		request.Routes = append(request.Routes, route{
			Listen: formatLoopback(0), Target: sibling.formatClusterAddress(), Source: source, Destination: sibling.name, IsUncounted: true, HasNoRoundTrip: true,
		})
	}
	n.viewCount++
	carrier := n.proxies[n.viewCount%n.sharedProxyCount]
	if len(siblings) > 0 {
		// The traffic between the nodes of a large relay needs a process of its own.
		var err error
		if carrier, err = n.addProxy(); err != nil {
			return "", err
		}
	}
	response, err := carrier.call(request)
	if err != nil {
		return "", err
	}
	n.fileMutex.Lock()
	view := n.file
	n.fileMutex.Unlock()
	view.Relays, view.NodeRoutes = nil, map[string]string{}
	for index, sibling := range siblings {
		view.NodeRoutes[sibling.formatClusterAddress()] = formatLoopback(response.Ports[len(nodes)*len(services)+index])
	}
	for index, destination := range nodes {
		ports := map[network.Service]int{}
		for offset, service := range services {
			ports[service] = response.Ports[index*len(services)+offset]
		}
		view.Relays = append(view.Relays, network.Node{
			Domain: destination.entry.Domain, Host: loopbackHost, SMTPPort: ports[network.SMTP],
			SubmissionPort: ports[network.Submission], IMAPPort: ports[network.IMAP], HTTPSPort: ports[network.HTTPS],
		})
	}
	path := filepath.Join(n.options.Directory, "view-"+source+".json")
	return path, view.Write(path)
}

// AddLinkFault starts a fault in all proxies of this host. remove ends it, and
// returns how often it affected a connection.
func (n *Network) AddLinkFault(fault LinkFault) (remove func() (effectCount int64, err error), err error) {
	added := &identifiedLink{ID: 1 + rand.Int64N(1<<50), LinkFault: fault}
	callProxies := func(request proxyRequest) (effectCount int64, err error) {
		for _, proxy := range n.proxies {
			response, err := proxy.call(request)
			if err != nil {
				return 0, err
			}
			effectCount += response.EffectCount
		}
		return effectCount, nil
	}
	_, err = callProxies(proxyRequest{AddedLink: added})
	return func() (int64, error) { return callProxies(proxyRequest{RemovedLink: added.ID}) }, err
}

type identifiedLink struct {
	ID int64
	LinkFault
}

// activeLink is a fault inside a proxy process.
type activeLink struct {
	identifiedLink
	effectCount atomic.Int64
	removed     chan struct{}
}

type linkTable struct {
	mutex sync.RWMutex
	links []*activeLink // replaced, never modified
}

var errLinkFault = errors.New("connection broken by a fault")

func (t *linkTable) update(added *identifiedLink, removedID int64) (effectCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var links []*activeLink
	for _, link := range t.links {
		if link.ID != removedID {
			links = append(links, link)
			continue
		}
		close(link.removed)
		effectCount = link.effectCount.Load()
	}
	if added != nil {
		links = append(links, &activeLink{identifiedLink: *added, removed: make(chan struct{})})
	}
	t.links = links
	return effectCount
}

// apply returns when the next segment of a route may pass, or an error if the
// connection must break. isReply is true for a segment from the server.
func (t *linkTable) apply(served route, isReply bool) error {
	sender, receiver := served.Source, served.Destination
	if isReply {
		sender, receiver = receiver, sender
	}
	t.mutex.RLock()
	links := t.links
	t.mutex.RUnlock()
	for _, link := range links {
		switch {
		case link.Region != 0 && !slices.Contains(served.Regions[:], link.Region),
			link.Region == 0 && link.Name != sender && link.Name != receiver, link.PeerRelay != "" && (link.Name != served.Source || link.PeerRelay != served.Relay):
			continue
		case link.Region != 0 || link.Name == sender && link.StallsOutput || link.Name == receiver && link.StallsInput:
			link.effectCount.Add(1)
			select {
			case <-link.removed:
			case <-time.After(link.StallTimeout):
				return errLinkFault
			}
		case isReply && rand.Float64() < link.ReplyLoss:
			link.effectCount.Add(1)
			return errLinkFault
		case link.Latency > 0:
			link.effectCount.Add(1)
			time.Sleep(link.Latency)
		}
	}
	return nil
}

// getPropagationDelay returns the current delay of a route.
func (t *linkTable) getPropagationDelay(served route) (delay time.Duration) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, link := range t.links {
		if link.Name == served.Source || link.Name == served.Destination || link.Name == allDestinations && !served.HasNoRoundTrip {
			delay = max(delay, link.PropagationDelay)
		}
	}
	return delay
}

// maxDelayedSegments bounds the memory of a delayLine.
const maxDelayedSegments = 256

// delayLine writes segments in order, each when it is due.
type delayLine struct {
	segments chan delayedSegment
	writer   sync.WaitGroup
}

type delayedSegment struct {
	data  []byte
	dueAt time.Time
}

// startDelayLine closes destination if a write fails.
func startDelayLine(destination net.Conn) *delayLine {
	line := &delayLine{segments: make(chan delayedSegment, maxDelayedSegments)}
	line.writer.Go(func() {
		for segment := range line.segments {
			time.Sleep(time.Until(segment.dueAt))
			if _, err := destination.Write(segment.data); err != nil {
				destination.Close()
			}
		}
	})
	return line
}

// close returns once all segments are written.
func (l *delayLine) close() {
	close(l.segments)
	l.writer.Wait()
}
