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

// ACMEOptions configure an ACME source.
type ACMEOptions struct {
	Domain string
	// Manager is offered each certificate.
	Manager *Manager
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

// ACME obtains and renews the certificate by itself. It keeps
// the account and the certificate in the store, so that a backup has them and
// all nodes of a relay share them.
type ACME struct {
	options ACMEOptions
	current atomic.Pointer[acmeSession]
}

// acmeSession is certmagic on one store.
type acmeSession struct {
	cache  *certmagic.Cache
	config *certmagic.Config
}

// NewACME returns an ACME client that does nothing before Attach.
func NewACME(options ACMEOptions) *ACME { return &ACME{options: options} }

// GetChallengeConfig returns the configuration that answers hello if it is an
// ACME challenge (RFC 8737), and otherwise nil.
func (a *ACME) GetChallengeConfig(hello *tls.ClientHelloInfo) *tls.Config {
	current := a.current.Load()
	if current == nil || !slices.Equal(hello.SupportedProtos, []string{challengeProtocol}) {
		return nil
	}
	return &tls.Config{GetCertificate: current.config.GetCertificate, NextProtos: hello.SupportedProtos, MinVersion: tls.VersionTLS12}
}

// Attach offers the stored certificate to the Manager, and returns the function
// that keeps it current until its context is done. Only one such function may run
// at a time.
func (a *ACME) Attach(ctx context.Context, database *store.Store) func(context.Context) error {
	current := a.newSession(database)
	a.offerStored(ctx, current)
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
func (m *acmeSession) obtainCertificate(ctx context.Context, domain string) error {
	// certmagic stores the key and the chain separately, so a power loss between
	// the two leaves a pair that it neither loads nor replaces.
	if pem, err := m.readStored(ctx, domain); err == nil {
		if _, err := parsePair(pem); err != nil {
			if err := m.config.Storage.Delete(ctx, certmagic.StorageKeys.CertsSitePrefix(m.getIssuerKey(), domain)); err != nil {
				return err
			}
		}
	}
	// It does nothing if the store has a certificate, and retries by itself.
	if err := m.config.ObtainCertAsync(ctx, domain); err != nil {
		return err
	}
	if _, err := m.config.CacheManagedCertificate(ctx, domain); err != nil {
		return err
	}
	return m.cache.RenewManagedCertificates(ctx)
}

func (m *acmeSession) getIssuerKey() string { return m.config.Issuers[0].IssuerKey() }

func (m *acmeSession) readStored(ctx context.Context, domain string) ([]byte, error) {
	certificatePEM, certificateErr := m.config.Storage.Load(ctx, certmagic.StorageKeys.SiteCert(m.getIssuerKey(), domain))
	keyPEM, keyErr := m.config.Storage.Load(ctx, certmagic.StorageKeys.SitePrivateKey(m.getIssuerKey(), domain))
	return JoinPEM(certificatePEM, keyPEM), errors.Join(certificateErr, keyErr)
}

// offerStored does nothing while the store has no certificate.
func (a *ACME) offerStored(ctx context.Context, current *acmeSession) {
	if pem, err := current.readStored(ctx, a.options.Domain); err == nil {
		a.options.Manager.Offer(pem, nil)
	}
}

func (a *ACME) newSession(database *store.Store) *acmeSession {
	// certmagic's own log is replaced by handleEvent: it holds clients' IP addresses.
	silent := zap.NewNop()
	configured := make(chan struct{})
	defer close(configured)
	current := &acmeSession{}
	current.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) {
			<-configured
			return current.config, nil
		},
		RenewCheckInterval: a.options.Clock.ToRealDuration(certmagic.DefaultRenewCheckInterval),
		Logger:             silent,
	})
	current.config = certmagic.New(current.cache, certmagic.Config{
		Storage: newStorage(database), Logger: silent, OnEvent: a.handleEvent, OCSP: certmagic.OCSPConfig{DisableStapling: true},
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

func (a *ACME) handleEvent(ctx context.Context, event string, data map[string]any) error {
	switch event {
	case "cert_obtained":
		a.options.Logger.Info("obtained a TLS certificate", "renewal", data["renewal"])
		a.offerStored(ctx, a.current.Load())
	case "cert_failed":
		a.options.Logger.Error("cannot obtain a TLS certificate; retrying", "renewal", data["renewal"], "error", data["error"])
	}
	return nil
}
