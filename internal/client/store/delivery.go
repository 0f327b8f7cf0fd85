package store

import (
	"encoding/json"
	"slices"
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// These select the rows of the indexes open_deliveries and unconfirmed_deliveries.
const (
	isOpenDelivery        = "state NOT IN ('closed', 'cancelled')"
	isUnconfirmedDelivery = "state IN ('pending', 'refused')"
)

// The values of deliveries.review_at that are no times. Both are due at once.
const (
	// reviewAfterChange means that an input has changed since the decision.
	reviewAfterChange = 1
	// reviewByQuery means that the decision needs a query.
	reviewByQuery = 2
)

// Siblings is the Contact of the delivery of a message's copy to the user's other devices. It is no recipient.
const Siblings cert.Fingerprint = ""

// DeliveryKey names the obligation to get one message to one recipient.
type DeliveryKey struct {
	Message int64
	Contact cert.Fingerprint
}

func decodeDeliveryKey(row rowScanner) (key DeliveryKey, err error) {
	err = row.Scan(&key.Message, &key.Contact)
	return key, err
}

// Delivery is a ledger.Delivery with its key.
type Delivery struct {
	DeliveryKey
	ledger.Delivery
}

const selectDeliveries = "SELECT message, contact, state, reason, record FROM deliveries "

func decodeDelivery(row rowScanner) (d Delivery, err error) {
	var contact, state, record string
	if err := row.Scan(&d.Message, &contact, &state, &d.Reason, &record); err != nil {
		return d, err
	}
	d.Contact, d.State = cert.Fingerprint(contact), ledger.State(state)
	return d, json.Unmarshal([]byte(record), &d.Delivery)
}

// encodeRecord omits the fields that have columns of their own.
func encodeRecord(delivery ledger.Delivery) (string, error) {
	delivery.State, delivery.Reason = "", ""
	encoded, err := json.Marshal(delivery)
	return string(encoded), err
}

// AddDelivery queues message for a recipient, who need not be a contact yet.
func (tx *Tx) AddDelivery(message int64, recipient cert.Fingerprint) error {
	_, err := tx.execute(`INSERT OR IGNORE INTO deliveries (message, contact, record, is_queued) VALUES (?, ?, '{"is_new":true}', 1)`, message, recipient.String())
	return err
}

// PutDelivery stores a delivery without a decision, and requests its review.
func (tx *Tx) PutDelivery(delivery Delivery) error {
	if delivery.State == "" {
		delivery.State = ledger.StatePending
	}
	return tx.putDecision(delivery.DeliveryKey, ledger.Decision{Delivery: delivery.Delivery}, reviewAfterChange)
}

// PutDecision stores the decision on a delivery, which ends its review, and notifies the watcher of its requests.
func (tx *Tx) PutDecision(key DeliveryKey, decision ledger.Decision) error {
	var reviewAt int64
	if decision.NeedsQuery {
		reviewAt = reviewByQuery
	} else if !decision.ReviewAt.IsZero() {
		reviewAt = encodeTime(decision.ReviewAt.Add(time.Millisecond - 1)) // Rounding down would make it due too early.
	}
	if len(decision.SendTo) > 0 {
		tx.Notify(TopicOutgoing)
	}
	if reviewAt != 0 {
		tx.Notify(TopicQuery)
	}
	if decision.IsUnreached {
		tx.Notify(TopicLookup)
	}
	if err := tx.putDecision(key, decision, reviewAt); err != nil || !decision.NeedsLookup {
		return err
	}
	return tx.RequestLookup(key.Contact)
}

// putDecision writes nothing if the row is unchanged.
func (tx *Tx) putDecision(key DeliveryKey, decision ledger.Decision, reviewAt int64) error {
	record, err := encodeRecord(decision.Delivery)
	if err != nil {
		return err
	}
	_, err = tx.execute(`INSERT INTO deliveries (message, contact, state, reason, record, is_queued, needs_lookup, review_at) VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)
		ON CONFLICT DO UPDATE SET (state, reason, record, is_queued, needs_lookup, review_at) = (?3, ?4, ?5, ?6, ?7, ?8)
		WHERE (state, reason, record, is_queued, needs_lookup, review_at) != (?3, ?4, ?5, ?6, ?7, ?8)`,
		key.Message, key.Contact.String(), string(decision.State), decision.Reason, record, len(decision.SendTo) > 0, decision.IsUnreached, reviewAt)
	return err
}

// GetDelivery returns found = false for a message whose deliveries have all closed.
func (tx *Tx) GetDelivery(key DeliveryKey) (delivery Delivery, found bool, err error) {
	return getRow(tx, decodeDelivery, selectDeliveries+"WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
}

// ListDeliveries returns the deliveries of a message, or only the queued ones, sorted by recipient.
func (tx *Tx) ListDeliveries(message int64, isQueuedOnly bool) ([]Delivery, error) {
	return listRows(tx, decodeDelivery, selectDeliveries+"WHERE message = ? AND (is_queued OR NOT ?) ORDER BY contact", message, isQueuedOnly)
}

// DeleteDelivery removes one delivery.
func (tx *Tx) DeleteDelivery(key DeliveryKey) error {
	_, err := tx.execute("DELETE FROM deliveries WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
	return err
}

// DeleteDeliveries removes the deliveries of a message to its recipients, of which none is open.
func (tx *Tx) DeleteDeliveries(message int64) error {
	_, err := tx.execute("DELETE FROM deliveries WHERE message = ? AND contact != ''", message)
	return err
}

// ListUnconfirmedRecipients returns the recipients whose relays are not known to have message, and who may still get it.
func (tx *Tx) ListUnconfirmedRecipients(message int64) ([]cert.Fingerprint, error) {
	return listRows(tx, decodeColumn[cert.Fingerprint], "SELECT contact FROM deliveries WHERE message = ? AND contact != '' AND "+isUnconfirmedDelivery, message)
}

// ListQueuedMessages returns up to limit messages that await a submission: those that
// were never submitted, and then the others, each group oldest first.
func (tx *Tx) ListQueuedMessages(limit int, includesRepeats bool) ([]int64, error) {
	ids, err := listRows(tx, decodeColumn[int64],
		"SELECT id FROM messages INDEXED BY queued_messages WHERE state = 'queued' AND from_address = '' ORDER BY id LIMIT ?", limit)
	if err != nil || len(ids) == limit || !includesRepeats {
		return ids, err
	}
	repeated, err := listRows(tx, decodeColumn[int64], "SELECT DISTINCT message FROM deliveries WHERE is_queued ORDER BY message LIMIT ?", limit)
	for _, id := range repeated {
		if len(ids) < limit && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// HasNewMessages reports whether a message awaits its first submission.
func (tx *Tx) HasNewMessages() (bool, error) {
	ids, err := tx.ListQueuedMessages(1, false)
	return len(ids) > 0, err
}

// ListChangedDeliveries returns up to limit deliveries whose inputs have changed since their decision.
func (tx *Tx) ListChangedDeliveries(limit int) ([]DeliveryKey, error) {
	return listRows(tx, decodeDeliveryKey, "SELECT message, contact FROM deliveries WHERE review_at != 0 AND review_at = ? LIMIT ?", reviewAfterChange, limit)
}

// ListMessagesAwaitingQuery returns the messages with a delivery whose last decision needs a query.
func (tx *Tx) ListMessagesAwaitingQuery() ([]int64, error) {
	return listRows(tx, decodeColumn[int64], "SELECT DISTINCT message FROM deliveries INDEXED BY deliveries_by_review WHERE review_at != 0 AND review_at = ?", reviewByQuery)
}

// ListDueDeliveries returns the deliveries that need a review or a query by now, or whose review time was computed on
// a clock that was far ahead. includesUnconfirmed adds every open one without a valid receipt that is not queued.
func (tx *Tx) ListDueDeliveries(now time.Time, includesUnconfirmed bool) ([]DeliveryKey, error) {
	return listRows(tx, decodeDeliveryKey, `
		SELECT message, contact FROM deliveries INDEXED BY deliveries_by_review WHERE review_at != 0 AND review_at <= ?1
		UNION SELECT message, contact FROM deliveries INDEXED BY deliveries_by_review WHERE review_at != 0 AND review_at > ?2
		UNION SELECT message, contact FROM deliveries INDEXED BY unconfirmed_deliveries WHERE ?3 AND `+isUnconfirmedDelivery+` AND NOT is_queued
		ORDER BY 1, 2`, max(encodeTime(now), reviewByQuery), encodeTime(now.Add(ledger.MaxChatReviewDelay)), includesUnconfirmed)
}

// GetNextReviewTime returns the earliest review time, or zero if there is none.
func (tx *Tx) GetNextReviewTime() (time.Time, error) {
	milliseconds, _, err := getRow(tx, decodeColumn[int64], "SELECT review_at FROM deliveries WHERE review_at != 0 ORDER BY review_at LIMIT 1")
	return decodeTime(milliseconds), err
}

// notifyIfReviewIsDue wakes the watcher for the reviews that triggers have requested.
func (tx *Tx) notifyIfReviewIsDue() error {
	if !tx.hasWritten || tx.HasNotified(TopicOutgoing|TopicQuery) {
		return nil
	}
	changed, err := tx.ListChangedDeliveries(1)
	if len(changed) > 0 {
		tx.Notify(TopicOutgoing | TopicQuery)
	}
	return err
}

// requestReviewOfMessage also covers the cancelled deliveries of message.
func (tx *Tx) requestReviewOfMessage(message int64) error {
	_, err := tx.execute("UPDATE deliveries SET review_at = ? WHERE message = ?", reviewAfterChange, message)
	return err
}

// requestReviewOfUnconfirmed is for a change of the user's own relays.
func (tx *Tx) requestReviewOfUnconfirmed() error {
	_, err := tx.execute("UPDATE deliveries INDEXED BY unconfirmed_deliveries SET review_at = ? WHERE "+isUnconfirmedDelivery, reviewAfterChange)
	return err
}
