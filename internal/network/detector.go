package network

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/vostok/internal/hedge"
)

const (
	// suspicionDelay is the time without progress after which a FailureDetector probes. It doubles
	// after each probe that the node answers.
	suspicionDelay = time.Second
	// probeGrace is how much longer a node may take for one probe than another endpoint takes for three.
	probeGrace = 250 * time.Millisecond
)

// ErrNodeHung means that a FailureDetector has closed the connection.
var ErrNodeHung = errors.New("the node does not answer, while another node of the relay does")

// probeRecord is a TLS record with an empty ClientHello. A server answers it with an alert (RFC 8446,
// section 6.2) before any cryptography. On a follower that alert comes from the leader.
var probeRecord = []byte{22, 3, 1, 0, 4, 1, 0, 0, 0}

// FailureDetector tells a hung node of a relay from a slow relay or path, which no timeout can. When
// a connection stalls, it compares the node with the relay's other endpoints. It does nothing for a
// relay with one endpoint. It is safe for concurrent use, and a nil one does nothing.
type FailureDetector struct {
	network *Network
	domain  string
	service Service
	remote  net.Addr
	onHang  func()

	mutex sync.Mutex
	timer *time.Timer
	// delay precedes the next probe, and is 0 while the detector is stopped.
	delay time.Duration
	// cancelProbe is nil unless a probe runs.
	cancelProbe context.CancelFunc
	// knownHang is the network's lastHang at the last progress.
	knownHang *hang
}

// hang is a node that a FailureDetector has found hung.
type hang struct{ domain, hostPort string }

// NewFailureDetector returns a stopped detector for connection, which leads to service or to the
// HTTPS port of domain, or was opened by that relay. onHang must close it.
func (n *Network) NewFailureDetector(domain string, service Service, connection net.Conn, onHang func()) *FailureDetector {
	return &FailureDetector{network: n, domain: domain, service: service, remote: connection.RemoteAddr(), onHang: onHang, knownHang: n.history.lastHang.Load()}
}

// Restart says that the node owes a reply, and has made progress until now.
func (d *FailureDetector) Restart() { d.reset(suspicionDelay) }

// Stop says that the node owes nothing.
func (d *FailureDetector) Stop() { d.reset(0) }

func (d *FailureDetector) reset(delay time.Duration) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A connection that was idle while another found its machine hung needs no probe of its own.
	last := d.network.history.lastHang.Load()
	if last != d.knownHang && d.delay == 0 && delay > 0 && last.domain == d.domain && hasSameHost(last.hostPort, d.remote.String()) {
		go d.onHang()
	}
	if d.delay, d.knownHang = delay, last; d.cancelProbe != nil {
		d.cancelProbe()
		d.cancelProbe = nil
	}
	switch {
	case d.timer == nil && delay > 0:
		d.timer = time.AfterFunc(delay, d.checkNode)
	case delay > 0:
		d.timer.Reset(delay)
	case d.timer != nil:
		d.timer.Stop()
	}
}

// HasAlternatives reports whether the relay has several endpoints. It may query DNS.
func (d *FailureDetector) HasAlternatives(ctx context.Context) bool {
	if d == nil {
		return false
	}
	_, suspects := d.findSuspects(ctx)
	return len(suspects) > 0
}

func (d *FailureDetector) checkNode() {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	d.mutex.Lock()
	if d.delay == 0 || d.cancelProbe != nil {
		d.mutex.Unlock()
		return
	}
	d.cancelProbe = cancel
	d.mutex.Unlock()

	service, suspects := d.findSuspects(ctx)
	isHung := len(suspects) > 0 && d.network.isAnyHung(ctx, d.domain, service, suspects)
	d.mutex.Lock()
	isCurrent := !errors.Is(ctx.Err(), context.Canceled)
	if isCurrent {
		if d.cancelProbe, d.delay = nil, 2*d.delay; !isHung && len(suspects) > 0 {
			d.timer.Reset(d.delay)
		}
	}
	d.mutex.Unlock()
	if isCurrent && isHung {
		d.network.history.lastHang.Store(&hang{d.domain, d.remote.String()})
		d.onHang()
	}
}

