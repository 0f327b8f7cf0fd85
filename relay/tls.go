package relay

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/mail"
	"net/url"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/certificate"
	"example.org/vostok/internal/textfile"
)

// LetsEncryptDirectory is the ACME directory of Let's Encrypt.
const LetsEncryptDirectory = "https://acme-v02.api.letsencrypt.org/directory"

const (
	// savedCertificateFileName holds the last certificate that worked, with its key.
	savedCertificateFileName = "working-certificate.pem"
	callCertificate          = "certificate"
)

// certificateBackoff spaces failed exchanges. Max is the interval without failures.
var certificateBackoff = clock.Backoff{Initial: time.Second, Max: time.Minute}

// TLSConfig says where the certificate of the relay's domain comes from.
type TLSConfig struct {
	ACMEDirectory   string `toml:"acme_directory" comment:"URL of the ACME authority that issues the certificate; using it accepts its terms. With '', the two files below are used."`
	ACMEEmail       string `toml:"acme_email" comment:"Optional contact address for the authority."`
	ACMECAFile      string `toml:"acme_ca_file" comment:"Optional PEM trust roots for the server of a private authority."`
	CertificateFile string `toml:"certificate_file" comment:"PEM certificate chain for the domain. The relay reads it again every minute."`
	KeyFile         string `toml:"key_file" comment:"PEM private key of the certificate."`
}

func (c TLSConfig) validate() error {
	if c.ACMEDirectory == "" {
		return errors.Join(checkNotEmpty("tls.certificate_file", c.CertificateFile), checkNotEmpty("tls.key_file", c.KeyFile))
	}
	if parsed, err := url.Parse(c.ACMEDirectory); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return fmt.Errorf("tls.acme_directory is %q, expected an https URL", c.ACMEDirectory)
	}
	if _, err := mail.ParseAddress(c.ACMEEmail); err != nil && c.ACMEEmail != "" {
		return fmt.Errorf("tls.acme_email is %q, expected a mail address", c.ACMEEmail)
	}
	return nil
}

// setUpTLS loads the certificate, and sets the configuration that uses it.
func (s *Server) setUpTLS() (err error) {
	s.certificates = certificate.NewManager(certificate.Options{
		Domain: s.config.Domain, Roots: s.options.Network.TLSConfig(s.config.Domain).RootCAs,
		SavedPath: s.config.resolvePath(savedCertificateFileName), Logger: s.options.Logger,
	})
	s.tlsConfig = &tls.Config{GetCertificate: s.certificates.GetCertificate, MinVersion: tls.VersionTLS12}
	if s.config.TLS.ACMEDirectory != "" {
		s.acme, err = s.newACME()
		return err
	}
	return s.config.loadCertificateFiles(s.certificates)
}

// loadCertificateFiles offers the files to manager, and returns an error if that then has no certificate.
func (c *Config) loadCertificateFiles(manager *certificate.Manager) error {
	if manager.OfferFiles(c.resolvePath(c.TLS.CertificateFile), c.resolvePath(c.TLS.KeyFile)); manager.GetPEM() == nil {
		return fmt.Errorf("load tls.certificate_file and tls.key_file: %w", manager.GetRefusal())
	}
	return nil
}

func (s *Server) offerCertificateFiles() {
	if s.acme == nil {
		_ = s.config.loadCertificateFiles(s.certificates) // The certificate of the start remains.
	}
}

// ReloadCertificate reads the certificate files now instead of within a minute.
func (s *Server) ReloadCertificate() {
	select {
	case s.certificateReloads <- struct{}{}:
	default:
	}
}

// maintainCertificate reloads the files, and exchanges certificates with the other
// nodes, so that a renewal on any node serves all three. It returns when ctx ends.
func (s *Server) maintainCertificate(ctx context.Context) {
	timeSource := s.options.Clock
	for failureCount := 0; ; s.offerCertificateFiles() {
		delay := certificateBackoff.Max
		if s.exchangeCertificates(ctx) != nil || s.certificates.GetPEM() == nil {
			delay, failureCount = certificateBackoff.Delay(failureCount), failureCount+1
		} else {
			failureCount = 0
		}
		// The delay is real time on a scaled clock too, and ends at a jump.
		deadline := timeSource.Now().Add(time.Duration(float64(delay) * timeSource.Scale()))
		if timeSource.WaitUntil(ctx, deadline, s.certificateReloads) != nil {
			return
		}
	}
}

func (s *Server) exchangeCertificates(ctx context.Context) (err error) {
	node := s.node.Load()
	if node == nil {
		return nil
	}
	for _, id := range node.ListPeers() {
		var theirs []byte
		err = errors.Join(err, node.Call(ctx, id, callCertificate, s.certificates.GetPEM(), &theirs))
		s.certificates.Merge(theirs)
	}
	return err
}

func (s *Server) serveCertificate(_ context.Context, theirs []byte) ([]byte, error) {
	s.certificates.Merge(theirs)
	return s.certificates.GetPEM(), nil
}

// attachACME returns the service that renews the certificate on the leader.
func (s *Server) attachACME(ctx context.Context) func(context.Context) error {
	if s.acme != nil {
		return s.acme.Attach(ctx, s.store)
	}
	return func(ctx context.Context) error {
		<-ctx.Done()
		return nil
	}
}

func (s *Server) newACME() (*certificate.ACME, error) {
	settings := s.config.TLS
	options := certificate.ACMEOptions{
		Domain: s.config.Domain, Manager: s.certificates, DirectoryURL: settings.ACMEDirectory, Email: settings.ACMEEmail, Clock: s.options.Clock, Logger: s.options.Logger,
		GetHTTPSAddress: func() *net.TCPAddr { return s.Addr(network.HTTPS).(*net.TCPAddr) },
	}
	if settings.ACMECAFile == "" {
		if s.options.Network.IsLocal() {
			return nil, errors.New("a relay on a local network cannot use a public ACME authority; set tls.acme_directory to '' and supply the certificate files")
		}
		return certificate.NewACME(options), nil
	}
	rootsPEM, err := textfile.Read(s.config.resolvePath(settings.ACMECAFile))
	if err != nil {
		return nil, fmt.Errorf("tls.acme_ca_file: %w", err)
	}
	if options.Roots = x509.NewCertPool(); !options.Roots.AppendCertsFromPEM(rootsPEM) {
		return nil, errors.New("tls.acme_ca_file holds no PEM certificate")
	}
	return certificate.NewACME(options), nil
}

// addChallenges makes the HTTPS listener's configuration answer ACME challenges.
func (s *Server) addChallenges(config *tls.Config) *tls.Config {
	if s.acme == nil {
		return config
	}
	getOtherConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if challenge := s.acme.GetChallengeConfig(hello); challenge != nil {
			return challenge, nil
		}
		return getOtherConfig(hello)
	}
	return config
}

// getCertificateExpiry returns zero while the relay has no certificate.
func (s *Server) getCertificateExpiry() time.Time {
	if current, err := s.certificates.GetCertificate(nil); err == nil {
		return current.Leaf.NotAfter
	}
	return time.Time{}
}
