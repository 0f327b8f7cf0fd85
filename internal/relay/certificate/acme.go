package certificate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/caddyserver/certmagic"
	"go.uber.org/zap"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

const (
	// challengeProtocol is the ALPN identifier of RFC 8737.
	challengeProtocol = "acme-tls/1"
	// retryDelay follows a failure that certmagic does not retry.
	retryDelay = 15 * time.Minute
)

// ErrNoCertificate means that the authority has not issued a certificate yet.
var ErrNoCertificate = errors.New("the relay has no TLS certificate yet")

// ACMEOptions configure an ACME source.
type ACMEOptions struct {
	Domain string
	// DirectoryURL names the authority. Using it accepts its terms of service.
	DirectoryURL string
	// Email is optional, and is given to the authority.
	Email string
	// Roots verify the authority's own server. Nil means the system's.
	Roots *x509.CertPool
	// GetHTTPSAddress returns the local address of the relay's HTTPS socket, on
	// which the authority's challenges arrive.
	GetHTTPSAddress func() *net.TCPAddr
	Clock           *clock.Clock
	Logger          *slog.Logger
}

// ACME is the Source that obtains and renews the certificate by itself. It keeps
// the account and the certificate in the store, so that a backup has them and
// all nodes of a relay share them.
type ACME struct {
	options ACMEOptions
	current atomic.Pointer[manager]
}

// manager is certmagic on one store.
type manager struct {
	cache  *certmagic.Cache
	config *certmagic.Config
}

// NewACME returns a source that has no certificate before Attach.
func NewACME(options ACMEOptions) *ACME { return &ACME{options: options} }

// GetCertificate implements Source.
func (a *ACME) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	var cached []certmagic.Certificate
	if current := a.current.Load(); current != nil {
		cached = current.cache.AllMatchingCertificates(a.options.Domain)
	}
	if len(cached) == 0 {
		return nil, ErrNoCertificate
	}
	latest := slices.MaxFunc(cached, func(first, second certmagic.Certificate) int {
		return first.Leaf.NotAfter.Compare(second.Leaf.NotAfter)
	})
	return &latest.Certificate, nil
}

// GetChallengeConfig implements Source.
func (a *ACME) GetChallengeConfig(hello *tls.ClientHelloInfo) *tls.Config {
	current := a.current.Load()
	if current == nil || !slices.Equal(hello.SupportedProtos, []string{challengeProtocol}) {
		return nil
	}
	return &tls.Config{GetCertificate: current.config.GetCertificate, NextProtos: hello.SupportedProtos, MinVersion: tls.VersionTLS12}
}

// Attach implements Source.
func (a *ACME) Attach(ctx context.Context, database *store.Store) func(context.Context) error {
	current := a.newManager(database)
	// A failure only means that the function below has to obtain a certificate.
	_, _ = current.config.CacheManagedCertificate(ctx, a.options.Domain)
	a.current.Store(current)
	return func(ctx context.Context) error {
		defer current.cache.Stop()
		for {
			err := current.obtainCertificate(ctx, a.options.Domain)
			if err == nil || ctx.Err() != nil {
				break
			}
			a.options.Logger.Error("cannot manage the TLS certificate", "error", err, "retry_in", retryDelay)
			_ = a.options.Clock.Sleep(ctx, retryDelay) // The next attempt checks ctx.
		}
		<-ctx.Done() // From here on, the cache renews the certificate.
		return nil
	}
}

// obtainCertificate puts a certificate into the cache, and starts its renewal if
// that is due. It avoids certmagic's Sync functions, which prompt on stdin.
func (m *manager) obtainCertificate(ctx context.Context, domain string) error {
	// It does nothing if the store has a certificate, and retries by itself.
	if err := m.config.ObtainCertAsync(ctx, domain); err != nil {
		return err
	}
	if _, err := m.config.CacheManagedCertificate(ctx, domain); err != nil {
		return err
	}
	return m.cache.RenewManagedCertificates(ctx)
}

func (a *ACME) newManager(database *store.Store) *manager {
	// certmagic's own log is replaced by logEvent: it holds clients' IP addresses.
	silent := zap.NewNop()
	configured := make(chan struct{})
	defer close(configured)
	current := &manager{}
	current.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) {
			<-configured
			return current.config, nil
		},
		RenewCheckInterval: a.options.Clock.ToRealDuration(certmagic.DefaultRenewCheckInterval),
		Logger:             silent,
	})
	current.config = certmagic.New(current.cache, certmagic.Config{
		Storage: newStorage(database), Logger: silent, OnEvent: a.logEvent, OCSP: certmagic.OCSPConfig{DisableStapling: true},
	})
	// certmagic finds this address in use, and leaves the challenge to its owner.
	socket, host := a.options.GetHTTPSAddress(), ""
	if !socket.IP.IsUnspecified() {
		host = socket.IP.String()
	}
	current.config.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(current.config, certmagic.ACMEIssuer{
		CA: a.options.DirectoryURL, Email: a.options.Email, Agreed: true, TrustedRoots: a.options.Roots,
		DisableHTTPChallenge: true, DisableDistributedSolvers: true, ListenHost: host, AltTLSALPNPort: socket.Port, Logger: silent,
	})}
	return current
}

func (a *ACME) logEvent(_ context.Context, event string, data map[string]any) error {
	switch event {
	case "cert_obtained":
		a.options.Logger.Info("obtained a TLS certificate", "renewal", data["renewal"])
	case "cert_failed":
		a.options.Logger.Error("cannot obtain a TLS certificate; retrying", "renewal", data["renewal"], "error", data["error"])
	}
	return nil
}
