package mailauth

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"sync/atomic"
	"time"
)

const (
	ed25519SelectorSuffix = "-ed25519"
	ed25519KeyContext     = "vostok dkim ed25519 v1"
	// recordCheckInterval is the time between two lookups of the relay's own record.
	recordCheckInterval = 5 * time.Minute
	recordCheckTimeout  = 2 * time.Second
)

// deriveEd25519Signer derives the key from the secret of the first key, so that a relay has one key
// file to back up and to share between its nodes.
func (s *Signer) deriveEd25519Signer(secret []byte) (*Signer, error) {
	seed, err := hkdf.Key(sha256.New, secret, nil, ed25519KeyContext, ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	private := ed25519.NewKeyFromSeed(seed)
	derived := &Signer{options: s.options, keyType: "ed25519", publicKey: private.Public().(ed25519.PublicKey)}
	derived.options.Selector, derived.options.Signer = s.options.Selector+ed25519SelectorSuffix, private
	return derived, nil
}

// GetEd25519Signer returns the signer of the relay's second key (RFC 8463), which
// signs over 10 times as fast. Vostok and chatmail relays verify it, but many other mail
// servers do not.
func (s *Signer) GetEd25519Signer() *Signer { return s.ed25519 }

// KeySelector chooses the Ed25519 key while DNS publishes it, and else the RSA key.
// It is safe for concurrent use.
type KeySelector struct {
	Signer    *Signer
	LookupTXT LookupTXT
	// PropagationDelay is how long the record must have been visible here, so that
	// the domain's other name servers have it too.
	PropagationDelay time.Duration

	state atomic.Pointer[recordState]
}

type recordState struct {
	checkedAt time.Time
	// publishedSince is zero unless the record was found.
	publishedSince time.Time
}

// SelectSigner looks the record up once per recordCheckInterval.
func (k *KeySelector) SelectSigner(ctx context.Context) *Signer {
	state, now := k.state.Load(), time.Now()
	if state == nil || now.Sub(state.checkedAt) >= recordCheckInterval {
		// Concurrent callers meanwhile use RSA, which is always valid.
		if next := (&recordState{checkedAt: now}); k.state.CompareAndSwap(state, next) {
			next = &recordState{checkedAt: now}
			if k.isPublished(ctx) {
				if next.publishedSince = now; state != nil && !state.publishedSince.IsZero() {
					next.publishedSince = state.publishedSince
				}
			}
			k.state.Store(next)
		}
		state = k.state.Load()
	}
	if state.publishedSince.IsZero() || state.checkedAt.Sub(state.publishedSince) < k.PropagationDelay {
		return k.Signer
	}
	return k.Signer.ed25519
}

func (k *KeySelector) isPublished(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, recordCheckTimeout)
	defer cancel()
	name, _ := k.Signer.ed25519.GetRecord()
	// Relays of earlier releases try only one record, and their order is arbitrary.
	keys, err := lookupKeys(ctx, name, k.LookupTXT)
	return err == nil && len(keys) == 1 && keys[0]["k"] == "ed25519" && keys[0]["p"] == base64.StdEncoding.EncodeToString(k.Signer.ed25519.publicKey)
}
