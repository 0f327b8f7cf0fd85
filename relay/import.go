package relay

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/importer"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

// ImportOptions say what Import takes over.
type ImportOptions struct {
	// MailboxesDirectory has one subdirectory per address.
	MailboxesDirectory string
	// DKIMKeyFile, unless empty, is a PEM file named SELECTOR.private. It replaces the relay's key until that has served accounts.
	DKIMKeyFile string
	// ReportProgress, unless nil, is called after each mailbox, one call at a time.
	ReportProgress func(doneCount, totalCount int)
}

// ImportSummary is the result of Import.
type ImportSummary struct {
	importer.Summary
	// DKIMSelector is empty unless a key was imported.
	DKIMSelector string `json:"dkim_selector,omitempty"`
	// KeepsDKIMKey is true if the relay has served accounts with another key than the named one, which therefore stays.
	KeepsDKIMKey bool `json:"keeps_dkim_key,omitempty"`
}

// offlineRelay is the store of a stopped one-node relay, with its accounts and mailboxes.
type offlineRelay struct {
	store       *store.Store
	expiryClock *clock.Clock
	accounts    *account.Service
	mailboxes   *mailbox.Service
}

// useOfflineRelay opens the relay of config for the duration of use.
func useOfflineRelay(ctx context.Context, config Config, use func(offlineRelay) error) (err error) {
	var relay offlineRelay
	if relay.store, err = openStore(ctx, config, Options{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, relay.store.Close()) }()
	if relay.expiryClock, err = loadExpiryClock(ctx, relay.store, clock.System()); err != nil {
		return err
	}
	relay.accounts = account.New(account.Dependencies{Store: relay.store, Clock: relay.expiryClock, Domain: config.Domain})
	relay.mailboxes = mailbox.New(mailbox.Dependencies{Store: relay.store, Accounts: relay.accounts, Clock: clock.System(), ExpiryClock: relay.expiryClock})
	if err := relay.mailboxes.Load(ctx); err != nil {
		return err
	}
	return use(relay)
}

// readOfflineRelay is useOfflineRelay for a command that only reads. Of a store of an
// earlier release it converts a checkpoint.
func readOfflineRelay(ctx context.Context, config Config, read func(offlineRelay) error) (err error) {
	database, err := openUnconvertedStore(ctx, config, Options{})
	if err != nil {
		return err
	}
	if database.GetDisk().HasPreviousFormat() {
		if config.Directory, err = createCheckpointDirectory(config); err == nil {
			defer func() { err = errors.Join(err, os.RemoveAll(config.Directory)) }()
			_, err = database.GetDisk().Checkpoint(ctx, config.resolvePath(storeDirectoryName))
		}
	}
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	return useOfflineRelay(ctx, config, read)
}

// Import copies the accounts, mail and push tokens of a stock chatmail relay into the
// stopped one-node relay in directory. Calling it again resumes an interrupted import,
// or copies what has changed. It does not modify the source.
func Import(ctx context.Context, directory string, options ImportOptions) (summary ImportSummary, err error) {
	config, err := LoadConfig(directory)
	if err != nil {
		return summary, err
	}
	var keyPEM []byte
	if options.DKIMKeyFile != "" {
		if summary.DKIMSelector, keyPEM, err = readForeignDKIMKey(config.Domain, options.DKIMKeyFile); err != nil {
			return summary, err
		}
	}
	err = useOfflineRelay(ctx, config, func(relay offlineRelay) (err error) {
		var hasServed bool
		if hasServed, err = relay.hasServedAccounts(ctx); err != nil {
			return err
		}
		summary.Summary, err = importer.Run(ctx, importer.Options{
			Directory: options.MailboxesDirectory, Store: relay.store, Accounts: relay.accounts, Mailboxes: relay.mailboxes,
			Clock: clock.System(), ExpiryClock: relay.expiryClock, MaxMessageBytes: config.Limits.MessageBytes, ReportProgress: options.ReportProgress,
		})
		if err != nil || keyPEM == nil {
			return err
		}
		if !hasServed {
			return installDKIMKey(config, summary.DKIMSelector, keyPEM)
		}
		current, _ := os.ReadFile(config.resolvePath(config.DKIM.KeyFile)) // An unreadable key stays too.
		if !bytes.Equal(current, keyPEM) || config.DKIM.Selector != summary.DKIMSelector {
			summary.DKIMSelector, summary.KeepsDKIMKey = "", true
		}
		return nil
	})
	return summary, err
}

// hasServedAccounts reports whether issued credentials or copies on the witnesses may depend on the DKIM key.
func (r offlineRelay) hasServedAccounts(ctx context.Context) (hasServed bool, _ error) {
	err := r.store.View(ctx, func(reader store.Reader) error {
		lastRun, uptimeErr := uptime.Load(reader)
		isEmpty, err := account.IsTableEmpty(reader)
		hasServed = !lastRun.SavedAt.IsZero() && !isEmpty
		return errors.Join(uptimeErr, err)
	})
	return hasServed, err
}

// readForeignDKIMKey returns the key as PKCS #8. OpenDKIM and older OpenSSL write PKCS #1.
func readForeignDKIMKey(domain, path string) (selector string, keyPEM []byte, err error) {
	selector, hasSuffix := strings.CutSuffix(filepath.Base(path), ".private")
	if !hasSuffix || mailauth.CheckSelector(selector) != nil {
		return "", nil, fmt.Errorf("DKIM key file is named %q, expected SELECTOR.private", filepath.Base(path))
	}
	if keyPEM, err = os.ReadFile(path); err != nil {
		return "", nil, fmt.Errorf("read DKIM key: %w", err)
	}
	if block, _ := pem.Decode(keyPEM); block != nil && block.Type == "RSA PRIVATE KEY" {
		key, err := x509.ParsePKCS1PrivateKey(block.Bytes)
		if err == nil {
			block.Bytes, err = x509.MarshalPKCS8PrivateKey(key)
		}
		if err != nil {
			return "", nil, fmt.Errorf("%s: %w", path, err)
		}
		keyPEM = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: block.Bytes})
	}
	if _, err := mailauth.NewSigner(domain, selector, keyPEM); err != nil {
		return "", nil, fmt.Errorf("%s: %w", path, err)
	}
	return selector, keyPEM, nil
}

// installDKIMKey keeps the operator's comments and other options in the configuration
// file, and the previous key in its own file.
func installDKIMKey(config Config, selector string, keyPEM []byte) error {
	path, keyFile := config.resolvePath(ConfigFileName), "dkim-"+selector+".key"
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	section := fmt.Sprintf("[dkim]\nselector = %q\nkey_file = %q\n", selector, keyFile)
	var edited []byte
	var isInSection, hasSection bool
	for line := range bytes.Lines(content) {
		trimmed := bytes.TrimSpace(line)
		if bytes.HasPrefix(trimmed, []byte("[")) {
			if isInSection = bytes.HasPrefix(trimmed, []byte("[dkim]")); isInSection {
				line, hasSection = []byte(section), true
			}
		} else if isInSection && len(trimmed) > 0 {
			continue
		}
		edited = append(edited, line...)
	}
	if !hasSection {
		edited = append(edited, "\n"+section...)
	}
	if _, err := parseConfig(config.Directory, edited); err != nil {
		return fmt.Errorf("cannot set the DKIM key in %s: %w", path, err)
	}
	if err := atomicfile.Write(config.resolvePath(keyFile), keyPEM, 0o600); err != nil {
		return err
	}
	return atomicfile.Write(path, edited, 0o600)
}
