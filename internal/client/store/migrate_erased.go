package store

// migrateErasedMessages sets IsErasedWithContact in the tombstones that deleted contacts have
// left, and drops the table of the large mails' digests, which nothing reads.
func migrateErasedMessages(tx *Tx) error {
	return tx.executeScript(`
UPDATE messages SET details = '{"erased_with_contact":true}' WHERE kind = 1 AND group_id = ''
	AND stored_at <= (SELECT deleted_at FROM contacts WHERE fingerprint = messages.contact AND deleted_at != 0);
DROP TABLE downloads;`)
}
