package store

// migrateDomains adds the last report about each domain that the device has open deliveries for.
func migrateDomains(tx *Tx) error {
	return tx.executeScript(`
CREATE TABLE domains (
	name    TEXT PRIMARY KEY,
	state   TEXT NOT NULL,
	lineage BLOB NOT NULL
) STRICT, WITHOUT ROWID;`)
}
