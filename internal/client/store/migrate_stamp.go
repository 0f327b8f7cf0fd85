package store

// migrateStamps orders the rows with one position by MessageDetails.Stamp, which no earlier row has.
func migrateStamps(tx *Tx) error {
	return tx.executeScript(`
ALTER TABLE messages ADD COLUMN stamp INTEGER GENERATED ALWAYS AS (iif(details != '', coalesce(details ->> 'stamp', 0), 0));
DROP INDEX messages_in_order;
CREATE INDEX messages_in_order ON messages (chat, sort_at, stamp, sent_at) WHERE kind = 0;
CREATE INDEX messages_by_stamp ON messages (chat, stamp) WHERE stamp != 0;`)
}
