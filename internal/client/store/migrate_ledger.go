package store

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// In deliveries, everything but the key caches a ledger.Verdict. review_at is 1 if
// a fact has changed since.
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
CREATE INDEX open_attempts ON attempts (via, outcome) WHERE outcome IN ('submitted', 'delayed');
CREATE INDEX attempts_by_domain ON attempts (domain, submitted_at);

CREATE TABLE relays (
	address       TEXT PRIMARY KEY,
	failing_since INTEGER NOT NULL,
	problem       TEXT NOT NULL,
	waited_at     INTEGER NOT NULL,
	epoch         TEXT NOT NULL,
	incidents     TEXT NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE destinations (
	domain           TEXT NOT NULL,
	via              TEXT NOT NULL,
	down_since       INTEGER NOT NULL,
	is_dead          INTEGER NOT NULL,
	forwarded_all_at INTEGER NOT NULL,
	PRIMARY KEY (domain, via)
) STRICT, WITHOUT ROWID;
CREATE INDEX down_destinations ON destinations (domain) WHERE down_since != 0;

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
	rows, err := listRows(tx, decodeReleasedDelivery, "SELECT message, contact, via, submitted_at, tried, failed, refused FROM released_deliveries")
	if err != nil {
		return err
	}
	for _, attempt := range slices.Concat(rows...) {
		if err := tx.PutAttempt(attempt); err != nil {
			return err
		}
	}
	return tx.executeScript("DROP TABLE released_deliveries")
}

func decodeReleasedDelivery(row rowScanner) (attempts []Attempt, err error) {
	var message, submittedAt int64
	var contact, via, tried, failed, refused string
	err = row.Scan(&message, &contact, &via, &submittedAt, &tried, &failed, &refused)
	instant := time.UnixMilli(submittedAt)
	for _, to := range decodeAddresses(tried) {
		attempt := ledger.NewAttempt(ledger.Attempt{}, to, address.Address(via), "", instant)
		switch {
		case slices.Contains(decodeAddresses(refused), to):
			attempt.SetOutcome(ledger.OutcomeRefused, "refused", instant)
		case slices.Contains(decodeAddresses(failed), to):
			attempt.SetOutcome(ledger.OutcomeDelayed, "delayed", instant)
		case via == "":
			// The relay is gone, and what it may have lost was queued again.
			attempt.SetOutcome(ledger.OutcomeAssumed, "", instant)
		}
		attempts = append(attempts, Attempt{DeliveryKey{message, cert.Fingerprint(contact)}, attempt})
	}
	return attempts, err
}
