package store

import (
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// migrateEarlierLists keeps the last eight relay lists that each contact has replaced.
func migrateEarlierLists(tx *Tx) error {
	return tx.executeScript(`
CREATE TABLE earlier_lists (
	contact   TEXT NOT NULL,
	version   INTEGER NOT NULL,
	addresses TEXT NOT NULL,
	PRIMARY KEY (contact, version)
) STRICT, WITHOUT ROWID;
CREATE TRIGGER keep_earlier_list AFTER UPDATE ON contacts WHEN OLD.version != 0 AND NEW.version > OLD.version AND NEW.deleted_at <= OLD.deleted_at BEGIN
	INSERT INTO earlier_lists VALUES (OLD.fingerprint, OLD.version, OLD.addresses) ON CONFLICT DO NOTHING;
	DELETE FROM earlier_lists WHERE contact = OLD.fingerprint
		AND version <= (SELECT version FROM earlier_lists WHERE contact = OLD.fingerprint ORDER BY version DESC LIMIT 1 OFFSET 8);
END;
CREATE TRIGGER delete_earlier_lists AFTER UPDATE ON contacts WHEN NEW.deleted_at > OLD.deleted_at BEGIN
	DELETE FROM earlier_lists WHERE contact = OLD.fingerprint;
END;`)
}

// ListEarlierLists returns the relay lists that contact has replaced, oldest first.
func (tx *Tx) ListEarlierLists(contact cert.Fingerprint) ([]ledger.RelayList, error) {
	return listRows(tx, func(row rowScanner) (ledger.RelayList, error) {
		var version int64
		var addresses string
		err := row.Scan(&version, &addresses)
		return ledger.RelayList{Addresses: decodeAddresses(addresses), At: time.Unix(version, 0)}, err
	}, "SELECT version, addresses FROM earlier_lists WHERE contact = ? ORDER BY version", contact.String())
}
