package store

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

const (
	attemptColumns = "message, contact, address, via, ticket, submitted_at, outcome, outcome_at, reason, count"
	// isOpenAttempt selects the rows of the index open_attempts.
	isOpenAttempt = "outcome IN ('submitted', 'delayed')"
)

// Attempt is a ledger.Attempt with its delivery.
type Attempt struct {
	DeliveryKey
	ledger.Attempt
}

func decodeAttempt(row rowScanner) (a Attempt, err error) {
	var contact, to, via, ticket, outcome string
	var submittedAt, outcomeAt int64
	err = row.Scan(&a.Message, &contact, &to, &via, &ticket, &submittedAt, &outcome, &outcomeAt, &a.Reason, &a.Count)
	a.Contact, a.To, a.Via = cert.Fingerprint(contact), address.Address(to), address.Address(via)
	a.Ticket, a.Outcome, a.SubmittedAt, a.OutcomeAt = api.Ticket(ticket), ledger.Outcome(outcome), decodeTime(submittedAt), decodeTime(outcomeAt)
	return a, err
}

// PutAttempt inserts or replaces an attempt. The caller then judges its delivery, or
// calls RequestReview.
func (tx *Tx) PutAttempt(a Attempt) error {
	_, err := tx.execute("INSERT OR REPLACE INTO attempts ("+attemptColumns+", domain) VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
		a.Message, a.Contact.String(), a.To.String(), a.Via.String(), string(a.Ticket), encodeTime(a.SubmittedAt),
		string(a.Outcome), encodeTime(a.OutcomeAt), a.Reason, a.Count, a.To.Domain())
	return err
}

// RequestReview makes ListDueReviews return the delivery.
func (tx *Tx) RequestReview(key DeliveryKey) error {
	_, err := tx.execute("UPDATE deliveries SET review_at = 1 WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
	return err
}

// DeleteAttempts forgets the attempts of a delivery.
func (tx *Tx) DeleteAttempts(key DeliveryKey) error {
	_, err := tx.execute("DELETE FROM attempts WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
	return err
}

// ListAttempts returns the attempts of a delivery.
func (tx *Tx) ListAttempts(key DeliveryKey) ([]ledger.Attempt, error) {
	return listRows(tx, func(row rowScanner) (ledger.Attempt, error) {
		attempt, err := decodeAttempt(row)
		return attempt.Attempt, err
	}, "SELECT "+attemptColumns+" FROM attempts WHERE message = ? AND contact = ?", key.Message, key.Contact.String())
}

// ListMessageAttempts returns the attempts of all deliveries of a message.
func (tx *Tx) ListMessageAttempts(message int64) ([]Attempt, error) {
	return listRows(tx, decodeAttempt, "SELECT "+attemptColumns+" FROM attempts WHERE message = ?", message)
}

// ListOpenAttempts returns the attempts through via that have the outcome, which is
// OutcomeSubmitted or OutcomeDelayed.
func (tx *Tx) ListOpenAttempts(via address.Address, outcome ledger.Outcome) ([]Attempt, error) {
	return listRows(tx, decodeAttempt, "SELECT "+attemptColumns+" FROM attempts INDEXED BY open_attempts WHERE via = ? AND outcome = ? AND "+isOpenAttempt,
		via.String(), string(outcome))
}

// GetOldestSubmission returns the earliest time of the attempts through via that have
// a ticket and OutcomeSubmitted, or zero if there is none.
func (tx *Tx) GetOldestSubmission(via address.Address) (time.Time, error) {
	milliseconds, _, err := getRow(tx, decodeColumn[int64], `SELECT coalesce(min(submitted_at), 0) FROM attempts INDEXED BY open_attempts
		WHERE via = ? AND outcome = 'submitted' AND ticket != '' AND `+isOpenAttempt, via.String())
	return decodeTime(milliseconds), err
}

// ListConfirmedAttempts returns the attempts through via that domain has accepted.
func (tx *Tx) ListConfirmedAttempts(via address.Address, domain string) ([]Attempt, error) {
	return listRows(tx, decodeAttempt, "SELECT "+attemptColumns+" FROM attempts WHERE domain = ? AND via = ? AND outcome IN ('delivered', 'assumed')", domain, via.String())
}

// GetNewestLocalTicket returns that of the newest attempt since cutoff that the relay of via
// has delivered to one of its own users, or "" if there is none.
func (tx *Tx) GetNewestLocalTicket(via address.Address, cutoff time.Time) (api.Ticket, error) {
	ticket, _, err := getRow(tx, decodeColumn[string], `SELECT ticket FROM attempts
		WHERE domain = ? AND submitted_at >= ? AND via = ? AND outcome = 'delivered' ORDER BY submitted_at DESC LIMIT 1`,
		via.Domain(), encodeTime(cutoff), via.String())
	return api.Ticket(ticket), err
}

// ListAttemptsInPeriod returns the attempts at domain that were submitted before end, and whose
// outcome is not from before start.
func (tx *Tx) ListAttemptsInPeriod(domain string, start, end time.Time) ([]Attempt, error) {
	return listRows(tx, decodeAttempt, "SELECT "+attemptColumns+" FROM attempts WHERE domain = ? AND submitted_at BETWEEN ? AND ? AND outcome_at >= ?",
		domain, encodeTime(start.Add(-ledger.ReopenWindow)), encodeTime(end), encodeTime(start))
}

// HasDeliveredAttempts reports whether any stored attempt through via counts as delivered, with or without a ticket.
func (tx *Tx) HasDeliveredAttempts(via address.Address) (bool, error) {
	_, found, err := getRow(tx, decodeColumn[int], "SELECT 1 FROM attempts WHERE via = ? AND outcome IN ('delivered', 'assumed') LIMIT 1", via.String())
	return found, err
}

// ListAttemptedDomains returns the domains with a submission or a delivery within ledger.ReopenWindow before
// they were last connected, or after that. It reads about one index entry per domain that is in use.
func (tx *Tx) ListAttemptedDomains(now time.Time) ([]string, error) {
	return listRows(tx, decodeColumn[string], `
		WITH RECURSIVE domains (name) AS (
			SELECT min(domain) FROM attempts
			UNION ALL SELECT (SELECT min(domain) FROM attempts WHERE domain > name) FROM domains WHERE name IS NOT NULL)
		SELECT name FROM (SELECT name, min(?, (SELECT coalesce(max(connected_at), 0) FROM destinations WHERE domain = name)) - ? AS cutoff FROM domains)
		WHERE EXISTS (SELECT 1 FROM attempts WHERE domain = name AND outcome != 'forwarded' AND submitted_at >= cutoff)
			OR EXISTS (SELECT 1 FROM attempts WHERE domain = name AND outcome IN ('delivered', 'assumed') AND submitted_at >= cutoff - ? AND outcome_at >= cutoff)`,
		encodeTime(now), ledger.ReopenWindow.Milliseconds(), ledger.ReopenWindow.Milliseconds())
}
