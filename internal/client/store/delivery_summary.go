package store

import (
	"example.org/vostok/internal/format/cert"
)

// DeliverySummary counts the deliveries of one message.
type DeliverySummary struct {
	Message int64
	// QueuedCount leaves out the repeats of refused deliveries. PendingCount includes it.
	Count, QueuedCount, PendingCount, ClosedCount int
	// A delivery that was refused and then cancelled counts in both of these, and once in FailedCount.
	RefusedCount, CancelledCount, FailedCount int
	// AssumedCount is the number of open handovers with ledger.Delivery.IsAssumed or IsUnverified.
	AssumedCount int
	// AbandonedCount is the number of deliveries that were cancelled after their submission, without evidence of their arrival.
	AbandonedCount int
	// Failure is the reason of a refusal, and Delay that of a pending one.
	Failure, Delay string
}

const isAssumedDelivery = "state = 'delivered' AND (record ->> 'is_assumed' OR record ->> 'is_unverified')"

const selectSummaries = `SELECT message, count(*), count(*) FILTER (WHERE is_queued AND state = 'pending'), count(*) FILTER (WHERE state = 'pending'),
		count(*) FILTER (WHERE state IN ('refused', 'cancelled') AND reason != ''), count(*) FILTER (WHERE state IN ('refused', 'cancelled')),
		count(*) FILTER (WHERE state = 'cancelled'), count(*) FILTER (WHERE state = 'closed'), count(*) FILTER (WHERE ` + isAssumedDelivery + `),
		count(*) FILTER (WHERE state = 'cancelled' AND record ->> 'is_new' IS NULL AND record ->> 'is_unsent' IS NULL),
		coalesce(max(reason) FILTER (WHERE state IN ('refused', 'cancelled')), ''), coalesce(max(reason) FILTER (WHERE state = 'pending'), '')
	FROM deliveries WHERE contact != '' AND `

func decodeSummary(row rowScanner) (s DeliverySummary, err error) {
	err = row.Scan(&s.Message, &s.Count, &s.QueuedCount, &s.PendingCount, &s.RefusedCount, &s.FailedCount, &s.CancelledCount, &s.ClosedCount, &s.AssumedCount,
		&s.AbandonedCount, &s.Failure, &s.Delay)
	return s, err
}

// SummarizeDeliveries counts the deliveries of message.
func (tx *Tx) SummarizeDeliveries(message int64) (DeliverySummary, error) {
	summary, _, err := getRow(tx, decodeSummary, selectSummaries+"message = ? GROUP BY message", message)
	return summary, err
}

// ListUnconfirmedSummaries returns, by ID, the summaries of the messages with messageIDs
// that have a delivery which is neither closed nor known to be delivered.
func (tx *Tx) ListUnconfirmedSummaries(messageIDs []int64) (map[int64]DeliverySummary, error) {
	summaries := make(map[int64]DeliverySummary)
	return summaries, scanRows(tx, decodeSummary, func(summary DeliverySummary) error {
		summaries[summary.Message] = summary
		return nil
	}, selectSummaries+`message IN (SELECT message FROM json_each(?) CROSS JOIN deliveries ON message = value
		WHERE contact != '' AND (state NOT IN ('delivered', 'closed') OR `+isAssumedDelivery+`)) GROUP BY message`, encodeList(messageIDs))
}

// UnconfirmedDeliveries describes the messages that the relay of one recipient is not known to have.
type UnconfirmedDeliveries struct {
	Contact cert.Fingerprint
	Count   int
	// NewestMessage is the newest of them, and Reason is that of the oldest with one.
	NewestMessage int64
	Reason        string
	IsQueued      bool
}

// ListUnconfirmedDeliveries returns an entry for each recipient who may lack a message. With
// isLookupOnly, it counts only the deliveries that need lookups. Otherwise it leaves out those that are assumed to have arrived.
func (tx *Tx) ListUnconfirmedDeliveries(isLookupOnly bool) ([]UnconfirmedDeliveries, error) {
	return listRows(tx, func(row rowScanner) (entry UnconfirmedDeliveries, err error) {
		err = row.Scan(&entry.Contact, &entry.Count, &entry.NewestMessage, &entry.IsQueued, &entry.Reason)
		return entry, err
	}, `SELECT contact, count(*), max(message), max(is_queued),
			coalesce((SELECT reason FROM deliveries AS oldest INDEXED BY unconfirmed_deliveries
				WHERE oldest.contact = deliveries.contact AND `+isUnconfirmedDelivery+` AND reason != '' ORDER BY message LIMIT 1), '')
		FROM deliveries INDEXED BY unconfirmed_deliveries WHERE `+isUnconfirmedDelivery+" AND contact != '' AND iif(?, needs_lookup, reason != '' OR is_queued OR record ->> 'is_assumed' IS NULL) GROUP BY contact", isLookupOnly)
}
