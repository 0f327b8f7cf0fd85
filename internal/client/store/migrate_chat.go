package store

import "example.org/vostok/internal/format/cert"

const chatSchema = `
CREATE TABLE signing_subkeys (
	key_id      INTEGER NOT NULL,
	fingerprint TEXT NOT NULL,
	PRIMARY KEY (key_id, fingerprint)
) STRICT, WITHOUT ROWID;

CREATE TABLE awaited_keys (
	fingerprint TEXT PRIMARY KEY,
	address     TEXT NOT NULL,
	last_seen   INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
INSERT OR IGNORE INTO awaited_keys
	SELECT value ->> 'fingerprint', coalesce(value ->> 'address', ''), 0 FROM groups, json_each(CAST(state AS TEXT), '$.members')
	WHERE value ->> 'removed' IS NULL AND value ->> 'fingerprint' NOT IN (SELECT fingerprint FROM contacts);

CREATE TABLE invitations (
	group_id TEXT PRIMARY KEY,
	token    TEXT NOT NULL,
	scope    TEXT NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE handshakes (
	token         TEXT NOT NULL,
	recipients    TEXT NOT NULL,
	link          TEXT NOT NULL,
	attempt_count INTEGER NOT NULL,
	due_at        INTEGER NOT NULL,
	PRIMARY KEY (token, recipients)
) STRICT, WITHOUT ROWID;

CREATE TABLE unverified_mail (
	id         INTEGER PRIMARY KEY AUTOINCREMENT,
	key_id     INTEGER NOT NULL,
	is_due     INTEGER NOT NULL DEFAULT 0,
	arrived_at INTEGER NOT NULL,
	raw        BLOB NOT NULL
) STRICT;
CREATE INDEX unverified_mail_by_key ON unverified_mail (key_id);

CREATE TABLE downloads (digest TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;

CREATE TABLE timers (
	chat       TEXT PRIMARY KEY,
	seconds    INTEGER NOT NULL,
	changed_at INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

ALTER TABLE attachments ADD COLUMN is_compressed INTEGER NOT NULL DEFAULT 0;

ALTER TABLE contacts ADD COLUMN bio TEXT NOT NULL DEFAULT '';
ALTER TABLE contacts ADD COLUMN deleted_at INTEGER NOT NULL DEFAULT 0;

ALTER TABLE messages ADD COLUMN kind INTEGER NOT NULL DEFAULT 0;
ALTER TABLE messages ADD COLUMN target TEXT NOT NULL DEFAULT '';
ALTER TABLE messages ADD COLUMN sort_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE messages ADD COLUMN expires_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE messages ADD COLUMN chat TEXT GENERATED ALWAYS AS (iif(group_id != '', group_id, contact));
UPDATE messages SET sort_at = stored_at;
CREATE INDEX messages_in_order ON messages (chat, sort_at, sent_at) WHERE kind = 0;
CREATE INDEX messages_by_author ON messages (chat, contact, outgoing, sent_at);
CREATE INDEX messages_by_target ON messages (target) WHERE target != '';
CREATE INDEX expiring_messages ON messages (expires_at) WHERE expires_at != 0;
`

// migrateChat upgrades messages, contacts and groups from schema version 2.
func migrateChat(tx *Tx) error {
	if err := tx.executeScript(chatSchema); err != nil {
		return err
	}
	return scanRows(tx, decodeColumn[[]byte], func(encoded []byte) error {
		certificate, err := cert.ParseTrusted(encoded)
		if err != nil {
			return nil //nolint:nilerr // A damaged contact must not lock the profile.
		}
		return tx.IndexSigningSubkeys(certificate)
	}, "SELECT certificate FROM contacts")
}
