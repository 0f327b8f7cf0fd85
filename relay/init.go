package relay

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
)

// InitOptions are the inputs of Init. Only Domain is required.
type InitOptions struct {
	Domain string
	// Listen replaces the standard mail ports, unless it is the zero value.
	Listen ListenConfig
	// CertificatePEM and KeyPEM are the TLS certificate chain and its key. If
	// they are empty, the operator supplies the files before the first start.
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
	if _, err := os.Stat(config.resolvePath(ConfigFileName)); err == nil {
		return Config{}, fmt.Errorf("%s already holds a relay; edit its %s or choose another directory", directory, ConfigFileName)
	}
	configText, err := toml.Marshal(config)
	if err != nil {
		return Config{}, err
	}
	if len(options.DKIMKeyPEM) == 0 {
		if options.DKIMKeyPEM, err = GenerateDKIMKey(); err != nil {
			return Config{}, fmt.Errorf("generate DKIM key: %w", err)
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
		if err := writePrivateFile(config.resolvePath(file.name), file.content); err != nil {
			return Config{}, err
		}
	}
	return config, nil
}

// writePrivateFile durably writes a file that only its owner can read.
func writePrivateFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GenerateDKIMKey returns a new private key for InitOptions.DKIMKeyPEM.
func GenerateDKIMKey() ([]byte, error) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}

// ReadDKIMRecord returns the DNS TXT record that publishes the DKIM key.
func (c *Config) ReadDKIMRecord() (name, value string, err error) {
	content, err := os.ReadFile(c.resolvePath(c.DKIM.KeyFile))
	if err != nil {
		return "", "", err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return "", "", errors.New("dkim.key_file holds no PEM block")
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return "", "", err
	}
	rsaKey, ok := key.(*rsa.PrivateKey)
	if !ok {
		return "", "", errors.New("dkim.key_file holds no RSA key")
	}
	public, err := x509.MarshalPKIXPublicKey(rsaKey.Public())
	return c.DKIM.Selector + "._domainkey." + c.Domain, "v=DKIM1; k=rsa; p=" + base64.StdEncoding.EncodeToString(public), err
}
