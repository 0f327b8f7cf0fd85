package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/certificate"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/relay/store"
)

// Options connect a relay to its surroundings. The zero value is a relay on the
// internet that logs nothing.
type Options struct {
	// Network resolves and connects to other relays.
	Network *network.Network
	// Clock drives all timers. It defaults to the clock of Network.
	Clock  *clock.Clock
	Logger *slog.Logger
	// Listeners are used instead of the addresses in Config.Listen, for the
	// services that they name. The Server closes them.
	Listeners map[network.Service]net.Listener
	// FS holds the store. It defaults to the operating system's file system.
	FS vfs.FS
	// ClusterListener, if set, accepts the other nodes of a three-node relay.
	ClusterListener net.Listener
	// DialNode, if set, connects to the other nodes of a three-node relay.
	DialNode network.DialFunc
	// DisableAdminSocket leaves the relay reachable only through the methods of Server.
	DisableAdminSocket bool
	// WitnessTimeout is the real time for which a one-node relay waits for other relays to say
	// whether its store is an old copy. It defaults to 2 s. With a negative one, none is heard.
	WitnessTimeout time.Duration
	// KeepsNoCopies keeps chosen names and drains off the witnesses, so that a restore loses them. It is for tests of
	// what devices repair, which the asynchronous copies would race with; see journal/witness-copies.md.
	KeepsNoCopies bool
	// Minimization selects the advice of the status at the end of a shutdown.
	Minimization Minimization

	// isClosing is nil unless a Server has the options. It makes the store stop waiting for disk space.
	isClosing *atomic.Bool
}

func (o Options) applyDefaults(config Config) Options {
	if o.Network == nil {
		o.Network = network.Public(network.PublicOptions{AllowedPrivate: config.Outbound.PrivateNetworks, OwnHost: config.Domain})
	}
	o.Network, o.isClosing = o.Network.WithOwnHistory(), new(atomic.Bool)
	o.Clock = cmp.Or(o.Clock, o.Network.Clock())
	o.Logger = slog.New(interruptionFilter{cmp.Or(o.Logger, slog.New(slog.DiscardHandler)).Handler()})
	return o
}

// Server is a running relay. Its methods are safe for concurrent use.
//
// The sockets and the keys live as long as the Server. The services behind the
// sockets keep all their state in the store. Of a three-node relay, only the
// leader runs them.
type Server struct {
	config       Config
	options      Options
	certificates *certificate.Manager
	acme         *certificate.ACME // nil unless configured
	tlsConfig    *tls.Config
	signer       *mailauth.Signer
	sockets      map[network.Service]*listener.Switch
	admin        *http.Server
	adminSocket  net.Listener
	monitor      *monitor // nil unless configured

	// reloadedLimits, unless nil, replaces config.Limits; see getLimits.
	reloadedLimits atomic.Pointer[LimitsConfig]
	// node is nil for a one-node relay.
	node atomic.Pointer[replica.Node]

	// servicesMutex guards services, and store, which is the one that they use.
	servicesMutex sync.RWMutex
	services      *services
	store         *store.Store

	certificateReloads chan struct{}
	// background holds the goroutines that end with done.
	background sync.WaitGroup

	done     <-chan struct{}
	markDone func()
	// lifecycleMutex serializes Grow, Shrink, restartAbove and Close.
	lifecycleMutex sync.Mutex
	closeOnce      sync.Once
	closeErr       error
	// ignoresWitnesses is set by checkWitnesses, before the services start.
	ignoresWitnesses bool
	// wasUnsealed is true if the operator has deleted the seal before this start.
	wasUnsealed bool
	// minimizationObstacle is what the last call of IsMinimizable has found in the way, or nil.
	minimizationObstacle atomic.Pointer[error]
	// witnessCheckDuration is the time.Duration that checkWitnesses has taken of the first start's timeout.
	witnessCheckDuration atomic.Int64
	// stopCause is set by a service that has stopped the relay.
	stopCause atomic.Pointer[error]
}

