package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/drain"
	"example.org/vostok/internal/relay/federation"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/identity"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/movelink"
	"example.org/vostok/internal/relay/partner"
	"example.org/vostok/internal/relay/peer"
	"example.org/vostok/internal/relay/push"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/slot"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
	"example.org/vostok/internal/relay/witness"
)

// services is everything that acts on the store. It is built from the store
// alone, so stopping one set and starting another loses nothing.
type services struct {
	identityKey ed25519.PrivateKey

	memory *budget.Budget
	// expiryClock is the time by which stored data expires; see package uptime.
	expiryClock *clock.Clock
	gate        *admission.Gate
	shutdown    *shutdown.Service
	accounts    *account.Service
	mailboxes   *mailbox.Service
	peers       *peer.Service
	transport   *federation.Transport
	receiver    *federation.Receiver
	slots       *queue.Slots
	moveSlots   *slot.Schedule
	queue       *queue.Queue
	holder      *holder.Service
	drains      *drain.Service
	moveLinks   *movelink.Service
	records     *records.Service
	partners    *partner.Monitor
	push        *push.Service // nil without a notifier

	// retention is that of the configuration, except on a minimal relay.
	retention RetentionConfig

	// routes are the API endpoints. Each service adds its own when it is built.
	routes []httpd.Route
	api    *httpd.Handler

	// outdated gets at most one value, from the witness task of a leader.
	outdated chan *witness.OutdatedError
	// copies is nil with Options.KeepsNoCopies.
	copies *witness.Copies

	cancel     context.CancelFunc
	sockets    []net.Listener
	servers    map[network.Service]protocolServer
	goroutines sync.WaitGroup
}

// protocolServer serves the connections of one socket until it is closed.
type protocolServer interface {
	Serve(net.Listener) error
	io.Closer
}

// activateServices starts the services on database, and makes them the current ones.
func (s *Server) activateServices(ctx context.Context, database *store.Store, attach func(network.Service) net.Listener) (_ *services, err error) {
	s.servicesMutex.Lock()
	defer s.servicesMutex.Unlock()
	s.store = database
	s.services, err = s.startServices(ctx, attach)
	return s.services, err
}

// deactivateServices stops the current services, if there are any.
func (s *Server) deactivateServices() error {
	s.servicesMutex.Lock()
	set := s.services
	s.services = nil
	s.servicesMutex.Unlock()
	if set == nil {
		return nil
	}
	defer s.removeServingMarker()
	return set.stop()
}

// useServices calls use while the services run; use may also read s.store. On a
// node that is not the leader it returns an error that wraps [ErrNotLeader].
func (s *Server) useServices(use func(*services) error) error {
	s.servicesMutex.RLock()
	defer s.servicesMutex.RUnlock()
	if s.services == nil {
		return s.describeMissingServices()
	}
	return use(s.services)
}

// startServices builds the services and serves the listeners that attach returns.
func (s *Server) startServices(ctx context.Context, attach func(network.Service) net.Listener) (*services, error) {
	set, err := s.buildServices(ctx)
	if err != nil {
		return nil, err
	}
	s.createServingMarker()
	// Every result handler is registered by the time that the servers exist.
	set.servers = s.buildProtocolServers(set)
	ctx, set.cancel = context.WithCancel(context.WithoutCancel(ctx))
	for name, run := range map[string]func(context.Context) error{
		"certificate": s.attachACME(ctx),
		"uptime": func(ctx context.Context) error {
			return uptime.Run(ctx, s.store, s.options.Clock, set.expiryClock, s.options.Logger)
		},
		"lineage":   s.store.RunLineage,
		"witness":   s.newWitnessTask(set),
		"retention": set.mailboxes.Run,
		"queue":     set.queue.Run,
		"notices":   func(ctx context.Context) error { return set.receiver.RunNotices(ctx, set.peers) },
		"holder":    s.delayAfterElection(set.holder.Run),
		"records":   set.records.Run,
		"partners":  set.partners.Run,
		"shutdown":  set.shutdown.Run,
		"drain":     set.drains.Run,
		"moves":     set.moveLinks.Run,
	} {
		set.startGoroutine(ctx, s.options.Logger, name, func() error { return run(ctx) })
	}
	set.goroutines.Go(func() {
		if err := holder.ReleaseAnnouncements(ctx, s.store, set.queue, s.config.Domain); err != nil && ctx.Err() == nil {
			s.options.Logger.Error("announcements of an earlier release stay held until the next start", "error", err)
		}
	})
	if set.push != nil {
		set.startGoroutine(ctx, s.options.Logger, "push", func() error { return set.push.Run(ctx) })
	}
	for service, server := range set.servers {
		socket := s.wrapListener(set, service, attach(service))
		set.sockets = append(set.sockets, socket)
		set.startGoroutine(ctx, s.options.Logger, service.String(), func() error { return server.Serve(socket) })
	}
	return set, nil
}

// reconnectionTime is how long the devices of a large relay take to connect to a new leader.
const reconnectionTime = 3 * time.Second

// delayAfterElection makes run wait for reconnectionTime on a three-node relay. Handshakes yield to all
// background work, so a backlog of that would keep the devices and their chat out.
func (s *Server) delayAfterElection(run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if s.node.Load() != nil {
			_ = s.options.Clock.Sleep(ctx, reconnectionTime) // run checks ctx.
		}
		return run(ctx)
	}
}

func (s *Server) buildServices(ctx context.Context) (*services, error) {
	set := &services{outdated: make(chan *witness.OutdatedError, 1)}
	if err := s.store.BeginEpoch(ctx); err != nil {
		return nil, err
	}
	err := s.skipInterruptedUIDs(ctx)
	if err != nil {
		return nil, err
	}
	if set.expiryClock, err = loadExpiryClock(ctx, s.store, s.options.Clock); err != nil {
		return nil, err
	}
	if set.identityKey, err = identity.Load(ctx, s.store, s.signer.GetIssuerKey()); err != nil {
		return nil, err
	}
	s.buildAdmissionServices(set)
	if err := s.buildMailboxServices(ctx, set); err != nil {
		return nil, err
	}
	if err := s.loadMailboxesAndQueue(ctx, set); err != nil {
		return nil, err
	}
	s.buildDrainServices(set)
	s.buildMoveLinkService(set)
	if err := s.buildReleaseServices(ctx, set); err != nil {
		return nil, err
	}
	if err := s.buildPartnerMonitor(ctx, set); err != nil {
		return nil, err
	}
	if err := s.buildCopies(ctx, set); err != nil {
		return nil, err
	}
	return set, nil
}

// startGoroutine runs a function that must not return before ctx is done.
func (set *services) startGoroutine(ctx context.Context, logger *slog.Logger, name string, run func() error) {
	set.goroutines.Go(func() {
		if err := run(); ctx.Err() == nil {
			logger.Error("service stopped unexpectedly", "service", name, "error", err)
		}
	})
}

// stop drops all connections and waits for the background work to end.
func (set *services) stop() error {
	set.cancel()
	for _, socket := range set.sockets {
		socket.Close()
	}
	set.goroutines.Wait()
	var errs []error
	for _, server := range set.servers {
		errs = append(errs, server.Close())
	}
	set.api.CommitDeferredUpdates()
	set.transport.Close()
	set.peers.Close()
	return errors.Join(errs...)
}
