package store

// LoggedEvent is a row of the event log. Package eventlog encodes it.
type LoggedEvent struct {
	ID   int64
	Type string
	Body []byte
}

// migrateEvents adds the event log.
func migrateEvents(tx *Tx) error {
	return tx.executeScript(`
CREATE TABLE events (
	id       INTEGER PRIMARY KEY,
	sequence INTEGER NOT NULL, -- consecutive, so that two rows give the count
	type     TEXT NOT NULL,
	body     BLOB NOT NULL
) STRICT;`)
}

// InsertEvent stores event, whose ID is above all stored ones.
func (tx *Tx) InsertEvent(event LoggedEvent) error {
	_, err := tx.execute(`INSERT INTO events (id, sequence, type, body)
		VALUES (?, coalesce((SELECT sequence FROM events ORDER BY id DESC LIMIT 1), 0) + 1, ?, ?)`, event.ID, event.Type, event.Body)
	return err
}

// ReplaceEvent sets the type and the body of the stored event that has the ID of event.
func (tx *Tx) ReplaceEvent(event LoggedEvent) error {
	_, err := tx.execute("UPDATE events SET type = ?, body = ? WHERE id = ?", event.Type, event.Body, event.ID)
	return err
}

// CountEvents returns the number of stored events, without a scan.
func (tx *Tx) CountEvents() (int, error) {
	count, _, err := getRow(tx, decodeColumn[int], `SELECT coalesce(
		(SELECT sequence FROM events ORDER BY id DESC LIMIT 1) - (SELECT sequence FROM events ORDER BY id LIMIT 1) + 1, 0)`)
	return count, err
}

// GetLastEventID returns the greatest stored ID, or 0.
func (tx *Tx) GetLastEventID() (int64, error) {
	id, _, err := getRow(tx, decodeColumn[int64], "SELECT coalesce(max(id), 0) FROM events")
	return id, err
}

// ListEvents returns the first limit events with an ID above afterID.
func (tx *Tx) ListEvents(afterID int64, limit int) ([]LoggedEvent, error) {
	return listRows(tx, func(row rowScanner) (event LoggedEvent, err error) {
		err = row.Scan(&event.ID, &event.Type, &event.Body)
		return event, err
	}, "SELECT id, type, body FROM events WHERE id > ? ORDER BY id LIMIT ?", afterID, limit)
}

// DeleteEvents deletes the events with an ID of at most lastID.
func (tx *Tx) DeleteEvents(lastID int64) error {
	_, err := tx.execute("DELETE FROM events WHERE id <= ?", lastID)
	return err
}
