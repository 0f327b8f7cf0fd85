package server

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/mail"
	"net/url"
	"os"
	"time"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/certificate"
)

// LetsEncryptDirectory is the ACME directory of Let's Encrypt.
const LetsEncryptDirectory = "https://acme-v02.api.letsencrypt.org/directory"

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

// setUpTLS sets the certificate source and the configuration that uses it.
func (s *Server) setUpTLS() (err error) {
	settings := s.config.TLS
	if settings.ACMEDirectory != "" {
		s.certificates, err = s.newACMESource()
	} else if s.certificates, err = certificate.NewFiles(
		s.config.resolvePath(settings.CertificateFile), s.config.resolvePath(settings.KeyFile), s.options.Clock, s.options.Logger,
	); err != nil {
		err = fmt.Errorf("load tls.certificate_file and tls.key_file: %w", err)
	}
	if err == nil {
		s.tlsConfig = &tls.Config{GetCertificate: s.certificates.GetCertificate, MinVersion: tls.VersionTLS12}
	}
	return err
}

func (s *Server) newACMESource() (certificate.Source, error) {
	settings := s.config.TLS
	options := certificate.ACMEOptions{
		Domain: s.config.Domain, DirectoryURL: settings.ACMEDirectory, Email: settings.ACMEEmail, Clock: s.options.Clock, Logger: s.options.Logger,
		GetHTTPSAddress: func() *net.TCPAddr { return s.Addr(network.HTTPS).(*net.TCPAddr) },
	}
	if settings.ACMECAFile == "" {
		if s.options.Network.IsLocal() {
			return nil, errors.New("a relay on a local network cannot use a public ACME authority; set tls.acme_directory to '' and supply the certificate files")
		}
		return certificate.NewACME(options), nil
	}
	rootsPEM, err := os.ReadFile(s.config.resolvePath(settings.ACMECAFile))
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
	getOtherConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if challenge := s.certificates.GetChallengeConfig(hello); challenge != nil {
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
