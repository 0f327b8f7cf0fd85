package account

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/crypto/argon2"
	"golang.org/x/sync/semaphore"

	"example.org/vostok/internal/relay/store"
)

// Password lengths in bytes.
const (
	minPasswordLength = 9
	maxPasswordLength = 1024
)

const (
	saltLength          = 16
	argon2Iterations    = 2
	argon2MemoryKiB     = 19 * 1024
	maxConcurrentHashes = 2 // bounds the memory and the cores that logins take
	// confirmationGenerationSize bounds the remembered passwords to about 20 MiB.
	confirmationGenerationSize = 200_000
)

// scheme identifies a password hash with its parameters. Its values are stored
// on disk.
type scheme byte

const (
	schemeSHA256 scheme = 1 + iota
	schemeArgon2id
	// schemeCrypt has an imported SHA-512 crypt string as its digest.
	schemeCrypt
	// schemeIssued has no hash. It stands for any password that the relay has issued for the address.
	schemeIssued
)

// verifier is a salted password hash.
type verifier struct {
	scheme scheme
	salt   []byte
	digest []byte
}

// hasher computes password hashes. It remembers the passwords that a slow hash has
// confirmed, as keyed digests, so that only the first login of an app is slow.
type hasher struct {
	slots *semaphore.Weighted
	key   []byte

	mutex               sync.Mutex
	confirmed, previous map[[sha256.Size]byte]bool
}

func newHasher() *hasher {
	return &hasher{slots: semaphore.NewWeighted(maxConcurrentHashes), key: []byte(rand.Text())}
}

func (h *hasher) newVerifier(ctx context.Context, hashScheme scheme, password string) (result verifier, err error) {
	result = verifier{scheme: hashScheme, salt: make([]byte, saltLength)}
	if _, err = rand.Read(result.salt); err == nil {
		result.digest, err = h.computeDigest(ctx, result, password)
	}
	if err == nil {
		h.recordConfirmation(result, password)
	}
	return result, err
}

func (h *hasher) checkPassword(ctx context.Context, expected verifier, password string) error {
	if h.isConfirmed(expected, password) {
		return nil
	}
	digest, err := h.computeDigest(ctx, expected, password)
	if err != nil {
		return err
	}
	if subtle.ConstantTimeCompare(digest, expected.digest) != 1 {
		return ErrWrongPassword
	}
	h.recordConfirmation(expected, password)
	return nil
}

func (h *hasher) computeConfirmation(expected verifier, password string) [sha256.Size]byte {
	mac := hmac.New(sha256.New, h.key)
	mac.Write(store.NewEncoder(1).PutBytes(expected.digest).PutString(password).Bytes())
	return [sha256.Size]byte(mac.Sum(nil))
}

func (h *hasher) isConfirmed(expected verifier, password string) bool {
	if expected.scheme == schemeSHA256 {
		return false
	}
	confirmation := h.computeConfirmation(expected, password)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.confirmed[confirmation] || h.previous[confirmation]
}

func (h *hasher) recordConfirmation(expected verifier, password string) {
	if expected.scheme == schemeSHA256 {
		return
	}
	confirmation := h.computeConfirmation(expected, password)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.confirmed == nil || len(h.confirmed) >= confirmationGenerationSize {
		h.confirmed, h.previous = map[[sha256.Size]byte]bool{}, h.confirmed
	}
	h.confirmed[confirmation] = true
}

func (h *hasher) computeDigest(ctx context.Context, parameters verifier, password string) ([]byte, error) {
	switch parameters.scheme {
	case schemeSHA256:
		digest := sha256.Sum256(slices.Concat(parameters.salt, []byte(password)))
		return digest[:], nil
	case schemeArgon2id, schemeCrypt:
		if err := h.slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.slots.Release(1)
		if parameters.scheme == schemeCrypt {
			if isMatch, err := matchCryptHash(parameters.digest, password); !isMatch {
				return []byte("mismatch"), err
			}
			return parameters.digest, nil
		}
		return argon2.IDKey([]byte(password), parameters.salt, argon2Iterations, argon2MemoryKiB, 1, sha256.Size), nil
	default:
		return nil, fmt.Errorf("unknown password hash scheme %d", parameters.scheme)
	}
}
