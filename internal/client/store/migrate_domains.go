package store

// migrateDomains adds the last report about each domain that the device has open deliveries for,
// and the contacts that await one lookup.
func migrateDomains(tx *Tx) error {
	return tx.executeScript(`
CREATE TABLE domains (
	name    TEXT PRIMARY KEY,
	state   TEXT NOT NULL,
	lineage BLOB NOT NULL
) STRICT, WITHOUT ROWID;
CREATE TABLE lookup_requests (contact TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;`)
}
