package store

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
)

// Counts of messages back up the rules that go by time, because the device's clock
// may have been wrong at a submission or be wrong now.
const (
	// minRequeuedMessages is how many RequeueSubmissions queues at any age.
	minRequeuedMessages = 20
	// minTrackedMessages is how many of the newest messages keep their deliveries
	// at any age.
	minTrackedMessages = 1000
)

const deliveryColumns = "message, contact, queued, via, submitted_at, tried, failed, refused, failing_since"

// Delivery is the progress of an outgoing message toward one recipient.
type Delivery struct {
	Message int64
	Contact cert.Fingerprint
	// Queued is true while the message awaits submission for this recipient.
	Queued bool
	// Via is the user's address through which it was last submitted.
	Via         address.Address
	SubmittedAt time.Time
	// Tried are the recipient's addresses that it was submitted to. Failed are
	// those for which a relay reported a delay or a refusal, and Refused those
	// with a refusal.
	Tried, Failed, Refused []address.Address
	// FailingSince is set while the recipient's relay list may be out of date.
	FailingSince time.Time
}

func decodeDelivery(row rowScanner) (delivery Delivery, err error) {
	var submittedAt, failingSince int64
	var tried, failed, refused string
	err = row.Scan(&delivery.Message, &delivery.Contact, &delivery.Queued, &delivery.Via, &submittedAt, &tried, &failed, &refused, &failingSince)
	delivery.SubmittedAt, delivery.FailingSince = decodeTime(submittedAt), decodeTime(failingSince)
	delivery.Tried, delivery.Failed, delivery.Refused = decodeAddresses(tried), decodeAddresses(failed), decodeAddresses(refused)
	return delivery, err
}

// PutDelivery inserts or replaces a delivery.
func (tx *Tx) PutDelivery(delivery Delivery) error {
	_, err := tx.execute("INSERT OR REPLACE INTO deliveries ("+deliveryColumns+") VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
		delivery.Message, delivery.Contact.String(), delivery.Queued, delivery.Via.String(), encodeTime(delivery.SubmittedAt),
		encodeAddresses(delivery.Tried), encodeAddresses(delivery.Failed), encodeAddresses(delivery.Refused), encodeTime(delivery.FailingSince))
	return err
}

// ListDeliveries returns the deliveries of a message.
func (tx *Tx) ListDeliveries(messageID int64) ([]Delivery, error) {
	return listRows(tx, decodeDelivery, "SELECT "+deliveryColumns+" FROM deliveries WHERE message = ?", messageID)
}

// ListFailedMessages returns the messages for which an address of contact has
// failed.
func (tx *Tx) ListFailedMessages(contact cert.Fingerprint) (messageIDs []int64, err error) {
	return listRows(tx, decodeColumn[int64], "SELECT message FROM deliveries WHERE contact = ? AND failed != ''", contact.String())
}

// ListFailingContacts returns the contacts to whom delivery fails at every known
// address, each with the time at which the oldest such message was submitted.
func (tx *Tx) ListFailingContacts() (map[cert.Fingerprint]time.Time, error) {
	failing := make(map[cert.Fingerprint]time.Time)
	err := scanRows(tx, decodeDelivery, func(delivery Delivery) error {
		failing[delivery.Contact] = clock.Earliest(failing[delivery.Contact], delivery.FailingSince)
		return nil
	}, "SELECT "+deliveryColumns+" FROM deliveries INDEXED BY failed_deliveries WHERE failed != '' AND failing_since != 0")
	return failing, err
}

// RequeueSubmissions queues again what the relay of via may have lost: the
// deliveries that it had delayed, those that it accepted within window of the
// last one, and the contact changes. Calling it again has no further effect.
func (tx *Tx) RequeueSubmissions(via address.Address, window time.Duration) error {
	messageIDs, err := listRows(tx, decodeColumn[int64], `
		WITH newest AS (
			SELECT message, max(submitted_at) AS submitted_at FROM deliveries WHERE via = ?1
			GROUP BY message ORDER BY message DESC LIMIT ?3)
		UPDATE deliveries SET queued = 1, via = '', tried = '', failed = '', refused = '', failing_since = 0
		WHERE via = ?1 AND (failed != refused OR message IN (SELECT message FROM newest) OR
			submitted_at >= (SELECT submitted_at FROM newest ORDER BY message DESC LIMIT 1) - ?2)
		RETURNING message`, via.String(), window.Milliseconds(), minRequeuedMessages)
	if err != nil {
		return err
	}
	for _, id := range messageIDs {
		tx.Notify(TopicOutgoing)
		if _, err := tx.execute("UPDATE messages SET state = 'queued', failure = '' WHERE id = ?", id); err != nil {
			return err
		}
	}
	if _, err := tx.execute("UPDATE deliveries SET via = '' WHERE via = ?", via.String()); err != nil {
		return err
	}
	changeIDs, err := listRows(tx, decodeColumn[int64], "UPDATE contact_changes SET via = '' WHERE via = ? RETURNING id", via.String())
	if len(changeIDs) > 0 {
		tx.Notify(TopicOutgoing)
	}
	return err
}

// DeleteOldDeliveries forgets the deliveries that were submitted before cutoff
// and have not failed, through via or through an address that is no longer
// fetched. The caller has just read the mailbox of via, so no report about them
// is waiting there.
func (tx *Tx) DeleteOldDeliveries(via address.Address, cutoff time.Time) error {
	_, err := tx.execute(`DELETE FROM deliveries
		WHERE message <= (SELECT max(id) FROM messages) - ? AND NOT queued AND failing_since = 0 AND submitted_at < ?
			AND (via = ? OR via NOT IN (SELECT address FROM mailboxes))`, minTrackedMessages, encodeTime(cutoff), via.String())
	return err
}
