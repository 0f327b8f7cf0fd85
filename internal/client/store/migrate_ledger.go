package store

import (
	"slices"
)

// ledgerSchema is that of schema version 3. migrateDeliveries replaces its attempts.
const ledgerSchema = `
DROP INDEX failed_deliveries;
ALTER TABLE deliveries RENAME TO released_deliveries;

CREATE TABLE deliveries (
	message      INTEGER NOT NULL,
	contact      TEXT NOT NULL,
	state        TEXT NOT NULL DEFAULT 'pending',
	reason       TEXT NOT NULL DEFAULT '',
	is_queued    INTEGER NOT NULL DEFAULT 0,
	needs_lookup INTEGER NOT NULL DEFAULT 0,
	review_at    INTEGER NOT NULL DEFAULT 0,
	PRIMARY KEY (message, contact)
) STRICT, WITHOUT ROWID;
CREATE INDEX open_deliveries ON deliveries (contact) WHERE state IN ('pending', 'refused');
CREATE INDEX queued_deliveries ON deliveries (message) WHERE is_queued;
CREATE INDEX deliveries_by_review ON deliveries (review_at) WHERE review_at != 0;

CREATE TABLE attempts (
	message      INTEGER NOT NULL,
	contact      TEXT NOT NULL,
	address      TEXT NOT NULL,
	via          TEXT NOT NULL,
	ticket       TEXT NOT NULL,
	submitted_at INTEGER NOT NULL,
	outcome      TEXT NOT NULL,
	outcome_at   INTEGER NOT NULL,
	reason       TEXT NOT NULL,
	count        INTEGER NOT NULL,
	domain       TEXT NOT NULL,
	PRIMARY KEY (message, contact, address)
) STRICT, WITHOUT ROWID;

CREATE TABLE relays (
	address       TEXT PRIMARY KEY,
	failing_since INTEGER NOT NULL,
	problem       TEXT NOT NULL,
	waited_at     INTEGER NOT NULL,
	epoch         TEXT NOT NULL,
	incidents     TEXT NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE sibling_requests (
	id     INTEGER PRIMARY KEY AUTOINCREMENT,
	device TEXT NOT NULL,
	format TEXT NOT NULL,
	body   BLOB NOT NULL,
	UNIQUE (device, format)
) STRICT;

DELETE FROM contact_changes WHERE via != '';
ALTER TABLE contact_changes DROP COLUMN via;

CREATE TRIGGER review_new_contact AFTER INSERT ON contacts BEGIN
	UPDATE deliveries SET review_at = 1 WHERE contact = NEW.fingerprint AND state IN ('pending', 'refused');
END;
CREATE TRIGGER review_deleted_message AFTER UPDATE OF kind ON messages WHEN NEW.outgoing BEGIN
	UPDATE deliveries SET review_at = 1 WHERE message = NEW.id AND state IN ('pending', 'refused');
END;
CREATE TRIGGER review_changed_contact AFTER UPDATE ON contacts
WHEN NEW.addresses != OLD.addresses OR NEW.blocked != OLD.blocked OR NEW.certificate != OLD.certificate BEGIN
	UPDATE deliveries SET review_at = 1 WHERE contact = NEW.fingerprint AND state IN ('pending', 'refused');
END;

UPDATE released_deliveries SET via = '' WHERE via NOT IN (SELECT address FROM mailboxes);
INSERT INTO deliveries (message, contact, is_queued, review_at) SELECT message, contact, queued, 1 FROM released_deliveries;
`

// migrateLedger upgrades the deliveries from schema version 2, which had no tickets.
func migrateLedger(tx *Tx) error {
	if err := tx.executeScript(ledgerSchema); err != nil {
		return err
	}
	attempts, err := listRows(tx, decodeVersion2Attempts, "SELECT message, contact, via, submitted_at, tried, failed, refused FROM released_deliveries")
	if err != nil {
		return err
	}
	for _, values := range slices.Concat(attempts...) {
		if _, err := tx.execute("INSERT OR REPLACE INTO attempts VALUES (?1, ?2, ?3, ?4, '', ?5, ?6, ?5, ?7, 1, '')", values...); err != nil {
			return err
		}
	}
	return tx.executeScript("DROP TABLE released_deliveries")
}

// decodeVersion2Attempts returns the parameters of one row of attempts for each address that a delivery has tried.
func decodeVersion2Attempts(row rowScanner) (attempts [][]any, err error) {
	var message, submittedAt int64
	var contact, via, tried, failed, refused string
	err = row.Scan(&message, &contact, &via, &submittedAt, &tried, &failed, &refused)
	for _, to := range decodeAddresses(tried) {
		outcome, reason := "assumed", ""
		if slices.Contains(decodeAddresses(refused), to) {
			outcome, reason = "refused", "refused"
		} else if slices.Contains(decodeAddresses(failed), to) {
			outcome, reason = "delayed", "delayed"
		}
		attempts = append(attempts, []any{message, contact, to.String(), via, submittedAt, outcome, reason})
	}
	return attempts, err
}
