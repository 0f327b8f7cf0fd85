package simtest

import (
	"container/heap"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// segment carries data, or else ends the peer's reads with err.
type segment struct {
	sentAt, arrivesAt time.Time
	data              []byte
	err               error
}

// socket is one end of a connection.
type socket struct {
	network       *memoryNetwork
	owner         *process
	local, remote netip.AddrPort
	route         path
	peer          *socket
	isClient      bool
	random        *rand.Rand
	baseLatency   time.Duration

	inFlight    []segment
	isScheduled bool

	received          []byte
	readErr, writeErr error
	isClosed          bool
	readable          *sync.Cond

	readDeadline, writeDeadline time.Time
	// deadlineTimer wakes the readers at deadlineTimerAt. An extended deadline does not reset it.
	deadlineTimer   *time.Timer
	deadlineTimerAt time.Time
}

// newSocket draws a one-way latency, which is a hundred times lower within a relay.
func (n *memoryNetwork) newSocket(owner *process, local, remote netip.AddrPort) *socket {
	s := &socket{
		network: n, owner: owner, local: local, remote: remote, route: path{local.Addr(), remote.Addr()},
		random: deriveRandom(n.seed, local, remote), readable: sync.NewCond(&n.mutex),
	}
	s.baseLatency = drawDuration(s.random, n.roundTrip/10, n.roundTrip*4/5)
	if s.route.isLocal() {
		s.baseLatency /= 100
	}
	return s
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)))
}

func (s *socket) drawLatency() time.Duration {
	return drawDuration(s.random, s.baseLatency, s.baseLatency*5/4) + sumFaults(s.network.extraDelays, s.route)
}

// connect handles the arrival of the SYN of s, and returns the delay of the reply or the retransmission.
func (s *socket) connect() (time.Duration, error) {
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	listener := n.listeners[s.remote]
	switch {
	case s.owner.isKilled:
		return 0, syscall.ENETDOWN
	case n.isBlocked(s.route) || n.isBlocked(s.route.reverse()) || n.isFirewalled(s.route) || listener != nil && len(listener.backlog) == listenBacklog:
		return synRetransmitInterval, syscall.EAGAIN
	case listener == nil:
		return s.drawLatency(), syscall.ECONNREFUSED
	}
	s.peer = n.newSocket(listener.owner, s.remote, s.local)
	s.peer.peer = s
	if len(n.sockets) == cap(n.sockets) {
		n.sockets = slices.DeleteFunc(n.sockets, func(old *socket) bool { return old.isClosed && len(old.inFlight) == 0 })
	}
	n.sockets = append(n.sockets, s, s.peer)
	listener.backlog <- s.peer
	return s.drawLatency(), nil
}

// sendSegment joins the writes of one instant.
func (s *socket) sendSegment(data []byte, err error) {
	now := time.Now()
	if count := len(s.inFlight); count > 0 && err == nil && s.inFlight[count-1].sentAt.Equal(now) {
		s.inFlight[count-1].data = append(s.inFlight[count-1].data, data...)
		return
	}
	s.inFlight = append(s.inFlight, segment{now, now.Add(s.drawLatency()), slices.Clone(data), err})
	s.scheduleDelivery()
}

func (s *socket) scheduleDelivery() {
	n := s.network
	if s.isScheduled || len(s.inFlight) == 0 {
		return
	}
	at := s.inFlight[0].arrivesAt
	if now := time.Now(); !at.After(now) { // An earlier segment or a partition has held it back.
		at = now.Add(drawDuration(s.random, 1, s.baseLatency/10))
	}
	s.isScheduled = true
	if heap.Push(&n.deliveries, delivery{at, s}); n.deliveries[0].sender == s {
		select {
		case n.wakeups <- struct{}{}:
		default:
		}
	}
}

func (s *socket) deliverSegment() {
	if s.isScheduled = false; len(s.inFlight) == 0 || s.network.isBlocked(s.route) {
		return
	}
	next, receiver := s.inFlight[0], s.peer
	s.inFlight = slices.Delete(s.inFlight, 0, 1)
	s.network.trace.recordSegment(s.local, s.remote, next.data)
	switch {
	case errors.Is(next.err, syscall.ECONNRESET):
		receiver.fail(next.err)
	case receiver.readErr != nil:
	case next.err != nil:
		receiver.readErr = next.err
	case receiver.isClosed:
		receiver.readErr = net.ErrClosed
		receiver.sendSegment(nil, syscall.ECONNRESET)
	default:
		receiver.received = append(receiver.received, next.data...)
	}
	receiver.readable.Broadcast()
	s.scheduleDelivery()
}

func (s *socket) fail(cause error) {
	s.readErr, s.writeErr, s.inFlight = cause, cause, nil
	s.readable.Broadcast()
}

func (s *socket) wrapError(operation string, err error) error {
	if errors.Is(err, io.EOF) {
		return err
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err}
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

func (s *socket) Read(buffer []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for {
		switch {
		case s.isClosed:
			return 0, s.wrapError("read", net.ErrClosed)
		case hasPassed(s.readDeadline):
			return 0, s.wrapError("read", os.ErrDeadlineExceeded)
		case len(s.received) > 0 || len(buffer) == 0:
			count := copy(buffer, s.received)
			s.received = slices.Delete(s.received, 0, count)
			return count, nil
		case s.readErr != nil:
			return 0, s.wrapError("read", s.readErr)
		}
		s.armDeadlineTimer()
		s.readable.Wait()
	}
}

func (s *socket) armDeadlineTimer() {
	if s.readDeadline.IsZero() || s.deadlineTimerAt.After(time.Now()) && !s.deadlineTimerAt.After(s.readDeadline) {
		return
	}
	if s.deadlineTimer != nil {
		s.deadlineTimer.Stop()
	}
	s.deadlineTimerAt = s.readDeadline
	s.deadlineTimer = time.AfterFunc(time.Until(s.readDeadline), func() {
		s.network.mutex.Lock()
		defer s.network.mutex.Unlock()
		s.readable.Broadcast()
	})
}

func (s *socket) Write(data []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	switch {
	case s.isClosed:
		return 0, s.wrapError("write", net.ErrClosed)
	case hasPassed(s.writeDeadline):
		return 0, s.wrapError("write", os.ErrDeadlineExceeded)
	case s.writeErr != nil:
		return 0, s.wrapError("write", s.writeErr)
	}
	s.sendSegment(data, nil)
	return len(data), nil
}

func (s *socket) Close() error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.closeLocked()
	return nil
}

func (s *socket) closeLocked() {
	if !s.isClosed && s.writeErr == nil {
		s.sendSegment(nil, io.EOF)
	}
	if s.deadlineTimer != nil {
		s.deadlineTimer.Stop()
	}
	s.isClosed = true
	s.readable.Broadcast()
}

func (s *socket) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(s.local) }
func (s *socket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.remote) }

func (s *socket) SetDeadline(deadline time.Time) error {
	_ = s.SetWriteDeadline(deadline) // It returns no error.
	return s.SetReadDeadline(deadline)
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.readDeadline = deadline
	s.readable.Broadcast()
	return nil
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	s.writeDeadline = deadline
	return nil
}
