package store

import (
	"fmt"

	"example.org/vostok/internal/format/cert"
)

// IndexSigningSubkeys lets ListSigners find certificate by its signing subkeys.
func (tx *Tx) IndexSigningSubkeys(certificate *cert.Certificate) error {
	for _, keyID := range certificate.ListSigningKeyIDs()[1:] {
		_, err := tx.execute("INSERT OR IGNORE INTO signing_subkeys (key_id, fingerprint) VALUES (?, ?)", int64(keyID), certificate.Fingerprint().String())
		if err != nil {
			return err
		}
	}
	return nil
}

func decodeCertificate(row rowScanner) (*cert.Certificate, error) {
	encoded, err := decodeColumn[[]byte](row)
	if err != nil {
		return nil, err
	}
	return cert.ParseTrusted(encoded)
}

// ListSigners returns the certificates of the contacts that have a primary key or
// a signing subkey with keyID.
func (tx *Tx) ListSigners(keyID uint64) ([]*cert.Certificate, error) {
	// A key ID ends a version 4 fingerprint and starts one of version 6.
	return listRows(tx, decodeCertificate, `SELECT certificate FROM contacts WHERE fingerprint IN (
		SELECT fingerprint FROM contacts WHERE substr(fingerprint, iif(length(fingerprint) = 40, 25, 1), 16) = ?
		UNION SELECT fingerprint FROM signing_subkeys WHERE key_id = ?) LIMIT 8`, fmt.Sprintf("%016X", keyID), int64(keyID))
}

// GetKnownCertificate returns the certificate of a contact or the cached one of a
// stranger, or nil.
func (tx *Tx) GetKnownCertificate(fingerprint cert.Fingerprint) (*cert.Certificate, error) {
	certificate, _, err := getRow(tx, decodeCertificate, `SELECT certificate FROM contacts WHERE fingerprint = ?1
		UNION ALL SELECT certificate FROM cached_certificates WHERE fingerprint = ?1`, fingerprint.String())
	return certificate, err
}
