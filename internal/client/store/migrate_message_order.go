package store

// migrateMessageOrder adds contacts.described_at, from the newest message that came from the stored
// address, and the index for ListSuccessors. The date just precedes that message's signature,
// because the stored name may be older than the one that a sibling has from it.
func migrateMessageOrder(tx *Tx) error {
	return tx.executeScript(`
ALTER TABLE contacts ADD COLUMN described_at INTEGER NOT NULL DEFAULT 0;
UPDATE contacts SET described_at = (SELECT coalesce(max(min(sent_at, stored_at)) / 1000 * 1000 - 1, 0) FROM messages
	WHERE contact = fingerprint AND NOT outgoing AND (version != 0 OR from_address = addresses));
CREATE INDEX messages_by_previous ON messages (details ->> 'previous') WHERE details != '';`)
}
