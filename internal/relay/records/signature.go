package records

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// A record has several copies, and most are replaced or expire unread. So the authenticating relay verifies it once, and a
// store takes the authenticating relay's word for the first record of a key, which displaces nothing. The store verifies
// that record before it decides any answer, and a forgery then counts as absent.

// verifiedGenerationSize bounds a verifiedSet to about 2 MiB.
const verifiedGenerationSize = 16 << 10

// Verify is [record.Record.Verify] with a cache of the valid records. An upload repeats those of its change.
func (s *Service) Verify(key record.Key, sealed record.Record) error {
	if err := sealed.Validate(); err != nil {
		return err
	}
	hash := sha256.New()
	for _, part := range [][]byte{key[:], binary.BigEndian.AppendUint64(nil, sealed.Sequence), sealed.Signature, sealed.Ciphertext} {
		hash.Write(part)
	}
	digest := [sha256.Size]byte(hash.Sum(nil))
	if s.verified.contains(digest) {
		return nil
	}
	signatureCheckCount.Add(1)
	err := sealed.Verify(key)
	if err == nil {
		s.verified.add(digest)
	}
	return err
}

func (s *Service) verifyWrite(operation api.RecordOperation) *api.Error {
	if err := s.Verify(operation.Key, *operation.Write); err != nil {
		return api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return nil
}

// verifyWrites sets IsVerified on the valid writes of an account that may be the first of their key. The
// stores verify the others themselves, and refuse the forgeries.
func (s *Service) verifyWrites(operations []api.RecordOperation) {
	for index, operation := range operations {
		if operation.Write != nil && (operation.IfSequence == nil || *operation.IfSequence == 0) {
			operations[index].IsVerified = s.verifyWrite(operation) == nil
		}
	}
}

// verifyBeforeTransaction returns false, and no refusal, for a write that needs no verification while its key has no record.
func (s *Service) verifyBeforeTransaction(ctx context.Context, authenticatingRelay string, operation api.RecordOperation) (isVerified bool, refusal *api.Error) {
	if operation.IsVerified && authenticatingRelay == s.options.Domain {
		return true, nil
	}
	if operation.IsVerified {
		var found bool
		err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			_, found, err = reader.Get(buildKey(operation.Key))
			return err
		})
		if err == nil && !found {
			return false, nil
		}
	}
	refusal = s.verifyWrite(operation)
	return refusal == nil, refusal
}

// dropForgery returns stored, or the zero row if its signature is wrong.
func (s *Service) dropForgery(key record.Key, stored row) row {
	if stored.isUnverified && s.Verify(key, stored.Record) != nil {
		return row{}
	}
	return stored
}

// verifiedSet has the digests of the records that were lately found valid. Its zero value is ready for use.
type verifiedSet struct {
	mutex             sync.Mutex
	current, previous map[[sha256.Size]byte]bool
}

func (v *verifiedSet) contains(digest [sha256.Size]byte) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.current[digest] || v.previous[digest]
}

func (v *verifiedSet) add(digest [sha256.Size]byte) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.current == nil || len(v.current) >= verifiedGenerationSize {
		v.current, v.previous = map[[sha256.Size]byte]bool{}, v.current
	}
	v.current[digest] = true
}
