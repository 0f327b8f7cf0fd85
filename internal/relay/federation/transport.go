// Package federation carries mail between relays.
//
// Transport sends it, by the best protocol that the destination has: native
// batches, /mxdeliv or SMTP. Receiver accepts the first two; package smtpd
// accepts the third. docs/delivery.md specifies the native format.
package federation

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
)

const (
	// routeLifetime is how long the MX host and protocol of a domain are reused.
	routeLifetime = 30 * time.Minute
	maxRoutes     = 16384
)

// protocol is a way to reach a destination.
type protocol int

const (
	protocolUnknown protocol = iota
	protocolNative
	protocolMXDeliv
	protocolSMTP
	// protocolVostokSMTP is SMTP to a Vostok relay whose HTTPS port did not answer.
	protocolVostokSMTP
)

type route struct {
	// host is the preferred MX host, which serves both HTTPS protocols.
	host      string
	protocol  protocol
	expiresAt time.Time
}

// Options are the dependencies of a Transport. All are required.
type Options struct {
	// Domain is this relay's domain.
	Domain  string
	Network *network.Network
	// Peers sends requests that are authenticated as Domain.
	Peers peer.Caller
	// HTTP returns responses that are already in memory.
	HTTP   http.RoundTripper
	Signer *mailauth.Signer
}

// Transport implements queue.Transport. It is safe for concurrent use, and opens
// at most as many connections to a domain as it has concurrent calls for it.
type Transport struct {
	options  Options
	messages *messageBuilder
	smtp     *smtpTransport

	mutex  sync.Mutex
	routes map[string]route
}

// New returns a transport without open connections.
func New(options Options) *Transport {
	messages := newMessageBuilder(options.Domain, options.Signer)
	return &Transport{
		options: options, messages: messages, routes: map[string]route{},
		smtp: newSMTPTransport(options.Domain, options.Network, messages),
	}
}

// Close closes the idle SMTP connections, and each busy one when its call returns.
func (t *Transport) Close() { t.smtp.idle.Close() }

// Deliver implements queue.Transport.
func (t *Transport) Deliver(ctx context.Context, request queue.Batch) ([][]envelope.Result, error) {
	results, err := t.deliverByRoute(ctx, request)
	if errors.Is(err, network.ErrUnknownDomain) {
		for _, message := range request.Messages[len(results):] {
			results = append(results, repeatResult(message.Envelope, 550, "5.1.2 domain does not exist or accepts no mail"))
		}
		return results, nil
	}
	return results, err
}

func (t *Transport) deliverByRoute(ctx context.Context, request queue.Batch) (results [][]envelope.Result, err error) {
	current, err := t.getRoute(ctx, request.Domain)
	if err != nil {
		return nil, err
	}
	known := current.protocol
	// Slices wait for the HTTPS port of a Vostok relay. Over SMTP, recipients would
	// get each other's key packets, and the receiver could not recognize a retry.
	needsNative := slices.ContainsFunc(request.Messages, func(message queue.Message) bool { return message.IsSliced() })
	switch {
	case known == protocolUnknown || known == protocolVostokSMTP && needsNative:
		results, current.protocol, err = t.discoverProtocol(ctx, current.host, request)
	case known == protocolNative:
		results, err = t.deliverNatively(ctx, current.host, request)
		if errors.Is(err, network.ErrUnknownDomain) {
			// Only the cached MX host is gone, which refuses no mail.
			current, err = route{}, errors.New("the MX host no longer exists")
		}
	}
	if current.protocol == protocolMXDeliv {
		if results, err = t.deliverByMXDeliv(ctx, current.host, request.Messages); err != nil && ctx.Err() == nil {
			current.protocol = protocolSMTP
		}
	}
	if current.protocol == protocolVostokSMTP && needsNative {
		err = errors.New("the relay answers SMTP, but not HTTPS")
	} else if current.protocol == protocolSMTP || current.protocol == protocolVostokSMTP {
		var more [][]envelope.Result
		more, err = t.smtp.deliver(ctx, request.Domain, request.Messages[len(results):])
		if results = append(results, more...); err != nil {
			current.protocol = protocolUnknown // Port 25 may be the only one that is blocked.
		}
	}
	if current.protocol != known {
		t.setRoute(request.Domain, current)
	}
	return results, err
}

// discoverProtocol tries the native protocol. It returns the results if that is
// the protocol, and an error if the destination is unreachable by any.
func (t *Transport) discoverProtocol(ctx context.Context, host string, request queue.Batch) ([][]envelope.Result, protocol, error) {
	for fallback := protocolUnknown; ; {
		results, err := t.deliverNatively(ctx, host, request)
		foreign, isForeign := errors.AsType[*peer.NoLinkError](err)
		switch {
		case err == nil || errors.Is(err, errNativeRefusal):
			return results, protocolNative, err
		case errors.Is(err, peer.ErrOverloaded):
			return nil, protocolUnknown, err
		case errors.Is(err, errUnsupported) || isForeign && foreign.ProbeStatus/100 == 4:
			return nil, protocolMXDeliv, nil
		case isForeign:
			// A site that answers 200 to any path would do so for /mxdeliv too.
			return nil, protocolSMTP, nil
		case fallback != protocolUnknown:
			return nil, fallback, nil
		}
		// A Vostok relay that was down may have returned since the request. So
		// SMTP is chosen only if HTTPS fails again after SMTP has answered.
		if fallback, err = t.smtp.connect(ctx, request.Domain); err != nil {
			return nil, protocolUnknown, err
		}
	}
}

func (t *Transport) getRoute(ctx context.Context, domain string) (route, error) {
	now := t.options.Network.Clock().Now()
	t.mutex.Lock()
	cached := t.routes[domain]
	t.mutex.Unlock()
	if now.Before(cached.expiresAt) {
		return cached, nil
	}
	host, err := t.options.Network.LookupMailHost(ctx, domain)
	return route{host: host, expiresAt: now.Add(routeLifetime)}, err
}

func (t *Transport) setRoute(domain string, current route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.routes) >= maxRoutes {
		clear(t.routes)
	}
	t.routes[domain] = current
}

// repeatResult returns one result for all recipients of message.
func repeatResult(message envelope.Envelope, code int, reason string) []envelope.Result {
	return slices.Repeat([]envelope.Result{envelope.NewResult(code, reason)}, len(message.Recipients))
}
