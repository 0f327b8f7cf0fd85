package store

import (
	"context"
	"fmt"
	"slices"
)

// schemaVersion is the version that this program writes, and baseSchemaVersion the
// oldest that it upgrades.
const (
	schemaVersion     = 5
	baseSchemaVersion = 2
)

// migrations has the steps from each version to the next. They run in order and in one
// transaction. A new profile goes through them too. Each is in a file of its own.
var migrations = [schemaVersion][]func(*Tx) error{
	2: {migrateChat, migrateRelease, migrateLedger},
	3: {
		migrateListArrival,
		migrateMessageOrder,
		migrateErasedMessages,
		migrateInventoryRequest,
	},
	4: {
		migrateDomains,
		migrateRelayStates,
		migrateGroups,
		migrateStamps,
		migrateLastFetch,
		migrateDeliveries,
	},
}

// baseSchema creates baseSchemaVersion, and never changes. Times are Unix
// milliseconds, with 0 for none.
const baseSchema = `
CREATE TABLE state (
	name   TEXT PRIMARY KEY,
	format INTEGER NOT NULL,
	value  BLOB NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE mailboxes (
	address                   TEXT PRIMARY KEY,
	password                  TEXT NOT NULL,
	draining                  INTEGER NOT NULL,
	list_index                INTEGER NOT NULL,
	uid_validity              INTEGER NOT NULL DEFAULT 0,
	uid                       INTEGER NOT NULL DEFAULT 0,
	acknowledged_uid_validity INTEGER NOT NULL DEFAULT 0,
	acknowledged_uid          INTEGER NOT NULL DEFAULT 0,
	acknowledged_at           INTEGER NOT NULL DEFAULT 0,
	closing                   INTEGER NOT NULL DEFAULT 0,
	failure_count             INTEGER NOT NULL DEFAULT 0,
	digest                    TEXT NOT NULL DEFAULT '',
	device_links              TEXT NOT NULL DEFAULT ''
) STRICT, WITHOUT ROWID;

CREATE TABLE contacts (
	fingerprint      TEXT NOT NULL UNIQUE,
	name             TEXT NOT NULL,
	addresses        TEXT NOT NULL,
	former_addresses TEXT NOT NULL,
	version          INTEGER NOT NULL,
	last_seen        INTEGER NOT NULL,
	blocked          INTEGER NOT NULL,
	certificate      BLOB NOT NULL,
	name_revision    INTEGER NOT NULL DEFAULT 0,
	block_revision   INTEGER NOT NULL DEFAULT 0
) STRICT;

CREATE TABLE cached_certificates (
	id          INTEGER PRIMARY KEY,
	fingerprint TEXT NOT NULL UNIQUE,
	certificate BLOB NOT NULL
) STRICT;

CREATE TABLE messages (
	id           INTEGER PRIMARY KEY,
	contact      TEXT NOT NULL,
	outgoing     INTEGER NOT NULL,
	message_id   TEXT NOT NULL,
	state        TEXT NOT NULL,
	failure      TEXT NOT NULL,
	from_address TEXT NOT NULL,
	sent_at      INTEGER NOT NULL,
	stored_at    INTEGER NOT NULL,
	text         TEXT NOT NULL,
	group_id     TEXT NOT NULL DEFAULT '',
	details      TEXT NOT NULL DEFAULT '',
	UNIQUE (message_id, contact, outgoing)
) STRICT;
CREATE INDEX messages_by_contact ON messages (contact);
CREATE INDEX queued_messages ON messages (id) WHERE state = 'queued';
CREATE INDEX messages_by_group ON messages (group_id) WHERE group_id != '';

CREATE TABLE attachments (
	message    INTEGER NOT NULL,
	list_index INTEGER NOT NULL,
	data       BLOB NOT NULL,
	PRIMARY KEY (message, list_index)
) STRICT;

CREATE TABLE groups (
	id    TEXT PRIMARY KEY,
	state BLOB NOT NULL
) STRICT, WITHOUT ROWID;

CREATE TABLE deliveries (
	message       INTEGER NOT NULL,
	contact       TEXT NOT NULL,
	queued        INTEGER NOT NULL,
	via           TEXT NOT NULL DEFAULT '',
	submitted_at  INTEGER NOT NULL DEFAULT 0,
	tried         TEXT NOT NULL DEFAULT '',
	failed        TEXT NOT NULL DEFAULT '',
	refused       TEXT NOT NULL DEFAULT '',
	failing_since INTEGER NOT NULL DEFAULT 0,
	PRIMARY KEY (message, contact)
) STRICT, WITHOUT ROWID;
CREATE INDEX failed_deliveries ON deliveries (contact) WHERE failed != '';

CREATE TABLE contact_changes (
	id      INTEGER PRIMARY KEY AUTOINCREMENT,
	contact TEXT NOT NULL UNIQUE,
	via     TEXT NOT NULL
) STRICT;

CREATE TABLE mail_copies (
	id  INTEGER PRIMARY KEY AUTOINCREMENT,
	raw BLOB NOT NULL
) STRICT;
`

func (tx *Tx) getSchemaVersion() (int, error) {
	version, _, err := getRow(tx, decodeColumn[int], "PRAGMA user_version")
	return version, err
}

// executeScript runs statements that take no arguments, without caching them.
func (tx *Tx) executeScript(script string) error {
	_, err := tx.store.connection.ExecContext(context.Background(), script)
	return wrapDatabaseError(err)
}

func (tx *Tx) upgradeSchema() error {
	version, err := tx.getSchemaVersion()
	switch {
	case err != nil || version == schemaVersion:
		return err
	case version == 0:
		err = tx.executeScript(baseSchema)
	case version < baseSchemaVersion || version > schemaVersion:
		return fmt.Errorf("profile in %s has schema version %d, but this program supports %d to %d: use another version of vostok",
			tx.store.directory, version, baseSchemaVersion, schemaVersion)
	}
	for _, migrate := range slices.Concat(migrations[version:]...) {
		if err == nil {
			err = migrate(tx)
		}
	}
	if err != nil {
		return fmt.Errorf("upgrade profile from schema version %d to %d: %w", version, schemaVersion, err)
	}
	return tx.executeScript(fmt.Sprintf("PRAGMA user_version = %d", schemaVersion))
}
