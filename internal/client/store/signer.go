package store

import (
	"fmt"
	"time"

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

// The bounds of the unverified mail, to which anyone can add. The size is in bytes.
const (
	maxUnverifiedCount = 500
	maxUnverifiedSize  = 64 << 20
)

// UnverifiedMail is a mail whose signing key was unknown or had expired. With KeyID 0, it is a
// mail whose content this program could not read or store. Each kind has its own bounds.
type UnverifiedMail struct {
	ID        int64
	KeyID     uint64
	ArrivedAt time.Time
	Raw       []byte
}

// PutUnverifiedMail keeps mail under a new ID unless a kept one has its body, and evicts the oldest
// beyond the bounds.
func (tx *Tx) PutUnverifiedMail(mail UnverifiedMail) error {
	// maxAddedHeaderSize is above what relays add to one copy, in bytes.
	const maxAddedHeaderSize = 4 << 10
	_, err := tx.execute(`INSERT INTO unverified_mail (key_id, arrived_at, raw) SELECT ?1, ?2, ?3
		WHERE NOT EXISTS (SELECT 1 FROM unverified_mail WHERE key_id = ?1 AND abs(length(raw) - length(?3)) <= ?4
			AND substr(raw, instr(raw, x'0d0a0d0a')) = substr(?3, instr(?3, x'0d0a0d0a')))`,
		int64(mail.KeyID), encodeTime(mail.ArrivedAt), mail.Raw, maxAddedHeaderSize)
	if err != nil {
		return err
	}
	_, err = tx.execute(`DELETE FROM unverified_mail WHERE id IN (SELECT id FROM (
		SELECT id, count(*) OVER newer AS mail_count, sum(size) OVER newer AS total_size
		FROM (SELECT id, key_id, length(raw) AS size FROM unverified_mail) WINDOW newer AS (PARTITION BY key_id = 0 ORDER BY id DESC)
	) WHERE mail_count > ? OR total_size > ?)`, maxUnverifiedCount, maxUnverifiedSize)
	return err
}

// ScheduleUnverifiedMail makes the mail due that a key of certificate has signed.
func (tx *Tx) ScheduleUnverifiedMail(certificate *cert.Certificate) error {
	for _, keyID := range certificate.ListSigningKeyIDs() {
		_, found, err := getRow(tx, decodeColumn[int], "SELECT 1 FROM unverified_mail WHERE key_id = ?", int64(keyID))
		if found {
			tx.Notify(TopicChat)
			_, err = tx.execute("UPDATE unverified_mail SET is_due = 1 WHERE key_id = ?", int64(keyID))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// GetDueUnverifiedMail returns the oldest mail that is due, without its KeyID.
func (tx *Tx) GetDueUnverifiedMail() (mail UnverifiedMail, found bool, err error) {
	return getRow(tx, func(row rowScanner) (mail UnverifiedMail, err error) {
		var arrivedAt int64
		err = row.Scan(&mail.ID, &arrivedAt, &mail.Raw)
		mail.ArrivedAt = decodeTime(arrivedAt)
		return mail, err
	}, "SELECT id, arrived_at, raw FROM unverified_mail WHERE is_due ORDER BY id LIMIT 1")
}

// DeleteUnverifiedMail removes a mail, if it exists.
func (tx *Tx) DeleteUnverifiedMail(id int64) error {
	_, err := tx.execute("DELETE FROM unverified_mail WHERE id = ?", id)
	return err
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
