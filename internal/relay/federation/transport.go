package federation

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

const (
	// routeLifetime is how long the MX host and protocol of a domain are reused, and
	// detourLifetime how long for a Vostok relay that takes no native batch.
	routeLifetime, detourLifetime = 30 * time.Minute, time.Minute
	maxRoutes                     = 16384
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
	// host is the MX host that serves the protocols on the HTTPS port.
	host string
	// failureCount is the number of hosts that have failed in turn. It selects the next one.
	failureCount int
	protocol     protocol
	expiresAt    time.Time
	// isForeign is true if the server on the HTTPS port has no links.
	isForeign bool
	// isVostok is true if that server is a Vostok relay that takes no native batch.
	isVostok bool
	// lacksMXDeliv is true if the domain's last answer to a POST was not that of a mail server.
	lacksMXDeliv bool
}

// markFailed makes the next attempt start again, with the next MX host.
func (r *route) markFailed() {
	*r = route{failureCount: r.failureCount + 1, lacksMXDeliv: r.lacksMXDeliv}
}

// Sender sends requests that are authenticated as this relay; see peer.Service.Send.
type Sender interface {
	Send(ctx context.Context, host string, kind peer.Kind, payload peer.Payload) (peer.Response, error)
}

// Options are the dependencies of a Transport. All are required.
type Options struct {
	// Domain is this relay's domain.
	Domain  string
	Network *network.Network
	// Store has the bodies of large messages.
	Store *store.Store
	Peers Sender
	// HTTP returns responses that are already in memory.
	HTTP   http.RoundTripper
	Signer *mailauth.Signer
}

// Transport implements queue.Transport. It is safe for concurrent use. One call
// opens at most maxUpdateConnections.
type Transport struct {
	options         Options
	messages        *messageBuilder
	ed25519Messages *messageBuilder
	keys            *mailauth.KeySelector
	smtp            *smtpTransport
	queryPacer      queryPacer

	mutex  sync.Mutex
	routes map[string]route
}

// dnsPropagationDelay is how long a new record may take to reach all name servers of its domain.
const dnsPropagationDelay = 10 * time.Minute

// New returns a transport without open connections.
func New(options Options) *Transport {
	messages := &messageBuilder{domain: options.Domain, signer: options.Signer, lookupTXT: options.Network.LookupTXT, clock: options.Network.Clock()}
	keys := &mailauth.KeySelector{Signer: options.Signer, LookupTXT: options.Network.LookupTXT}
	if !options.Network.IsLocal() {
		keys.PropagationDelay = dnsPropagationDelay
	}
	return &Transport{
		options: options, messages: messages, keys: keys, routes: map[string]route{},
		ed25519Messages: &messageBuilder{domain: options.Domain, signer: options.Signer.GetEd25519Signer(), lookupTXT: messages.lookupTXT, clock: messages.clock},
		queryPacer:      newQueryPacer(options.Network.Clock()),
		smtp:            newSMTPTransport(options.Domain, options.Network.WithSelfSignedRelays(), messages),
	}
}

// selectLinkBuilder returns the builder for a Vostok relay, which verifies Ed25519 too.
func (t *Transport) selectLinkBuilder(ctx context.Context) *messageBuilder {
	if t.keys.SelectSigner(ctx) == t.messages.signer {
		return t.messages
	}
	return t.ed25519Messages
}

// Close closes the idle SMTP connections, and each busy one when its call returns.
func (t *Transport) Close() { t.smtp.idle.Close() }

// Deliver implements queue.Transport.
func (t *Transport) Deliver(ctx context.Context, batch queue.Batch) (reply queue.Reply, err error) {
	request := &outgoing{Batch: batch}
	if len(batch.Messages) == 1 && batch.Messages[0].Envelope.HasBody() {
		request.body = &bodyReader{}
		request.body.source, err = batch.Messages[0].Envelope.OpenData(ctx, t.options.Store)
		request.body.err = err
	}
	if err == nil {
		reply, err = t.deliverByRoute(ctx, request)
	}
	switch {
	case reply.HasMark:
		return reply, nil
	case err != nil && request.body != nil && isDamage(request.body.err):
		// A replicated store repairs the body, and until then it blocks nothing.
		result := queue.NewDamageResult(request.body.err)
		request.results, err = append(request.results[:0], repeatResult(batch.Messages[0].RecipientCount, result.Code, result.Reason)), nil
	case errors.Is(err, network.ErrUnknownDomain) && !batch.IsKnownDomain:
		for _, message := range batch.Messages[len(request.results):] {
			request.results = append(request.results, repeatResult(message.RecipientCount, 550, "5.1.2 domain does not exist or accepts no mail"))
		}
		reply.IsUnknownDomain, err = true, nil
	}
	for index, results := range request.results {
		reply.Exceptions = queue.AppendExceptions(reply.Exceptions, batch.Messages[index].Ticket.Sequence, results)
	}
	reply.MessageCount, reply.IsForeign = len(request.results), request.isForeign && !reply.IsUnknownDomain
	reply.Lineage, reply.Epoch = request.lineage, request.lineage.GetEpoch()
	return reply, err
}

