package store

// migrateForwardClaims adds the columns of ledger.Claim.
func migrateForwardClaims(tx *Tx) error {
	return tx.executeScript(`
ALTER TABLE destinations ADD COLUMN claim_id INTEGER NOT NULL DEFAULT 0;
ALTER TABLE destinations ADD COLUMN claim_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE destinations ADD COLUMN claim_exceptions BLOB;`)
}
