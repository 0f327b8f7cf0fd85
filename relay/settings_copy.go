package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/relay/certificate"
)

// listKeyFiles returns the options that name a key or a certificate.
func (c *Config) listKeyFiles() []*string {
	return []*string{&c.DKIM.KeyFile, &c.TLS.CertificateFile, &c.TLS.KeyFile, &c.TLS.ACMECAFile, &c.Apps.TURNSecretFile}
}

// copyKeyFiles copies those keys and certificates that are in the relay's directory to
// directory. It skips missing ones.
func (c *Config) copyKeyFiles(directory string) error {
	for _, name := range append(c.listKeyFiles(), new(savedCertificateFileName)) {
		if !filepath.IsLocal(*name) {
			continue
		}
		if err := copySmallFile(c.resolvePath(*name), filepath.Join(directory, *name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func copySmallFile(sourcePath, targetPath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(targetPath), 0o700), atomicfile.Write(targetPath, content, 0o600))
}

// copyUsableSettings copies the configuration file, the keys and the seal to directory, and
// returns an error unless the relay could start with them. A running relay may have
// started with other contents.
func (c *Config) copyUsableSettings(directory string) error {
	content, err := os.ReadFile(c.resolvePath(ConfigFileName))
	if err != nil {
		return err
	}
	copied, err := parseConfig(c.Directory, content)
	if err == nil && copied.Domain != c.Domain {
		err = fmt.Errorf("domain is %s, but the store belongs to %s", copied.Domain, c.Domain)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.resolvePath(ConfigFileName), err)
	}
	if err := errors.Join(copied.copyKeyFiles(directory), atomicfile.Write(filepath.Join(directory, ConfigFileName), content, 0o600)); err != nil {
		return err
	}
	if err := copySmallFile(c.resolvePath(sealFileName), filepath.Join(directory, sealFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range copied.listKeyFiles() {
		if !filepath.IsLocal(*name) { // It was not copied.
			if *name, err = filepath.Abs(c.resolvePath(*name)); err != nil {
				return err
			}
		}
	}
	copied.Directory = directory
	if _, err := copied.loadSigner(); err != nil || copied.TLS.ACMEDirectory != "" {
		return err
	}
	return copied.loadCertificateFiles(certificate.NewManager(certificate.Options{
		Domain: copied.Domain, SavedPath: copied.resolvePath(savedCertificateFileName), Logger: slog.New(slog.DiscardHandler),
	}))
}
