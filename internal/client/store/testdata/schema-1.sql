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
	acknowledged_at           INTEGER NOT NULL DEFAULT 0
) STRICT, WITHOUT ROWID;

CREATE TABLE contacts (
	fingerprint      TEXT NOT NULL UNIQUE,
	name             TEXT NOT NULL,
	addresses        TEXT NOT NULL,
	former_addresses TEXT NOT NULL,
	version          INTEGER NOT NULL,
	last_seen        INTEGER NOT NULL,
	blocked          INTEGER NOT NULL,
	certificate      BLOB NOT NULL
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
	UNIQUE (message_id, contact, outgoing)
) STRICT;
CREATE INDEX messages_by_contact ON messages (contact);
CREATE INDEX queued_messages ON messages (id) WHERE state = 'queued';
PRAGMA user_version = 1;
