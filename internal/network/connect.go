package network

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/vostok/internal/stack"
)

const (
	// fallbackDelay is the wait for one endpoint before the next is tried in
	// parallel (RFC 8305, section 5).
	fallbackDelay = 250 * time.Millisecond
	// handshakeDelay is added once the endpoint has accepted the connection. It is then more likely
	// busy than hung, and another node would only pass a second connection to the same leader.
	handshakeDelay = 350 * time.Millisecond
	// nextHostDelay applies instead before a less preferred mail host (RFC 5321,
	// section 5.1).
	nextHostDelay = 5 * time.Second
	// overloadGrace is how long the attempts in progress continue after another has met an overload. A relay
	// refuses a client's second connection first, and may be about to serve the other.
	overloadGrace = 2 * time.Second
)

// LeaderProtocol is an ALPN identifier that no server selects. A client that offers it has
// other endpoints to try, so a follower closes the connection instead of forwarding it.
const LeaderProtocol = "vostok-leader"

// attempt is one connection to an endpoint.
type attempt struct {
	Endpoint
	// requiresLeader means that the handshake offers LeaderProtocol.
	requiresLeader bool
	// previous, unless nil, is the last attempt at the same endpoint.
	previous *attempt

	hasConnected atomic.Bool
	// finished is closed after err is set.
	finished chan struct{}
	err      error
}

// planAttempts returns rounds with one attempt for each endpoint. With prefersLeader, the first
// requires the leader. The last is for the followers of a leader that hangs: they close the
// connections that they have passed to it once they have given it up.
func planAttempts(endpoints []Endpoint, service Service, prefersLeader bool) (attempts []*attempt) {
	roundCount := 1
	if len(endpoints) > 1 && service.HasImplicitTLS() {
		if roundCount++; prefersLeader {
			roundCount++
		}
	}
	for index := range roundCount * len(endpoints) {
		next := &attempt{Endpoint: endpoints[index%len(endpoints)], finished: make(chan struct{})}
		if index < len(endpoints) {
			next.requiresLeader = prefersLeader && roundCount > 1
		} else {
			next.previous = attempts[index-len(endpoints)]
		}
		attempts = append(attempts, next)
	}
	return attempts
}

// isRedundant waits for the previous attempt. That is repeated if it had connected and required
// the leader, or if it was closed while another attempt hangs.
func (a *attempt) isRedundant(openCount *atomic.Int32) bool {
	if a.previous == nil {
		return false
	}
	<-a.previous.finished
	return !a.previous.hasConnected.Load() || !a.previous.requiresLeader && (!isClosed(a.previous.err) || openCount.Load() == 0)
}

// isClosed reports whether the other side has ended a connection.
func isClosed(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) }

// waitUntilFinished returns false after timeout.
func (a *attempt) waitUntilFinished(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-a.finished:
	case <-ctx.Done():
	case <-time.After(timeout):
		return false
	}
	return true
}

// connect returns the first result of open that has no error, and closes the sockets of
// later ones. It starts on the next endpoint as soon as one fails, or after a delay.
func connect[T any](ctx context.Context, n *Network, domain string, service Service, prefersLeader bool,
	open func(context.Context, *attempt) (T, net.Conn, error),
) (selected T, answered Endpoint, err error) {
	endpoints, err := n.resolver.resolve(ctx, domain, service)
	if err == nil && n.isExcluded != nil {
		host := endpoints[0].ServerName
		if endpoints = slices.DeleteFunc(endpoints, n.isExcluded); len(endpoints) == 0 {
			err = fmt.Errorf("%s is its only host", host)
		}
	}
	if err != nil {
		return selected, answered, &ConnectError{domain, service, err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var running sync.WaitGroup
	var isSelected, isOverloaded atomic.Bool
	var openCount atomic.Int32
	attempts := planAttempts(endpoints, service, prefersLeader)
	for index, current := range attempts {
		running.Go(func() {
			stack.Grow()
			defer close(current.finished)
			if current.isRedundant(&openCount) || current.previous != nil && (ctx.Err() != nil || isOverloaded.Load()) {
				return
			}
			openCount.Add(1)
			result, socket, err := open(ctx, current)
			openCount.Add(-1)
			if current.err = err; current.previous != nil {
				current.previous.err = nil // It may only mean that the node is a follower.
			}
			if service.HasImplicitTLS() && isOverloadAlert(err) && !isOverloaded.Swap(true) {
				time.AfterFunc(overloadGrace, cancel)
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
		if !current.waitUntilFinished(ctx, delay) && current.hasConnected.Load() {
			current.waitUntilFinished(ctx, handshakeDelay)
		}
		if ctx.Err() != nil || isOverloaded.Load() {
			break
		}
	}
	if running.Wait(); isSelected.Load() {
		return selected, answered, nil
	}
	if isOverloaded.Load() {
		return selected, answered, fmt.Errorf("connect to %s (%s): %w", domain, service, ErrOverloaded)
	}
	var failures []error
	for _, failed := range attempts {
		failures = append(failures, failed.err)
	}
	return selected, answered, &ConnectError{domain, service, errors.Join(failures...)}
}
