package store

// migrateLastFetch drops the count after which a device gave up the mailbox of an ended drain.
func migrateLastFetch(tx *Tx) error {
	return tx.executeScript("ALTER TABLE mailboxes DROP COLUMN failure_count;")
}
