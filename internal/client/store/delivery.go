package store

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// minTrackedMessages is how many of the newest messages keep their deliveries at any
// age, because the device's clock may have been wrong at a submission or be wrong now.
const minTrackedMessages = 1000

// isOpenDelivery selects the rows of the index open_deliveries.
const isOpenDelivery = "state IN ('pending', 'refused')"

// DeliveryKey names the obligation to get one message to one recipient.
type DeliveryKey struct {
	Message int64
	Contact cert.Fingerprint
}

func decodeDeliveryKey(row rowScanner) (key DeliveryKey, err error) {
	err = row.Scan(&key.Message, &key.Contact)
	return key, err
}

// AddDelivery queues message for a recipient, who need not be a contact yet.
func (tx *Tx) AddDelivery(message int64, recipient cert.Fingerprint) error {
	_, err := tx.execute("INSERT OR IGNORE INTO deliveries (message, contact, is_queued) VALUES (?, ?, 1)", message, recipient.String())
	return err
}

// AdoptDelivery stores a delivery that a sibling has begun, and requests its review.
func (tx *Tx) AdoptDelivery(key DeliveryKey) error {
	if err := tx.PutVerdict(key, ledger.Verdict{State: ledger.StatePending}); err != nil {
		return err
	}
	return tx.RequestReview(key)
}

// PutVerdict stores the verdict on a delivery, which ends its review.
func (tx *Tx) PutVerdict(key DeliveryKey, verdict ledger.Verdict) error {
	_, err := tx.execute(`INSERT OR REPLACE INTO deliveries (message, contact, state, reason, is_queued, needs_lookup, review_at)
		VALUES (?, ?, ?, ?, ?, ?, ?)`, key.Message, key.Contact.String(), string(verdict.State), verdict.Reason,
		len(verdict.SendTo) > 0, verdict.NeedsLookup, encodeTime(verdict.ReviewAt))
	return err
}

// ListDeliveries returns the deliveries of a message, or only the queued ones.
func (tx *Tx) ListDeliveries(message int64, isQueuedOnly bool) ([]DeliveryKey, error) {
	return listRows(tx, decodeDeliveryKey, "SELECT message, contact FROM deliveries WHERE message = ? AND (is_queued OR NOT ?)", message, isQueuedOnly)
}

// ListDueReviews returns up to limit deliveries whose facts have changed, or whose
// review time has come or was computed on a clock that was ahead.
func (tx *Tx) ListDueReviews(now time.Time, limit int) ([]DeliveryKey, error) {
	return listRows(tx, decodeDeliveryKey, `
		SELECT message, contact FROM deliveries WHERE review_at != 0 AND review_at <= ?1
		UNION ALL SELECT message, contact FROM deliveries WHERE review_at != 0 AND review_at > ?2 LIMIT ?3`,
		max(encodeTime(now), 1), encodeTime(now.Add(2*ledger.RepeatBackoff.Max)), limit)
}

// GetNextReviewTime returns the earliest review time, or zero if there is none.
func (tx *Tx) GetNextReviewTime() (time.Time, error) {
	milliseconds, _, err := getRow(tx, decodeColumn[int64], "SELECT review_at FROM deliveries WHERE review_at != 0 ORDER BY review_at LIMIT 1")
	return decodeTime(milliseconds), err
}

// notifyIfReviewIsDue wakes the watcher for the reviews that triggers have requested.
func (tx *Tx) notifyIfReviewIsDue() error {
	if !tx.hasWritten || tx.HasNotified(TopicOutgoing) {
		return nil
	}
	_, isDue, err := getRow(tx, decodeColumn[int], "SELECT 1 FROM deliveries WHERE review_at != 0 AND review_at = 1 LIMIT 1")
	if isDue {
		tx.Notify(TopicOutgoing)
	}
	return err
}

