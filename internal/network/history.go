package network

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/clock"
)

const (
	// maxOverloadWait covers the first delay of overloadBackoff, and ends before the timeout of a login.
	maxOverloadWait = 4 * time.Second
	// A port's backoff starts afresh once it has not been tried for overloadLifetime.
	overloadLifetime = 2 * time.Minute
)

// overloadBackoff is in real time. It applies to all of a client's operations together, because each
// attempt costs an overloaded relay a refusal.
var overloadBackoff = clock.Backoff{Initial: maxOverloadWait, Max: time.Minute}

// history is what one device or relay has learned from its connections.
type history struct {
	lastHang atomic.Pointer[hang]

	mutex     sync.Mutex
	overloads map[relayPort]overload
	prunedAt  time.Time
}

type relayPort struct {
	domain  string
	service Service
}

type overload struct {
	refusalCount int
	retryAt      time.Time
}

func (o overload) isExpired() bool { return time.Since(o.retryAt) > overloadLifetime }

// WithOwnHistory returns a copy of n that knows of no hung node or overloaded relay, for another device or relay.
func (n *Network) WithOwnHistory() *Network {
	derived := *n
	derived.history = &history{}
	return &derived
}

// getOverloadDelay returns the rest of the backoff of port, and whether its last dial has met an overload.
func (h *history) getOverloadDelay(port relayPort) (delay time.Duration, isOverloaded bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.overloads[port]
	return time.Until(state.retryAt), !state.isExpired()
}

// IsOverloaded reports whether a recent dial to domain has ended with ErrOverloaded, and none to that port has succeeded since.
func (n *Network) IsOverloaded(domain string) bool {
	return slices.ContainsFunc(Services(), func(service Service) bool {
		_, isOverloaded := n.history.getOverloadDelay(relayPort{domain, service})
		return isOverloaded
	})
}

// recordDial ends the backoff of port after a success, and extends it after ErrOverloaded.
func (h *history) recordDial(port relayPort, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.overloads[port]
	if err == nil {
		delete(h.overloads, port)
	}
	// Concurrent dials count as one.
	if !errors.Is(err, ErrOverloaded) || time.Now().Before(state.retryAt) {
		return
	}
	if h.overloads == nil {
		h.overloads = map[relayPort]overload{}
	} else if time.Since(h.prunedAt) > overloadLifetime {
		maps.DeleteFunc(h.overloads, func(_ relayPort, other overload) bool { return other.isExpired() })
		h.prunedAt = time.Now()
	}
	if state.isExpired() {
		state.refusalCount = 0
	}
	h.overloads[port] = overload{state.refusalCount + 1, time.Now().Add(overloadBackoff.Delay(state.refusalCount))}
}
