package account

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"slices"

	"golang.org/x/crypto/argon2"
	"golang.org/x/sync/semaphore"
)

// Password lengths in bytes.
const (
	minPasswordLength = 9
	maxPasswordLength = 1024
	// generatedPasswordLength is that of 128 random bits in base64. A password
	// this long is taken to be generated, so a slow hash would add nothing.
	generatedPasswordLength = 22
)

const (
	saltLength          = 16
	argon2Iterations    = 2
	argon2MemoryKiB     = 19 * 1024
	maxConcurrentHashes = 2 // bounds the memory and the cores that logins take
)

// scheme identifies a password hash with its parameters. Its values are stored
// on disk.
type scheme byte

const (
	schemeSHA256 scheme = 1 + iota
	schemeArgon2id
)

// verifier is a salted password hash.
type verifier struct {
	scheme scheme
	salt   []byte
	digest []byte
}

type hasher struct{ slots *semaphore.Weighted }

func newHasher() *hasher { return &hasher{semaphore.NewWeighted(maxConcurrentHashes)} }

func (h *hasher) newVerifier(ctx context.Context, password string) (verifier, error) {
	if len(password) < minPasswordLength || len(password) > maxPasswordLength {
		return verifier{}, fmt.Errorf("%w: the password must have %d to %d bytes", ErrDenied, minPasswordLength, maxPasswordLength)
	}
	result := verifier{scheme: schemeArgon2id, salt: make([]byte, saltLength)}
	if len(password) >= generatedPasswordLength {
		result.scheme = schemeSHA256
	}
	_, err := rand.Read(result.salt)
	if err == nil {
		result.digest, err = h.computeDigest(ctx, result, password)
	}
	return result, err
}

func (h *hasher) checkPassword(ctx context.Context, expected verifier, password string) error {
	digest, err := h.computeDigest(ctx, expected, password)
	if err == nil && subtle.ConstantTimeCompare(digest, expected.digest) != 1 {
		return ErrWrongPassword
	}
	return err
}

func (h *hasher) computeDigest(ctx context.Context, parameters verifier, password string) ([]byte, error) {
	switch parameters.scheme {
	case schemeSHA256:
		digest := sha256.Sum256(slices.Concat(parameters.salt, []byte(password)))
		return digest[:], nil
	case schemeArgon2id:
		if err := h.slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer h.slots.Release(1)
		return argon2.IDKey([]byte(password), parameters.salt, argon2Iterations, argon2MemoryKiB, 1, sha256.Size), nil
	default:
		return nil, fmt.Errorf("unknown password hash scheme %d", parameters.scheme)
	}
}
