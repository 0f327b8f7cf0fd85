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

// A record has several copies, and most are replaced or expire unread. So the authenticating relay verifies it once, and a
// store takes the authenticating relay's word for the first record of a key, which displaces nothing. The store verifies
// that record before it decides any answer, and a forgery then counts as absent. A holder's report, which replaces its
// claim, displaces nothing either: the row keeps the claim as its fallback, which counts if the report is a forgery.

// maxFallbackBytes admits the ciphertext of a claim, and limits what a fallback adds to a row.
const maxFallbackBytes = 1 << 10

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

// canDeferVerification reports whether a write that its authenticating relay has verified may be stored without
// a verification. That of a device has the flag only if it expects no particular record.
func canDeferVerification(operation api.RecordOperation, stored row) bool {
	return stored.Sequence == 0 || operation.IfSequence != nil && *operation.IfSequence == stored.Sequence && operation.Write.Sequence > stored.Sequence &&
		stored.fallback.Sequence == 0 && len(stored.Ciphertext) <= maxFallbackBytes
}

// findDeferrableWrites returns, for each of operations, whether it is a write of another relay that needs no
// verification while its key has its present record. All share one view.
func (s *Service) findDeferrableWrites(ctx context.Context, charged payer, operations []api.RecordOperation) (isDeferrable []bool) {
	isDeferrable = make([]bool, len(operations))
	isCandidate := func(operation api.RecordOperation) bool { return operation.Write != nil && operation.IsVerified }
	if charged.isExempt || !slices.ContainsFunc(operations, isCandidate) {
		return isDeferrable
	}
	// The transaction that follows reports any error.
	_ = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		for index, operation := range operations {
			if isCandidate(operation) {
				stored, err := loadRow(reader, operation.Key)
				isDeferrable[index] = err == nil && canDeferVerification(operation, stored)
			}
		}
		return nil
	})
	return isDeferrable
}

// dropForgery returns stored. If its signature is wrong, the result has the fallback, or is the zero row if that is wrong too.
func (s *Service) dropForgery(key record.Key, stored row) row {
	for stored.isUnverified && s.Verify(key, stored.Record) != nil {
		stored = row{Record: stored.fallback, isUnverified: stored.fallback.Sequence != 0}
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