// findSuspects returns the endpoint at the other end of the connection or, if the relay has opened
// that, each endpoint with its IP address. It returns none if the relay has only one.
func (d *FailureDetector) findSuspects(ctx context.Context) (Service, []Endpoint) {
	remote := d.remote.String()
	var endpoints []Endpoint
	for _, service := range slices.Compact([]Service{d.service, HTTPS}) {
		var err error
		if endpoints, err = d.network.resolver.resolve(ctx, d.domain, service); err != nil || len(endpoints) < 2 {
			return service, nil
		}
		if index := slices.IndexFunc(endpoints, func(endpoint Endpoint) bool { return endpoint.HostPort == remote }); index >= 0 {
			return service, endpoints[index : index+1]
		}
	}
	return HTTPS, slices.DeleteFunc(endpoints, func(endpoint Endpoint) bool { return !hasSameHost(endpoint.HostPort, remote) })
}

// isAnyHung reports whether one of suspects ignores a probe that another endpoint answers. The
// answers of all nodes come from the leader, so overload delays them alike.
func (n *Network) isAnyHung(ctx context.Context, domain string, service Service, suspects []Endpoint) bool {
	// ctx also ends when every suspect has reacted.
	ctx, cancel := context.WithCancel(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	probes.Go(func() {
		for _, suspect := range suspects {
			if !n.isNodeReacting(ctx, suspect) {
				return
			}
		}
		cancel()
	})
	others := *n
	if len(suspects) == 1 {
		others.isExcluded = func(endpoint Endpoint) bool { return endpoint == suspects[0] }
	}
	for waitFor(ctx, fallbackDelay) {
		healthy, err := DialWithHandshake(ctx, &others, domain, service, func(socket net.Conn, endpoint Endpoint) (Endpoint, error) {
			defer socket.Close()
			return endpoint, sendProbe(socket)
		})
		if isClosed(err) {
			continue // Followers close their connections when they give up a leader.
		}
		// That answer may have waited for an election, so only a second one shows how fast the relay is.
		start := time.Now()
		return err == nil && n.probeEndpoint(ctx, healthy) == nil && waitFor(ctx, time.Duration(len(suspects))*time.Since(start)+probeGrace)
	}
	return false
}

// isNodeReacting counts a refusal by endpoint too: such a machine would have ended the stalled connection if it
// had to. It also probes the node's submission port, because a storm of connections delays only its own port.
func (n *Network) isNodeReacting(ctx context.Context, endpoint Endpoint) bool {
	ports := slices.Compact([]Endpoint{endpoint, n.resolver.changeService(endpoint, Submission)})
	_, err := hedge.Do(ctx, fallbackDelay/2, ports, func(ctx context.Context, port Endpoint) (struct{}, error) {
		err := n.probeEndpoint(ctx, port)
		if port == endpoint && (isClosed(err) || errors.Is(err, syscall.ECONNREFUSED)) {
			err = nil
		}
		return struct{}{}, err
	})
	return err == nil
}

func (n *Network) probeEndpoint(ctx context.Context, endpoint Endpoint) error {
	socket, err := n.dialTCP(ctx, endpoint)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	return sendProbe(socket)
}

func sendProbe(socket net.Conn) error {
	_, err := socket.Write(probeRecord)
	if err == nil {
		_, err = socket.Read(make([]byte, 1))
	}
	return err
}

// waitFor returns false if ctx ends within duration.
func waitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

func hasSameHost(firstHostPort, secondHostPort string) bool {
	first, _, firstErr := net.SplitHostPort(firstHostPort)
	second, _, secondErr := net.SplitHostPort(secondHostPort)
	return firstErr == nil && secondErr == nil && first == second
}

// requestSocket is the socket of a protocol in which the server owes a reply after each write, as in HTTP/1.1.
type requestSocket struct {
	net.Conn
	detector *FailureDetector
}

func (n *Network) detectFailures(domain string, socket net.Conn) net.Conn {
	return &requestSocket{socket, n.NewFailureDetector(domain, HTTPS, socket, func() { socket.Close() })}
}

func (s *requestSocket) Write(data []byte) (int, error) {
	s.detector.Restart()
	return s.Conn.Write(data)
}

func (s *requestSocket) Read(buffer []byte) (int, error) {
	defer s.detector.Stop()
	return s.Conn.Read(buffer)
}

func (s *requestSocket) Close() error {
	s.detector.Stop()
	return s.Conn.Close()
}
