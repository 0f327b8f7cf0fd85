package shutdown

import (
	"context"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/relay/store"
)

// Delta Chat leaves its certificate out of a read receipt that soon follows another, or that it
// retries. The postmaster therefore keeps the certificate of a challenge until the answer.

// maxCandidateBytes bounds what a stranger can store by naming an account.
const maxCandidateBytes = 16 << 10

// addCandidate records that owner is challenged for certificate.
func (s *Service) addCandidate(tx *store.Tx, owner address.Address, certificate *cert.Certificate) error {
	holder, found, err := s.options.Accounts.Get(tx, owner)
	if err == nil && found && holder.IsReceiving() {
		saveCandidate(tx, owner, mergeCandidate(tx, owner, certificate))
	}
	return err
}

func saveCandidate(tx *store.Tx, owner address.Address, certificate *cert.Certificate) {
	if candidates.removeCertificate(tx, owner); len(certificate.CompactBytes()) <= maxCandidateBytes {
		candidates.saveCertificate(tx, owner, certificate)
	}
}

// mergeCandidate returns certificate, merged with owner's candidate if that has the same key.
func mergeCandidate(reader store.Reader, owner address.Address, certificate *cert.Certificate) *cert.Certificate {
	if stored, _ := candidates.loadCertificate(reader, owner); stored != nil { // An unusable one adds nothing.
		if merged, _, err := cert.Merge(stored, certificate); err == nil {
			return merged
		}
	}
	return certificate
}

// followCandidate applies certificate to the candidates with its key, so that an answer
// without a certificate binds the newest relay list.
func (s *Service) followCandidate(tx *store.Tx, certificate *cert.Certificate) error {
	owners, err := candidates.listOwners(tx, certificate.Fingerprint(), s.options.Accounts.Domain())
	for _, owner := range owners {
		saveCandidate(tx, owner, mergeCandidate(tx, owner, certificate))
	}
	return err
}

// findCertificates returns those of the subscribers and candidates that are indexed under fingerprint.
func (s *Service) findCertificates(ctx context.Context, fingerprint cert.Fingerprint) (certificates []*cert.Certificate, err error) {
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		for _, table := range []certificateTable{subscribers, candidates} {
			owners, err := table.listOwners(reader, fingerprint, s.options.Accounts.Domain())
			if err != nil {
				return err
			}
			for _, owner := range owners {
				if stored, _ := table.loadCertificate(reader, owner); stored != nil { // An unusable one verifies nothing.
					certificates = append(certificates, stored)
				}
			}
		}
		return nil
	})
	return certificates, err
}
