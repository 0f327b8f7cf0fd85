package store

// migrateListArrival adds contacts.list_received_at, which only schema version 4 has.
func migrateListArrival(tx *Tx) error {
	return tx.executeScript("ALTER TABLE contacts ADD COLUMN list_received_at INTEGER NOT NULL DEFAULT 0")
}
