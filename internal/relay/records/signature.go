package records

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"example.org/vostok/internal/format/record"
)

// A signature is verified when it decides something: before its record replaces another,
// is returned, or makes a write fail. Most first records under a key never get there. One
// with a wrong signature counts as absent, so it neither reaches a reader nor blocks the
// key's owner, and it is charged like any other.

// maxCachedSignatures bounds signatureCache to about 2 MiB.
const maxCachedSignatures = 32 << 10

// signatureCache spares the readers of an unverified row all but the first verification.
// Its zero value is ready for use.
type signatureCache struct {
	mutex sync.Mutex
	// isValid is by the digest of a key and its record.
	isValid map[[sha256.Size]byte]bool
}

func verifyRecord(key record.Key, sealed record.Record) error {
	signatureCheckCount.Add(1)
	return sealed.Verify(key)
}

func (c *signatureCache) check(key record.Key, sealed record.Record) bool {
	hash := sha256.New()
	for _, field := range [...][]byte{key[:], binary.BigEndian.AppendUint64(nil, sealed.Sequence), sealed.Signature, sealed.Ciphertext} {
		hash.Write(field)
	}
	digest := [sha256.Size]byte(hash.Sum(nil))
	c.mutex.Lock()
	isValid, found := c.isValid[digest]
	c.mutex.Unlock()
	if found {
		return isValid
	}
	isValid = verifyRecord(key, sealed) == nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isValid == nil || len(c.isValid) >= maxCachedSignatures {
		c.isValid = map[[sha256.Size]byte]bool{}
	}
	c.isValid[digest] = isValid
	return isValid
}

// getValidRecord returns nil if stored is absent or has a wrong signature.
func (s *Service) getValidRecord(key record.Key, stored row) *record.Record {
	if stored.Sequence == 0 || !stored.isVerified && !s.signatures.check(key, stored.Record) {
		return nil
	}
	return &stored.Record
}
