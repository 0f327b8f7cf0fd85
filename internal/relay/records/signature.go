package records

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// A record has several copies, and most are replaced or expire unread. So the voucher verifies it once, and a
// store takes the voucher's word for the first record of a key, which displaces nothing. The store verifies
// that record before it decides any answer, and a forgery then counts as absent.

// verifiedGenerationSize bounds a verifiedSet to about 2 MiB.
const verifiedGenerationSize = 16 << 10

func verifyWrite(operation api.RecordOperation) *api.Error {
	signatureCheckCount.Add(1)
	if err := operation.Write.Verify(operation.Key); err != nil {
		return api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return nil
}

// verifyWrites sets IsVerified on the valid writes of an account that may be the first of their key. The
// stores verify the others themselves, and refuse the forgeries.
func verifyWrites(operations []api.RecordOperation) {
	for index, operation := range operations {
		if operation.Write == nil || operation.IfSequence != nil && *operation.IfSequence != 0 {
			continue
		}
		operations[index].IsVerified = slices.ContainsFunc(operations[:index], func(earlier api.RecordOperation) bool {
			return earlier.IsVerified && earlier.Key == operation.Key && earlier.Write.Equal(*operation.Write)
		}) || verifyWrite(operation) == nil
	}
}

// verifyBeforeTransaction returns false, and no refusal, for a write that needs no verification while its key has no record.
func (s *Service) verifyBeforeTransaction(ctx context.Context, voucher string, operation api.RecordOperation) (isVerified bool, refusal *api.Error) {
	if operation.IsVerified && voucher == s.options.Domain {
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
	refusal = verifyWrite(operation)
	return refusal == nil, refusal
}

// dropForgery returns stored, or the zero row if its signature is wrong.
func (s *Service) dropForgery(key record.Key, stored row) row {
	if !stored.isUnverified {
		return stored
	}
	digest := sha256.Sum256(slices.Concat(key[:], binary.BigEndian.AppendUint64(nil, stored.Sequence), stored.Signature, stored.Ciphertext))
	if !s.verified.contains(digest) {
		if verifyWrite(api.RecordOperation{Key: key, Write: &stored.Record}) != nil {
			return row{}
		}
		s.verified.add(digest)
	}
	return stored
}

// verifiedSet has the digests of the unverified rows that reads have lately found valid. Its zero value is ready for use.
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
