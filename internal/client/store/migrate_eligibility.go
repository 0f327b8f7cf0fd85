package store

// migrateEligibility approves every contact who was seen. One who was seen only at the date of a
// card was imported no earlier than the creation of the account.
func migrateEligibility(tx *Tx) error {
	return tx.executeScript(`
ALTER TABLE contacts ADD COLUMN approved_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE contacts ADD COLUMN first_mail_at TEXT NOT NULL DEFAULT '';
ALTER TABLE contacts ADD COLUMN active_at INTEGER NOT NULL DEFAULT 0;
UPDATE contacts SET active_at = last_seen;
UPDATE contacts
SET last_seen = max(last_seen, coalesce((SELECT CAST(value AS TEXT) ->> '$.changes[0].time' FROM state WHERE name = 'account'), 0))
WHERE last_seen != 0 AND described_at = last_seen + 1;
UPDATE contacts SET approved_at = last_seen;`)
}
