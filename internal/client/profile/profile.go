// Package profile has what all parts of a device share: the open store, the key, the
// connections, events and retried tasks.
package profile

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/network"
)

// Address is a mail address in lower case.
type Address = address.Address

// Fingerprint identifies a user's OpenPGP key, and with it the user. It stays
// the same when the user's addresses change.
type Fingerprint = cert.Fingerprint

// Network says how relays are reached and which certificates are trusted.
type Network = network.Network

// Clock is the time that protocol timers run on.
type Clock = clock.Clock

// LoadNetwork returns the local network that a network.json file describes.
func LoadNetwork(path string) (*Network, error) { return network.Load(path) }

// Profile is an open profile. It is safe for concurrent use.
type Profile struct {
	Options types.Options
	Network *network.Network
	Clock   *clock.Clock
	Logger  *slog.Logger

	Store    *store.Store
	Identity *cert.Identity
	// DeviceID is the ID under which the profile was opened. GetDeviceID returns the current one.
	DeviceID api.ID
	Name     string

	HTTPTransport *http.Transport
	Tunnels       *fetch.Tunnels
	API           *api.Client
	Submitter     *submit.Submitter
	// LoginGuard, unless nil, implements VerifyLogin. Set it before use.
	LoginGuard func(context.Context, api.Credentials) error

	transport       http.RoundTripper
	keyPins         keyPins
	currentDeviceID atomic.Pointer[api.ID]
	// eventMutex is held during Options.OnEvent.
	eventMutex sync.Mutex
	// nextEvent is the result of WatchEventLog, or nil.
	nextEvent      chan struct{}
	nextEventMutex sync.Mutex
}

// New returns a Profile that has no store and no key yet.
func New(options types.Options) *Profile {
	c := &Profile{Options: options, Network: options.Network, Clock: options.Clock, Logger: options.Logger}
	if c.Network == nil {
		c.Network = network.Public(network.PublicOptions{})
	}
	c.keyPins = keyPins{profile: c, unstored: make(map[string]string)}
	c.Network = c.Network.WithKeyPins(&c.keyPins).WithOwnHistory()
	if c.Clock == nil {
		c.Clock = c.Network.Clock()
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	c.HTTPTransport = c.Network.NewHTTPTransport()
	c.Tunnels = &fetch.Tunnels{Fallback: guardingTransport{c, sharingTransport{c.HTTPTransport}}, SelectRoute: selectRoute}
	var transport http.RoundTripper = c.Tunnels
	if options.WrapHTTPTransport != nil {
		transport = options.WrapHTTPTransport(transport)
	}
	c.transport = skippingTransport{transport}
	c.API = api.NewClient(c.transport)
	c.Submitter = submit.New(c.Network)
	c.Submitter.Tunnel = c.callOpenConnection
	return c
}

// maxTunneledUploadBytes suffices for about 500 contacts, and delays mail by 5 s at 100 kbit/s.
const maxTunneledUploadBytes = 64 << 10

type asyncRouteKey struct{}

// WithAsyncRoute returns a context whose requests do not delay later ones on the same IMAP connection.
// Each costs the relay a goroutine.
func WithAsyncRoute(ctx context.Context) context.Context {
	return context.WithValue(ctx, asyncRouteKey{}, true)
}

// selectRoute tunnels the frequent requests, none of which is a long poll.
func selectRoute(request *http.Request) fetch.Route {
	path := request.URL.Path
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(path, prefix) }
	switch {
	case api.IsLocalRead(request):
		return fetch.RouteOrdered
	case path == api.PathRecordExchange, path == api.PathDeliveries, request.Context().Value(asyncRouteKey{}) != nil,
		path == api.PathUploads && request.Method == http.MethodPut && request.ContentLength <= maxTunneledUploadBytes:
		return fetch.RouteAsync
	case path == api.PathUploads && request.Method == http.MethodGet,
		slices.ContainsFunc([]string{api.PathInfo, api.PathDevices, api.PathDrain, api.PathFetchedIDs}, hasPrefix):
		return fetch.RouteOrdered
	}
	return fetch.RouteFallback
}

// Close releases the profile and the connections. Calls in progress, Run among
// them, must have returned.
func (c *Profile) Close() error {
	c.Submitter.Close()
	c.HTTPTransport.CloseIdleConnections()
	return c.Store.Close()
}

// Fingerprint returns the fingerprint of the user's key.
func (c *Profile) Fingerprint() Fingerprint { return c.Identity.Fingerprint() }

// ListAddresses returns the user's current addresses, newest first. There is
// always at least one.
func (c *Profile) ListAddresses() ([]Address, error) {
	certificate, err := Read(c, GetOwnCertificate)
	if err != nil {
		return nil, err
	}
	return certificate.RelayList().Addresses, nil
}

// Read returns the result of read on a snapshot of the profile.
func Read[Result any](c *Profile, read func(*store.Tx) (Result, error)) (result Result, err error) {
	err = c.Store.View(context.Background(), func(tx *store.Tx) (err error) {
		result, err = read(tx)
		return err
	})
	return result, err
}

// GetOwnCertificate returns the user's current certificate.
func GetOwnCertificate(tx *store.Tx) (*cert.Certificate, error) {
	encoded, err := tx.GetOwnCertificate()
	if err != nil {
		return nil, err
	}
	return cert.ParseTrusted(encoded)
}
