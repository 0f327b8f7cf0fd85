package store

import "example.org/vostok/internal/format/cert"

// RequestLookup asks for one lookup of contact, and notifies the watcher.
func (tx *Tx) RequestLookup(contact cert.Fingerprint) error {
	tx.Notify(TopicLookup)
	_, err := tx.execute("INSERT OR IGNORE INTO lookup_requests (contact) VALUES (?)", contact.String())
	return err
}

// ListLookupRequests returns the contacts of RequestLookup.
func (tx *Tx) ListLookupRequests() ([]cert.Fingerprint, error) {
	return listRows(tx, decodeColumn[cert.Fingerprint], "SELECT contact FROM lookup_requests")
}

// DeleteLookupRequests reverses RequestLookup for each of contacts.
func (tx *Tx) DeleteLookupRequests(contacts []cert.Fingerprint) error {
	for _, contact := range contacts {
		if _, err := tx.execute("DELETE FROM lookup_requests WHERE contact = ?", contact.String()); err != nil {
			return err
		}
	}
	return nil
}
