package store

// ScanBlockEdits is ScanContacts for the contacts that were ever blocked or deleted.
func (tx *Tx) ScanBlockEdits(visit func(Contact) error) error {
	return scanRows(tx, decodeContact, visit, "SELECT "+contactColumns+" FROM contacts WHERE block_revision != 0 OR deleted_at != 0")
}
