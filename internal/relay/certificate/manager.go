// Package certificate supplies a relay's TLS certificate, from files, from an
// ACME certificate authority or from another node, and replaces it without a
// restart. Start at [Manager].
package certificate

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/textfile"
)

// ErrNoCertificate means that the authority has not issued a certificate yet.
var ErrNoCertificate = errors.New("the relay has no TLS certificate yet")

// Options configure a Manager.
type Options struct {
	Domain string
	// Roots are what clients trust. Nil means the system's.
	Roots *x509.CertPool
	// SavedPath is the file that holds the last working certificate with its key.
	SavedPath string
	Logger    *slog.Logger
}

// Manager chooses the certificate that a node serves. One that clients would
// refuse never replaces one that they accept, not even across a restart. It is
// safe for concurrent use.
type Manager struct {
	options Options
	current atomic.Pointer[pair]
	refusal atomic.Pointer[error]
	// lock serializes the changes, which write to the disk.
	lock chan struct{}
	// lastOffer is the argument of the last call of Offer.
	lastOffer []byte
}

// pair is a certificate chain with its key.
type pair struct {
	tls.Certificate
	pem []byte
}

func parsePair(pem []byte) (*pair, error) {
	parsed, err := tls.X509KeyPair(pem, pem)
	if err != nil {
		return nil, err
	}
	return &pair{parsed, pem}, nil
}

// JoinPEM returns the form of a chain and its key that a Manager takes.
func JoinPEM(certificatePEM, keyPEM []byte) []byte {
	return slices.Concat(certificatePEM, []byte("\n"), keyPEM)
}

// NewManager returns a Manager with the saved certificate, if there is one.
func NewManager(options Options) *Manager {
	k := &Manager{options: options, lock: make(chan struct{}, 1)}
	var saved *pair
	pem, err := textfile.Read(options.SavedPath)
	if err == nil {
		saved, err = parsePair(pem)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("cannot read the saved TLS certificate", "error", err)
	}
	k.current.Store(saved)
	return k
}

// GetCertificate returns the current certificate, whichever name the client asks
// for. hello may be nil.
func (k *Manager) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if current := k.current.Load(); current != nil {
		return &current.Certificate, nil
	}
	return nil, ErrNoCertificate
}

// GetPEM returns the current certificate with its key, or nil.
func (k *Manager) GetPEM() []byte {
	if current := k.current.Load(); current != nil {
		return current.pem
	}
	return nil
}

// Check returns why clients would refuse the current certificate, or nil.
func (k *Manager) Check() error { return k.verify(k.current.Load()) }

// GetRefusal returns why the last offered certificate is not in use, or nil.
func (k *Manager) GetRefusal() error {
	if refusal := k.refusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

func (k *Manager) verify(candidate *pair) error {
	if candidate == nil {
		return ErrNoCertificate
	}
	options := x509.VerifyOptions{DNSName: k.options.Domain, Roots: k.options.Roots, Intermediates: x509.NewCertPool(), CurrentTime: time.Now()}
	for _, encoded := range candidate.Certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("clients refuse the TLS certificate: %w", err)
		}
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := candidate.Leaf.Verify(options); err != nil {
		return fmt.Errorf("clients refuse the TLS certificate: %w", err)
	}
	return nil
}

// Offer takes the result of reading the node's own source. A certificate that is
// not valid yet can be offered again. One that was accepted before does not
// replace a newer one from another node.
func (k *Manager) Offer(pem []byte, readErr error) {
	k.lock <- struct{}{}
	defer func() { <-k.lock }()
	previous := k.GetRefusal()
	if readErr == nil && previous == nil && bytes.Equal(pem, k.lastOffer) {
		return
	}
	var candidate *pair
	err := readErr
	if k.lastOffer = pem; err == nil {
		candidate, err = parsePair(pem)
	}
	if err == nil {
		// Without a working one, some clients may still accept the operator's choice.
		if err = k.verify(candidate); err == nil || k.Check() != nil {
			k.adopt(candidate, err == nil)
		}
	}
	k.refusal.Store(&err)
	if err != nil && (previous == nil || previous.Error() != err.Error()) {
		k.options.Logger.Warn("the configured TLS certificate is unusable; keeping the previous one if that works", "error", err)
	}
}

// Merge takes another node's certificate if it works, and is newer than the
// current one or that does not work.
func (k *Manager) Merge(pem []byte) {
	k.lock <- struct{}{}
	defer func() { <-k.lock }()
	if bytes.Equal(pem, k.GetPEM()) {
		return
	}
	candidate, err := parsePair(pem)
	if err != nil || k.verify(candidate) != nil {
		return // That node reports it.
	}
	if k.Check() != nil || isNewer(candidate.Leaf, k.current.Load().Leaf) {
		k.adopt(candidate, true)
	}
}

func isNewer(first, second *x509.Certificate) bool {
	if !first.NotBefore.Equal(second.NotBefore) {
		return first.NotBefore.After(second.NotBefore)
	}
	return first.NotAfter.After(second.NotAfter)
}

func (k *Manager) adopt(next *pair, isWorking bool) {
	previous := k.current.Swap(next)
	if previous != nil && bytes.Equal(previous.pem, next.pem) {
		return
	}
	if previous != nil {
		k.options.Logger.Info("loaded a new TLS certificate", "expires", next.Leaf.NotAfter)
	}
	if isWorking {
		if err := atomicfile.Write(k.options.SavedPath, next.pem, 0o600); err != nil {
			k.options.Logger.Warn("cannot save the TLS certificate", "error", err)
		}
	}
}

// OfferFiles offers the PEM certificate chain and the key in two files.
func (k *Manager) OfferFiles(certificatePath, keyPath string) {
	certificatePEM, keyPEM, err := readFiles(certificatePath, keyPath)
	k.Offer(JoinPEM(certificatePEM, keyPEM), err)
}

// LoadFiles parses the files that OfferFiles takes.
func LoadFiles(certificatePath, keyPath string) (tls.Certificate, error) {
	certificatePEM, keyPEM, err := readFiles(certificatePath, keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificatePEM, keyPEM)
}

func readFiles(certificatePath, keyPath string) (certificatePEM, keyPEM []byte, err error) {
	certificatePEM, certificateErr := textfile.Read(certificatePath)
	keyPEM, keyErr := textfile.Read(keyPath)
	return certificatePEM, keyPEM, errors.Join(certificateErr, keyErr)
}
