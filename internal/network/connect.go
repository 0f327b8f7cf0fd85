package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fallbackDelay is the wait for one endpoint before the next is tried in
	// parallel (RFC 8305, section 5).
	fallbackDelay = 250 * time.Millisecond
	// nextHostDelay applies instead before a less preferred mail host (RFC 5321,
	// section 5.1).
	nextHostDelay = 5 * time.Second
)

// LeaderProtocol is an ALPN identifier that no server selects. A client that offers it has
// other endpoints to try, so a follower closes the connection instead of forwarding it.
const LeaderProtocol = "vostok-leader"

// attempt is one connection to an endpoint.
type attempt struct {
	Endpoint
	// requiresLeader means that the handshake offers LeaderProtocol.
	requiresLeader bool
	// previous, unless nil, is the attempt at the same endpoint that required the leader.
	previous *attempt

	// finished is closed after err and hasConnected are set.
	finished     chan struct{}
	err          error
	hasConnected bool
}

// planAttempts returns an attempt for each endpoint. With prefersLeader these require the
// leader, and are followed by a second round that does not.
func planAttempts(endpoints []Endpoint, prefersLeader bool) (attempts []*attempt) {
	for _, endpoint := range endpoints {
		attempts = append(attempts, &attempt{Endpoint: endpoint, requiresLeader: prefersLeader && len(endpoints) > 1, finished: make(chan struct{})})
	}
	for _, first := range slices.Clone(attempts) {
		if first.requiresLeader {
			attempts = append(attempts, &attempt{Endpoint: first.Endpoint, previous: first, finished: make(chan struct{})})
		}
	}
	return attempts
}

// isRedundant waits for the previous attempt, and reports whether that has not even connected.
func (a *attempt) isRedundant() bool {
	if a.previous == nil {
		return false
	}
	<-a.previous.finished
	return !a.previous.hasConnected
}

// connect returns the first result of open that has no error, and closes the sockets of
// later ones. It starts on the next endpoint as soon as one fails, or after a delay.
// open returns the socket with an error too, if it has connected.
func connect[T any](ctx context.Context, n *Network, domain string, service Service, prefersLeader bool,
	open func(context.Context, *attempt) (T, net.Conn, error),
) (selected T, answered Endpoint, err error) {
	endpoints, err := n.resolver.resolve(ctx, domain, service)
	if endpoints = slices.DeleteFunc(endpoints, func(endpoint Endpoint) bool { return endpoint.ServerName == n.excludedHost }); err == nil && len(endpoints) == 0 {
		err = fmt.Errorf("%s is its only host", n.excludedHost)
	}
	if err != nil {
		return selected, answered, fmt.Errorf("connect to %s (%s): %w", domain, service, err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running sync.WaitGroup
	var isSelected atomic.Bool
	attempts := planAttempts(endpoints, prefersLeader)
	for index, current := range attempts {
		running.Go(func() {
			defer close(current.finished)
			if current.isRedundant() || current.previous != nil && ctx.Err() != nil {
				return
			}
			result, socket, err := open(ctx, current)
			if current.err, current.hasConnected = err, socket != nil; current.previous != nil {
				current.previous.err = nil // It may only mean that the node is a follower.
			}
			if err != nil {
				return
			} else if isSelected.Swap(true) {
				socket.Close()
				return
			}
			selected, answered = result, current.Endpoint
			cancel()
		})
		delay := fallbackDelay
		if index+1 < len(attempts) && attempts[index+1].ServerName != current.ServerName {
			delay = nextHostDelay
		}
		select {
		case <-current.finished:
		case <-ctx.Done():
		case <-time.After(delay):
		}
		if ctx.Err() != nil {
			break
		}
	}
	if running.Wait(); isSelected.Load() {
		return selected, answered, nil
	}
	var failures []error
	for _, failed := range attempts {
		failures = append(failures, failed.err)
	}
	return selected, answered, fmt.Errorf("connect to %s (%s): %w", domain, service, errors.Join(failures...))
}