// Start opens the store and returns once the relay accepts connections. ctx
// limits only the start; the relay runs until Close.
func Start(ctx context.Context, config Config, options Options) (*Server, error) {
	s := &Server{config: config, options: options.applyDefaults(config), sockets: map[network.Service]*listener.Switch{}}
	lifetime, cancel := context.WithCancel(context.Background())
	s.certificateReloads = make(chan struct{}, 1)
	s.done, s.markDone = lifetime.Done(), cancel
	for service, socket := range options.Listeners {
		s.sockets[service] = listener.NewSwitch(socket, service)
	}
	stopWatching := context.AfterFunc(ctx, func() { s.options.isClosing.Store(true) })
	err := s.start(ctx)
	if !stopWatching() {
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.background.Go(func() { s.maintainCertificate(lifetime) })
	return s, nil
}

func (s *Server) start(ctx context.Context) (err error) {
	if err := s.config.validate(); err != nil {
		return fmt.Errorf("invalid configuration: %w", err)
	}
	if err := s.config.checkNotSealed(); err != nil {
		return err
	}
	if err := s.setUpTLS(); err != nil {
		return err
	}
	if s.signer, err = s.config.loadSigner(); err != nil {
		return err
	}
	// The store's lock comes first: it keeps a second process from taking over
	// the admin socket.
	membership, err := replica.ReadMembership(s.config.resolvePath(membershipFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = s.startAlone(ctx)
	} else if err == nil && membership.IsLastNode {
		err = s.resumeShrink(ctx, membership)
	} else if err == nil {
		err = s.startAsNode(membership)
	}
	if err != nil {
		return err
	}
	if s.monitor, err = s.startMonitor(); err != nil {
		return err
	}
	if !s.options.DisableAdminSocket {
		s.admin, err = s.startAdmin()
	}
	return err
}

func (s *Server) startAlone(ctx context.Context) (err error) {
	if s.store, err = openStore(ctx, s.config, s.options); err != nil {
		return err
	}
	go s.stopAfterFailure(s.store)
	// The store's lock now keeps Minimize from writing a seal.
	if err := s.config.checkNotSealed(); err != nil {
		return err
	}
	if s.wasUnsealed, err = s.config.consumeSealHistory(); err != nil {
		return err
	}
	if err := s.checkWitnesses(ctx); err != nil {
		return err
	}
	if err := s.bindSockets(); err != nil {
		return err
	}
	_, err = s.activateServices(ctx, s.store, s.attachSocket)
	return err
}

func (s *Server) attachSocket(service network.Service) net.Listener {
	return s.sockets[service].Attach()
}

// stopAfterFailure lets the supervisor restart a relay whose store can no longer
// write.
func (s *Server) stopAfterFailure(database *store.Store) {
	select {
	case <-database.Failed():
		s.markDone()
	case <-s.done:
	}
}

func (s *Server) startAsNode(membership replica.Membership) error {
	if err := s.bindSockets(); err != nil {
		return err
	}
	socket, err := s.bindClusterSocket(membership)
	if err != nil {
		return err
	}
	return s.startNode(membership, socket, false)
}

func (s *Server) bindSockets() error {
	for _, service := range network.Services() {
		if s.sockets[service] != nil {
			continue
		}
		socket, err := listener.Listen(s.config.Listen.getAddress(service), service)
		if err != nil {
			return fmt.Errorf("listen.%s: %w", service, err)
		}
		s.sockets[service] = listener.NewSwitch(socket, service)
	}
	return s.bindSTARTTLSSocket()
}

// Addr returns the address on which service listens.
func (s *Server) Addr(service network.Service) net.Addr { return s.sockets[service].Addr() }

// Done is closed when the relay has stopped. If it stopped by itself, Close
// returns the cause.
func (s *Server) Done() <-chan struct{} { return s.done }

// Close drops all connections and closes the store. Work in progress is either
// durable or was never confirmed, as after a crash. It does not wait for disk space.
func (s *Server) Close() error {
	s.options.isClosing.Store(true)
	s.closeOnce.Do(func() {
		defer s.background.Wait()
		s.lifecycleMutex.Lock()
		defer s.lifecycleMutex.Unlock()
		defer s.markDone()
		errs := []error{s.closeErr}
		if cause := s.stopCause.Load(); cause != nil {
			errs = append(errs, *cause)
		}
		if s.admin != nil {
			errs = append(errs, s.admin.Close())
			_ = s.adminSocket.Close() // The server has closed it, unless Serve has yet to start.
		}
		if s.monitor != nil {
			errs = append(errs, s.monitor.server.Close())
		}
		if node := s.node.Load(); node != nil {
			errs = append(errs, node.Close())
		}
		errs = append(errs, s.deactivateServices())
		for _, socket := range s.sockets {
			errs = append(errs, socket.Close())
		}
		if s.store != nil {
			errs = append(errs, s.store.Close())
		}
		s.closeErr = errors.Join(errs...)
	})
	return s.closeErr
}
