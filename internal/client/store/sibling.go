package store

import (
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
	_, err := tx.execute("INSERT OR REPLACE INTO contact_changes (contact) VALUES (?)", contact.String())
	return err
}

// ListQueuedContactChanges returns up to limit changes that await submission.
func (tx *Tx) ListQueuedContactChanges(limit int) ([]ContactChange, error) {
	return listRows(tx, func(row rowScanner) (change ContactChange, err error) {
		err = row.Scan(&change.ID, &change.Contact)
		return change, err
	}, "SELECT id, contact FROM contact_changes ORDER BY id LIMIT ?", limit)
}

// HasQueuedContactChange reports whether a change of contact awaits submission.
func (tx *Tx) HasQueuedContactChange(contact cert.Fingerprint) (bool, error) {
	_, found, err := getRow(tx, decodeColumn[int64], "SELECT id FROM contact_changes WHERE contact = ?", contact.String())
	return found, err
}

// DeleteContactChange records that a relay has accepted a change. A later change of
// the same contact stays queued.
func (tx *Tx) DeleteContactChange(id int64) error {
	_, err := tx.execute("DELETE FROM contact_changes WHERE id = ?", id)
	return err
}

// SiblingRequest is a digest or an inventory from another device that awaits its answer.
type SiblingRequest struct {
	ID             int64
	Device, Format string
	Body           []byte
}

// PutSiblingRequest replaces the request of the same device and format, and notifies
// the watcher.
func (tx *Tx) PutSiblingRequest(request SiblingRequest) error {
	tx.Notify(TopicSiblings)
	_, err := tx.execute("INSERT OR REPLACE INTO sibling_requests (device, format, body) VALUES (?, ?, ?)", request.Device, request.Format, request.Body)
	return err
}

// GetNextSiblingRequest returns the oldest request.
func (tx *Tx) GetNextSiblingRequest() (request SiblingRequest, found bool, err error) {
	return getRow(tx, func(row rowScanner) (request SiblingRequest, err error) {
		err = row.Scan(&request.ID, &request.Device, &request.Format, &request.Body)
		return request, err
	}, "SELECT id, device, format, body FROM sibling_requests ORDER BY id LIMIT 1")
}

// SetSiblingRequestBody does nothing if a newer request has replaced that with id.
func (tx *Tx) SetSiblingRequestBody(id int64, body []byte) error {
	_, err := tx.execute("UPDATE sibling_requests SET body = ? WHERE id = ?", body, id)
	return err
}

// DeleteSiblingRequest removes a request that was answered.
func (tx *Tx) DeleteSiblingRequest(id int64) error {
	_, err := tx.execute("DELETE FROM sibling_requests WHERE id = ?", id)
	return err
}

// isObsoleteDiscard selects the discarded messages of contacts who are no longer blocked. A sibling
// may have received them after the unblocking, so the device counts as lacking them.
const isObsoleteDiscard = `details = '{"discarded":true}' AND NOT EXISTS (SELECT 1 FROM contacts WHERE fingerprint = messages.contact AND blocked)`

// DeleteObsoleteDiscard makes room for a sibling's copy of message.
func (tx *Tx) DeleteObsoleteDiscard(message Message) error {
	_, err := tx.execute("DELETE FROM messages WHERE message_id = ? AND contact = ? AND outgoing = ? AND "+isObsoleteDiscard,
		message.MessageID, message.Contact.String(), message.Outgoing)
	return err
}

// ScanMessageKeys calls visit with the ID and the deduplication key of every
// message that siblings may have, hidden and deleted ones included, in order of ID.
func (tx *Tx) ScanMessageKeys(visit func(Message) error) error {
	return scanRows(tx, func(row rowScanner) (message Message, err error) {
		err = row.Scan(&message.ID, &message.Contact, &message.Outgoing, &message.MessageID)
		return message, err
	}, visit, "SELECT id, contact, outgoing, message_id FROM messages WHERE (NOT outgoing OR from_address != '') AND NOT ("+isObsoleteDiscard+") ORDER BY id")
}

// ScanRevisedMessages calls visit for each message of ScanMessageKeys that is an amendment, has one
// applied, or has a text that starts with one of amendmentPrefixes.
func (tx *Tx) ScanRevisedMessages(amendmentPrefixes [2]string, visit func(Message) error) error {
	return scanRows(tx, newMessageDecoder(), visit, selectMessages+`WHERE (NOT outgoing OR from_address != '') AND (kind IN (?, ?, ?) OR
		instr(details, '"edited_at"') OR instr(details, '"reactions"') OR text GLOB ? OR text GLOB ?) ORDER BY id`,
		int(KindEdit), int(KindReaction), int(KindDeletion), amendmentPrefixes[0]+"*", amendmentPrefixes[1]+"*")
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
		EXISTS (SELECT 1 FROM contact_changes) OR
		EXISTS (SELECT 1 FROM mail_copies)`)
	return found, err
}