// deliverByRoute returns a reply with a mark, or else adds to request.results.
func (t *Transport) deliverByRoute(ctx context.Context, request *outgoing) (reply queue.Reply, err error) {
	current, err := t.getRoute(ctx, request.Domain)
	if err != nil {
		return reply, err
	}
	known := current
	defer func() {
		if current != known {
			t.setRoute(request.Domain, current)
		}
	}()
	// Slices wait for the HTTPS port of a Vostok relay. Over SMTP, recipients would get each
	// other's key packets, and no mark would tell which of them have been sent.
	needsNative := slices.ContainsFunc(request.Messages, func(message queue.Message) bool { return message.IsSliced }) ||
		request.Stream == queue.StreamUpdate && len(request.Messages) == 0
	if current.protocol == protocolUnknown || current.protocol == protocolVostokSMTP && needsNative {
		var isSent bool
		if reply, isSent, err = t.discoverProtocol(ctx, &current, request); isSent || err != nil {
			return reply, err
		}
	}
	switch current.protocol {
	case protocolNative:
		reply, err = t.deliverWithMark(ctx, current.host, request)
	case protocolMXDeliv:
		if err = t.deliverByMXDeliv(ctx, &current, request); err != nil && ctx.Err() == nil && (request.body == nil || request.body.err == nil) {
			current.protocol = protocolSMTP
		}
	}
	switch {
	case current.protocol == protocolVostokSMTP && needsNative:
		err = errors.New("the relay answers SMTP, but not HTTPS")
	case current.protocol == protocolSMTP || current.protocol == protocolVostokSMTP:
		if err = t.smtp.deliver(ctx, request); err != nil {
			current.markFailed() // Port 25 may be the only one that is blocked.
		}
	case errors.Is(err, network.ErrUnknownDomain):
		// Only the cached MX host is gone, which refuses no mail.
		current, err = route{}, errors.New("the MX host no longer exists")
	case errors.Is(err, errUnsupported) || errors.As(err, new(*peer.NoLinkError)):
		current = route{} // Another program may have taken its place.
	}
	return reply, err
}

// discoverProtocol sets the protocol of current, or returns an error if the destination is
// unreachable by any. It reports whether it has already sent request, which it tries if
// that is small.
func (t *Transport) discoverProtocol(ctx context.Context, current *route, request *outgoing) (reply queue.Reply, isSent bool, err error) {
	trial, byteCount := request, int64(0)
	for _, message := range request.Messages {
		byteCount += message.Envelope.GetSize() + int64(len(message.PackedRecipients))
	}
	if byteCount > queue.SmallBytes {
		trial = &outgoing{Batch: queue.Batch{Domain: request.Domain, Stream: request.Stream, Previous: request.Previous}}
	}
	for fallback := protocolUnknown; ; {
		reply, err = t.deliverWithMark(ctx, current.host, trial)
		foreign, isForeign := errors.AsType[*peer.NoLinkError](err)
		switch current.isForeign, current.isVostok = isForeign, isForeign && foreign.IsVostok || errors.Is(err, errUnsupported); {
		case err == nil || errors.Is(err, errNativeRefusal) || len(trial.results) > 0:
			current.protocol = protocolNative
			return reply, trial == request, err
		case errors.Is(err, network.ErrOverloaded):
			return queue.Reply{}, false, err
		case errors.Is(err, errUnsupported):
			// After its upgrade, mail without IDs would be sent again.
			current.protocol, current.expiresAt = protocolMXDeliv, t.options.Network.Clock().Now().Add(detourLifetime)
		case isForeign && foreign.ProbeStatus/100 == 4:
			current.protocol = protocolMXDeliv
		case isForeign:
			// A site that answers 200 to any path would do so for /mxdeliv too.
			current.protocol = protocolSMTP
		case fallback != protocolUnknown:
			if current.protocol = fallback; fallback == protocolVostokSMTP {
				current.expiresAt = t.options.Network.Clock().Now().Add(detourLifetime)
			}
		default:
			// A Vostok relay that was down may have returned since the request. So
			// SMTP is chosen only if HTTPS fails again after SMTP has answered.
			if fallback, err = t.smtp.connect(ctx, request); err != nil {
				current.markFailed()
				return queue.Reply{}, false, err
			}
			continue
		}
		return queue.Reply{}, false, nil
	}
}

func (t *Transport) getRoute(ctx context.Context, domain string) (route, error) {
	now := t.options.Network.Clock().Now()
	t.mutex.Lock()
	cached := t.routes[domain]
	t.mutex.Unlock()
	if remaining := cached.expiresAt.Sub(now); remaining > 0 && remaining <= routeLifetime { // The clock may have stepped back.
		return cached, nil
	}
	hosts, err := t.options.Network.LookupMailHosts(ctx, domain)
	if err != nil {
		return route{}, err
	}
	if !cached.expiresAt.IsZero() { // It has expired without a failure.
		cached.failureCount = 0
	}
	host := hosts[cached.failureCount%len(hosts)]
	return route{host: host, failureCount: cached.failureCount, lacksMXDeliv: cached.lacksMXDeliv, expiresAt: now.Add(routeLifetime)}, nil
}

func (t *Transport) setRoute(domain string, current route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.routes) >= maxRoutes {
		clear(t.routes)
	}
	t.routes[domain] = current
}
