package store

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

// ContactChange says that the user's other devices lack a change of a contact.
type ContactChange struct {
	// ID is new for each change of the contact.
	ID      int64
	Contact cert.Fingerprint
}

// QueueContactChange records a change of contact, and notifies the watcher.
func (tx *Tx) QueueContactChange(contact cert.Fingerprint) error {
	tx.Notify(TopicOutgoing)
	_, err := tx.execute("INSERT OR REPLACE INTO contact_changes (contact, via) VALUES (?, '')", contact.String())
	return err
}

// ListQueuedContactChanges returns up to limit changes that await submission.
func (tx *Tx) ListQueuedContactChanges(limit int) ([]ContactChange, error) {
	return listRows(tx, func(row rowScanner) (change ContactChange, err error) {
		err = row.Scan(&change.ID, &change.Contact)
		return change, err
	}, "SELECT id, contact FROM contact_changes WHERE via = '' ORDER BY id LIMIT ?", limit)
}

// SetContactChangeSubmitted records that the relay of via has accepted a change.
// A later change of the same contact stays queued.
func (tx *Tx) SetContactChangeSubmitted(id int64, via address.Address) error {
	_, err := tx.execute("UPDATE contact_changes SET via = ? WHERE id = ?", via.String(), id)
	return err
}

// RequeueContactChanges queues again the changes that went through via.
func (tx *Tx) RequeueContactChanges(via address.Address) error {
	tx.Notify(TopicOutgoing)
	_, err := tx.execute("UPDATE contact_changes SET via = '' WHERE via = ?", via.String())
	return err
}

// MailCopy is a fetched mail that awaits its upload to a current mailbox.
type MailCopy struct {
	ID  int64
	Raw []byte
}

// QueueMailCopy stores a mail for upload, and notifies the watcher.
func (tx *Tx) QueueMailCopy(raw []byte) error {
	tx.Notify(TopicOutgoing)
	_, err := tx.execute("INSERT INTO mail_copies (raw) VALUES (?)", raw)
	return err
}

// GetNextMailCopy returns the oldest mail that awaits its upload.
func (tx *Tx) GetNextMailCopy() (mail MailCopy, found bool, err error) {
	return getRow(tx, func(row rowScanner) (mail MailCopy, err error) {
		err = row.Scan(&mail.ID, &mail.Raw)
		return mail, err
	}, "SELECT id, raw FROM mail_copies ORDER BY id LIMIT 1")
}

// DeleteMailCopy removes a mail from the upload queue.
func (tx *Tx) DeleteMailCopy(id int64) error {
	_, err := tx.execute("DELETE FROM mail_copies WHERE id = ?", id)
	return err
}

// HasOutgoingWork reports whether a message, a contact change or a mail copy is
// queued.
func (tx *Tx) HasOutgoingWork() (bool, error) {
	found, _, err := getRow(tx, decodeColumn[bool], `SELECT
		EXISTS (SELECT 1 FROM messages INDEXED BY queued_messages WHERE state = 'queued') OR
		EXISTS (SELECT 1 FROM deliveries WHERE is_queued) OR
		EXISTS (SELECT 1 FROM contact_changes WHERE via = '') OR
		EXISTS (SELECT 1 FROM mail_copies)`)
	return found, err
}
