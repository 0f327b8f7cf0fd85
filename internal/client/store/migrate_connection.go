package store

// migrateConnectionTimes adds contacts.list_received_at and destinations.connected_at.
// Schema version 3 dated a death from
// down_since, and had watched every other domain until its last acknowledgement. A row without
// via records that, so the upgrade reopens no older message.
func migrateConnectionTimes(tx *Tx) error {
	return tx.executeScript(`
ALTER TABLE contacts ADD COLUMN list_received_at INTEGER NOT NULL DEFAULT 0;
ALTER TABLE destinations ADD COLUMN connected_at INTEGER NOT NULL DEFAULT 0;
INSERT INTO destinations (domain, via, down_since, is_dead, forwarded_all_at, connected_at)
SELECT domain, '', 0, 0, 0, coalesce(
	(SELECT min(down_since) FROM destinations WHERE domain = attempts.domain AND down_since != 0),
	(SELECT max(acknowledged_at) FROM mailboxes), 0)
FROM attempts GROUP BY domain;`)
}
