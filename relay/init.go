package relay

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/textfile"
)

// InitOptions are the inputs of Init. Only Domain is required.
type InitOptions struct {
	Domain string
	// Listen replaces the standard mail ports, unless it is the zero value.
	Listen ListenConfig
	// CertificatePEM and KeyPEM are the TLS certificate chain and its key. If
	// they are empty, the relay needs ACME or the files before its first start.
	CertificatePEM, KeyPEM []byte
	// DKIMKeyPEM is the DKIM private key. If it is empty, Init generates one,
	// which takes about 0.1 s.
	DKIMKeyPEM []byte
	// Configure, if set, edits the configuration before it is written.
	Configure func(*Config)
}

// Init creates directory and writes the configuration file and the keys into
// it. It fails if the directory already has a configuration file.
func Init(directory string, options InitOptions) (Config, error) {
	config := NewConfig(directory, options.Domain)
	if options.Listen != (ListenConfig{}) {
		config.Listen = options.Listen
	}
	if options.Configure != nil {
		options.Configure(&config)
	}
	if err := config.validate(); err != nil {
		return Config{}, err
	}
	if err := checkDomainIsName(config.Domain); err != nil {
		return Config{}, err
	}
	if err := checkHoldsNoRelay(directory); err != nil {
		return Config{}, err
	}
	configText, err := toml.Marshal(config)
	if err != nil {
		return Config{}, err
	}
	if len(options.DKIMKeyPEM) == 0 {
		if options.DKIMKeyPEM, err = GenerateDKIMKey(); err != nil {
			return Config{}, err
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Config{}, err
	}
	// The configuration file is last, so that an interrupted Init can be repeated.
	for _, file := range []struct {
		name    string
		content []byte
	}{
		{config.DKIM.KeyFile, options.DKIMKeyPEM},
		{config.TLS.CertificateFile, options.CertificatePEM},
		{config.TLS.KeyFile, options.KeyPEM},
		{ConfigFileName, configText},
	} {
		if len(file.content) == 0 {
			continue
		}
		if err := atomicfile.Write(config.resolvePath(file.name), file.content, 0o600); err != nil {
			return Config{}, err
		}
	}
	return config, nil
}

// checkDomainIsName refuses an IP address in any notation. No top-level domain is numeric (RFC 3696 section 2).
func checkDomainIsName(domain string) error {
	if lastLabel := domain[strings.LastIndex(domain, ".")+1:]; strings.Trim(lastLabel, "0123456789]") == "" {
		return fmt.Errorf("domain is the IP address %s, expected a DNS name: a relay needs one for its certificate and its DKIM record", domain)
	}
	return nil
}

func checkHoldsNoRelay(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, ConfigFileName)); err == nil {
		return fmt.Errorf("%s already holds a relay; edit its %s or choose another directory", directory, ConfigFileName)
	}
	return nil
}

// GenerateDKIMKey returns a new private key for InitOptions.DKIMKeyPEM.
func GenerateDKIMKey() ([]byte, error) { return mailauth.GenerateKey() }

// ReadDKIMRecord returns the DNS TXT record that publishes the DKIM key.
func (c *Config) ReadDKIMRecord() (name, value string, err error) {
	signer, err := c.loadSigner()
	if err != nil {
		return "", "", err
	}
	name, value = signer.GetRecord()
	return name, value, nil
}

func (c *Config) loadSigner() (*mailauth.Signer, error) {
	keyPEM, err := textfile.Read(c.resolvePath(c.DKIM.KeyFile))
	if err != nil {
		return nil, fmt.Errorf("dkim.key_file: %w", err)
	}
	signer, err := mailauth.NewSigner(c.Domain, c.DKIM.Selector, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("dkim.key_file: %w", err)
	}
	return signer, nil
}
