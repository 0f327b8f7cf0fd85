package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/listener"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/store"
)

const storeDirectoryName = "store"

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
}

func (o Options) applyDefaults() Options {
	if o.Network == nil {
		o.Network = network.Public(network.PublicOptions{})
	}
	o.Clock = cmp.Or(o.Clock, o.Network.Clock())
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	return o
}

// Server is a running relay. Its methods are safe for concurrent use.
//
// The sockets, the keys and the store live as long as the Server. The services
// behind the sockets keep all their state in the store, and can be replaced.
type Server struct {
	config    Config
	options   Options
	tlsConfig *tls.Config
	signer    *mailauth.Signer
	store     *store.Store
	sockets   map[network.Service]*listener.Switch
	services  *services
	admin     *http.Server

	closeOnce sync.Once
	closeErr  error
}

// Start opens the store and returns once the relay accepts connections. ctx
// limits only the start; the relay runs until Close.
func Start(ctx context.Context, config Config, options Options) (*Server, error) {
	s := &Server{config: config, options: options.applyDefaults(), sockets: map[network.Service]*listener.Switch{}}
	for service, socket := range options.Listeners {
		s.sockets[service] = listener.NewSwitch(socket)
	}
	if err := s.start(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) start(ctx context.Context) (err error) {
	if err := s.config.validate(); err != nil {
		return fmt.Errorf("invalid configuration: %w", err)
	}
	if s.tlsConfig, err = s.config.loadTLSConfig(); err != nil {
		return err
	}
	if s.signer, err = s.config.loadSigner(); err != nil {
		return err
	}
	// The store's lock comes first: it keeps a second process from taking over
	// the admin socket.
	if s.store, err = openStore(ctx, s.config, s.options); err != nil {
		return err
	}
	if err := s.bindSockets(); err != nil {
		return err
	}
	if s.services, err = s.startServices(ctx); err != nil {
		return err
	}
	s.admin, err = s.startAdmin()
	return err
}

func (s *Server) bindSockets() error {
	for _, service := range network.Services() {
		if s.sockets[service] != nil {
			continue
		}
		socket, err := net.Listen("tcp", s.config.Listen.getAddress(service))
		if err != nil {
			return fmt.Errorf("listen.%s: %w", service, err)
		}
		s.sockets[service] = listener.NewSwitch(socket)
	}
	return nil
}

// openStore opens the store, and refuses one that belongs to another domain.
func openStore(ctx context.Context, config Config, options Options) (*store.Store, error) {
	database, err := store.Open(config.resolvePath(storeDirectoryName), store.Options{FS: options.FS, Logger: options.Logger})
	if errors.Is(err, syscall.EAGAIN) {
		return nil, fmt.Errorf("another process is using the relay in %s: %w", config.Directory, err)
	}
	if err != nil {
		return nil, err
	}
	err = database.Update(ctx, func(tx *store.Tx) error {
		key := store.NewKey(store.TableRelay)
		stored, found, err := tx.Get(key)
		if !found {
			tx.Set(key, []byte(config.Domain))
		} else if string(stored) != config.Domain {
			return fmt.Errorf("domain is %s, but the store belongs to %s", config.Domain, stored)
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// Addr returns the address on which service listens.
func (s *Server) Addr(service network.Service) net.Addr { return s.sockets[service].Addr() }

// Close drops all connections and closes the store. Work in progress is either
// durable or was never confirmed, as after a crash.
func (s *Server) Close() error {
	s.closeOnce.Do(func() {
		var errs []error
		if s.admin != nil {
			errs = append(errs, s.admin.Close())
		}
		if s.services != nil {
			errs = append(errs, s.services.stop())
		}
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
