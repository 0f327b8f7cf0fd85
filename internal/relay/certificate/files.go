// Package certificate supplies a relay's TLS certificate, from files or from an
// ACME certificate authority, and replaces it without a restart.
package certificate

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/store"
)

// reloadInterval is the time between two reads of the files.
const reloadInterval = time.Minute

// Source is where the certificate comes from. It is safe for concurrent use.
type Source interface {
	// GetCertificate returns the current certificate, whichever name the
	// client asks for. hello may be nil.
	GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error)
	// GetChallengeConfig returns the configuration that answers hello if it is
	// an ACME challenge (RFC 8737), and otherwise nil.
	GetChallengeConfig(hello *tls.ClientHelloInfo) *tls.Config
	// Attach loads the latest certificate, and returns the function that keeps
	// it current until its context is done. Only one such function may run at a time.
	Attach(ctx context.Context, database *store.Store) (run func(context.Context) error)
}

// Files is the Source of an operator who renews the certificate in another way.
type Files struct {
	certificatePath, keyPath string
	clock                    *clock.Clock
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]
}

// NewFiles reads a PEM certificate chain and its key.
func NewFiles(certificatePath, keyPath string, timeSource *clock.Clock, logger *slog.Logger) (*Files, error) {
	loaded, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	files := &Files{certificatePath: certificatePath, keyPath: keyPath, clock: timeSource, logger: logger}
	files.current.Store(&loaded)
	return files, nil
}

// GetCertificate implements Source.
func (f *Files) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return f.current.Load(), nil
}

// GetChallengeConfig implements Source.
func (*Files) GetChallengeConfig(*tls.ClientHelloInfo) *tls.Config { return nil }

// Attach implements Source.
func (f *Files) Attach(context.Context, *store.Store) func(context.Context) error {
	f.reload()
	return func(ctx context.Context) error {
		// The interval is real time on a scaled clock too, and ends at a jump.
		for f.clock.Sleep(ctx, time.Duration(float64(reloadInterval)*f.clock.Scale())) == nil {
			f.reload()
		}
		return nil
	}
}

// reload keeps the previous certificate while the files are invalid, as they are
// when only one of the two has been replaced.
func (f *Files) reload() {
	loaded, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
	if err != nil {
		f.logger.Warn("cannot reload the TLS certificate; keeping the previous one", "error", err)
		return
	}
	if previous := f.current.Swap(&loaded); !bytes.Equal(previous.Certificate[0], loaded.Certificate[0]) {
		f.logger.Info("loaded a new TLS certificate", "expires", loaded.Leaf.NotAfter)
	}
}