// requestReviewOfOpenDeliveries is for a change of the user's own relays.
func (tx *Tx) requestReviewOfOpenDeliveries() error {
	_, err := tx.execute("UPDATE deliveries INDEXED BY open_deliveries SET review_at = 1 WHERE " + isOpenDelivery)
	if err != nil {
		return err
	}
	// A dead destination may have counted as alive because of another relay's report.
	_, err = tx.execute(`UPDATE deliveries SET review_at = 1 WHERE state = 'delivered' AND (message, contact) IN (
		SELECT message, contact FROM attempts WHERE domain IN (
			SELECT domain FROM destinations GROUP BY domain HAVING max(is_dead) AND min(down_since) = 0))`)
	return err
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

// DeliverySummary counts the deliveries of one message.
type DeliverySummary struct {
	// QueuedCount leaves out the repeats of refused deliveries.
	Count, QueuedCount, RefusedCount, CancelledCount int
	// Reason is that of a refused or cancelled delivery.
	Reason string
}

// SummarizeDeliveries counts the deliveries of message.
func (tx *Tx) SummarizeDeliveries(message int64) (DeliverySummary, error) {
	summary, _, err := getRow(tx, func(row rowScanner) (s DeliverySummary, err error) {
		err = row.Scan(&s.Count, &s.QueuedCount, &s.RefusedCount, &s.CancelledCount, &s.Reason)
		return s, err
	}, `SELECT count(*), count(*) FILTER (WHERE is_queued AND state = 'pending'), count(*) FILTER (WHERE state = 'refused'),
			count(*) FILTER (WHERE state = 'cancelled'), coalesce(max(reason) FILTER (WHERE state IN ('refused', 'cancelled')), '')
		FROM deliveries WHERE message = ?`, message)
	return summary, err
}

// OpenDeliveries describes the messages that one recipient is still owed.
type OpenDeliveries struct {
	Contact cert.Fingerprint
	Count   int
	// NewestMessage is the newest of them, and Reason is that of the oldest with one.
	NewestMessage int64
	Reason        string
	IsQueued      bool
}

// ListOpenDeliveries returns an entry for each recipient who lacks a message. With
// isLookupOnly, it counts only the deliveries that need a lookup.
func (tx *Tx) ListOpenDeliveries(isLookupOnly bool) ([]OpenDeliveries, error) {
	return listRows(tx, func(row rowScanner) (open OpenDeliveries, err error) {
		err = row.Scan(&open.Contact, &open.Count, &open.NewestMessage, &open.IsQueued, &open.Reason)
		return open, err
	}, `SELECT contact, count(*), max(message), max(is_queued),
			coalesce((SELECT reason FROM deliveries AS oldest INDEXED BY open_deliveries
				WHERE oldest.contact = deliveries.contact AND `+isOpenDelivery+` AND reason != '' ORDER BY message LIMIT 1), '')
		FROM deliveries INDEXED BY open_deliveries WHERE `+isOpenDelivery+" AND (needs_lookup OR NOT ?) GROUP BY contact", isLookupOnly)
}

// DeleteOldDeliveries forgets the delivered and cancelled deliveries of the messages
// whose last submission was before cutoff, and the destinations that nothing refers to.
// It keeps those that a death which is not known yet would reopen.
func (tx *Tx) DeleteOldDeliveries(cutoff time.Time) error {
	keys, err := listRows(tx, decodeDeliveryKey, `DELETE FROM deliveries
		WHERE message <= (SELECT max(id) FROM messages) - ? AND state IN ('delivered', 'cancelled') AND NOT EXISTS (
			SELECT 1 FROM attempts WHERE message = deliveries.message AND (submitted_at >= ? OR submitted_at + ? >= (
				SELECT max(connected_at) FROM destinations WHERE domain = attempts.domain HAVING NOT max(is_dead))))
			AND review_at != 1
		RETURNING message, contact`, minTrackedMessages, encodeTime(cutoff), ledger.ReopenWindow.Milliseconds())
	for _, key := range keys {
		if err == nil {
			err = tx.DeleteAttempts(key)
		}
	}
	if err == nil && len(keys) > 0 {
		_, err = tx.execute("DELETE FROM destinations WHERE forwarded_all_at = 0 AND domain NOT IN (SELECT domain FROM attempts)")
	}
	return err
}
