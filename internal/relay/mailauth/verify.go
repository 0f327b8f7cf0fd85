package mailauth

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"

	"github.com/emersion/go-msgauth/dkim"
)

// maxSignatures bounds the key lookups and RSA operations for one message.
const maxSignatures = 4

// ErrKeyUnavailable reports that the lookup of a signing key failed in a way
// that a retry may resolve.
var ErrKeyUnavailable = errors.New("DKIM key lookup failed temporarily")

// LookupTXT resolves DNS TXT records. It reports a name that does not exist
// with a *net.DNSError whose IsNotFound is true; other errors are temporary.
type LookupTXT func(ctx context.Context, name string) ([]string, error)

// Verify returns nil if message has a valid signature by exactly domain.
func Verify(ctx context.Context, message []byte, domain string, lookupTXT LookupTXT) error {
	var lookupFailed atomic.Bool
	verifications, err := dkim.VerifyWithOptions(bytes.NewReader(message), &dkim.VerifyOptions{
		MaxVerifications: maxSignatures,
		LookupTXT: func(name string) ([]string, error) {
			name = strings.ToLower(name)
			if !strings.HasSuffix(name, "._domainkey."+domain) {
				return nil, errors.New("signature is by another domain")
			}
			records, err := lookupTXT(ctx, name)
			if dnsError, ok := errors.AsType[*net.DNSError](err); err != nil && (!ok || !dnsError.IsNotFound) {
				lookupFailed.Store(true)
			}
			return records, err
		},
	})
	if err != nil && !errors.Is(err, dkim.ErrTooManySignatures) {
		return fmt.Errorf("read DKIM signatures: %w", err)
	}
	failure := fmt.Errorf("no DKIM signature by %s", domain)
	for _, verification := range verifications {
		if !strings.EqualFold(verification.Domain, domain) {
			continue
		}
		if verification.Err == nil {
			return nil
		}
		failure = fmt.Errorf("invalid signature by %s: %w", domain, verification.Err)
	}
	if lookupFailed.Load() {
		return ErrKeyUnavailable
	}
	return failure
}
