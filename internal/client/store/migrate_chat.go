package store

import "example.org/vostok/internal/format/cert"

const chatSchema = `
CREATE TABLE signing_subkeys (
	key_id      INTEGER NOT NULL,
	fingerprint TEXT NOT NULL,
	PRIMARY KEY (key_id, fingerprint)
) STRICT, WITHOUT ROWID;
`

// migrateChat upgrades messages, contacts and groups from schema version 2.
func migrateChat(tx *Tx) error {
	if err := tx.executeScript(chatSchema); err != nil {
		return err
	}
	return scanRows(tx, decodeColumn[[]byte], func(encoded []byte) error {
		certificate, err := cert.ParseTrusted(encoded)
		if err != nil {
			return nil //nolint:nilerr // A damaged contact must not lock the profile.
		}
		return tx.IndexSigningSubkeys(certificate)
	}, "SELECT certificate FROM contacts")
}
