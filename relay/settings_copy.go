package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/relay/certificate"
)

// listKeyFiles returns the options that name a key or a certificate.
func (c *Config) listKeyFiles() []*string {
	return []*string{&c.DKIM.KeyFile, &c.TLS.CertificateFile, &c.TLS.KeyFile, &c.TLS.ACMECAFile, &c.Apps.TURNSecretFile}
}

// outsideKeysDirectoryName has the copies of the files that a relative path names outside the relay's directory. The
// relay uses such a copy only while the file is missing, so a certificate that another program renews stays current.
const outsideKeysDirectoryName = "outside-keys"

// formatCopiedName returns the name, within a relay's directory, of the copy of the file with the relative path name.
func formatCopiedName(name string) string {
	if filepath.IsLocal(name) {
		return name
	}
	return filepath.Join(outsideKeysDirectoryName, "file-"+url.PathEscape(filepath.Clean(name)))
}

// copyKeyFiles copies those keys and certificates that have a relative path to directory. It skips missing ones.
func (c *Config) copyKeyFiles(directory string) error {
	for _, name := range append(c.listKeyFiles(), new(savedCertificateFileName)) {
		if *name == "" || filepath.IsAbs(*name) {
			continue
		}
		if err := copySmallFile(c.resolvePath(*name), filepath.Join(directory, formatCopiedName(*name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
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
	copied.Directory = directory
	return copied.checkKeyFiles()
}

// checkKeyFiles returns an error unless a relay could start with the DKIM key and the certificate.
func (c *Config) checkKeyFiles() error {
	if _, err := c.loadSigner(); err != nil || c.TLS.ACMEDirectory != "" {
		return err
	}
	return c.loadCertificateFiles(certificate.NewManager(certificate.Options{
		Domain: c.Domain, SavedPath: c.resolvePath(savedCertificateFileName), Logger: slog.New(slog.DiscardHandler),
	}))
}
