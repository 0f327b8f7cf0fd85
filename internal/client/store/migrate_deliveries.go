package store

import (
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/timing"
)

// In deliveries, record has a ledger.Delivery as JSON, without state and reason. The
// other columns cache the rest of a ledger.Decision.
const deliverySchema = `
ALTER TABLE deliveries ADD COLUMN record TEXT NOT NULL DEFAULT '{}';
DROP INDEX open_deliveries;
CREATE INDEX open_deliveries ON deliveries (contact) WHERE state NOT IN ('closed', 'cancelled');
CREATE INDEX unconfirmed_deliveries ON deliveries (contact) WHERE state IN ('pending', 'refused');

DROP TRIGGER review_deleted_message;
CREATE TRIGGER review_deleted_message AFTER UPDATE OF kind ON messages WHEN NEW.outgoing BEGIN
	UPDATE deliveries SET review_at = 1 WHERE message = NEW.id AND state NOT IN ('closed', 'cancelled');
END;
DROP TRIGGER review_changed_contact;
CREATE TRIGGER review_changed_contact AFTER UPDATE ON contacts
WHEN NEW.addresses != OLD.addresses OR NEW.blocked != OLD.blocked OR NEW.certificate != OLD.certificate BEGIN
	UPDATE deliveries SET review_at = 1 WHERE contact = NEW.fingerprint AND state NOT IN ('closed', 'cancelled');
END;

DROP TRIGGER IF EXISTS keep_earlier_list;
DROP TRIGGER IF EXISTS delete_earlier_lists;
DROP TABLE IF EXISTS earlier_lists;
DROP TABLE IF EXISTS destinations;
ALTER TABLE contacts DROP COLUMN list_received_at;
DELETE FROM state WHERE name IN ('last_adopted', 'claim_clock_lead') OR name GLOB 'restore_noticed_at *';
`

// releasedAttempt is the last submission to one address, as schema versions 3 and 4 stored it.
type releasedAttempt struct {
	ledger.Target
	ticket, outcome, reason string
	outcomeAt               time.Time
}

// countsAsDelivered is also true for an attempt without a ticket about which no report has come, unless its delivery has a problem.
func (a releasedAttempt) countsAsDelivered(hasProblem bool) bool {
	return a.outcome == "delivered" || a.outcome == "assumed" || a.outcome == "submitted" && a.ticket == "" && !hasProblem
}

// releasedDelivery is a row of deliveries in schema version 4, with the addresses of its contact.
type releasedDelivery struct {
	Delivery
	isQueued  bool
	addresses []address.Address
}

// migrateDeliveries replaces the attempts of each delivery with a ledger.Delivery. No relay knows the IDs of earlier
// mail, so what counted as delivered becomes a handover. Its age is measured at the last use of the profile.
func migrateDeliveries(tx *Tx) error {
	rows, err := listRows(tx, func(row rowScanner) (d releasedDelivery, err error) {
		var addresses string
		err = row.Scan(&d.Message, &d.Contact, &d.State, &d.Reason, &d.isQueued, &addresses)
		d.addresses = decodeAddresses(addresses)
		return d, err
	}, `SELECT message, contact, state, reason, is_queued, coalesce(addresses, '')
		FROM deliveries LEFT JOIN contacts ON fingerprint = contact`)
	if err != nil {
		return err
	}
	// A clock that was ahead at one of the two must not make all deliveries old.
	lastUse, _, err := getRow(tx, decodeColumn[int64],
		"SELECT min((SELECT coalesce(max(acknowledged_at), 0) FROM mailboxes), (SELECT coalesce(max(submitted_at), 0) + ? FROM attempts))", timing.HandoverTimeout.Milliseconds()+1)
	if err == nil {
		err = tx.executeScript(deliverySchema + "DELETE FROM deliveries;")
	}
	for _, row := range rows {
		if err != nil {
			return err
		}
		var attempts []releasedAttempt
		if attempts, err = listReleasedAttempts(tx, row.Message, row.Contact); err == nil {
			err = tx.PutDelivery(Delivery{row.DeliveryKey, convertAttempts(row, attempts, decodeTime(lastUse))})
		}
	}
	if err != nil {
		return err
	}
	return tx.executeScript("DROP TABLE attempts; UPDATE deliveries SET review_at = 0 WHERE state = 'cancelled'")
}

func listReleasedAttempts(tx *Tx, message int64, contact cert.Fingerprint) ([]releasedAttempt, error) {
	return listRows(tx, func(row rowScanner) (a releasedAttempt, err error) {
		var submittedAt, outcomeAt int64
		err = row.Scan(&a.Address, &a.Via, &submittedAt, &a.Count, &a.ticket, &a.outcome, &a.reason, &outcomeAt)
		a.SubmittedAt, a.outcomeAt = decodeTime(submittedAt), decodeTime(outcomeAt)
		return a, err
	}, "SELECT address, via, submitted_at, count, ticket, outcome, reason, outcome_at FROM attempts WHERE message = ? AND contact = ?", message, contact.String())
}

func convertAttempts(row releasedDelivery, attempts []releasedAttempt, lastUse time.Time) ledger.Delivery {
	converted := ledger.Delivery{State: row.State, Reason: row.Reason, IsNew: len(attempts) == 0 && row.State != ledger.StateDelivered}
	if row.State == ledger.StateCancelled {
		converted.Reason = "" // Only a refusal has one.
	}
	for _, attempt := range attempts {
		converted.Targets = append(converted.Targets, attempt.Target)
	}
	for _, attempt := range attempts {
		switch {
		case attempt.outcome == "refused", attempt.outcome == "submitted" && attempt.reason != "":
			converted.RecordProblem(attempt.Address, true, attempt.reason)
		case attempt.outcome == "delayed":
			converted.RecordProblem(attempt.Address, false, attempt.reason)
		case attempt.countsAsDelivered(row.Reason != "") && !slices.Contains(row.addresses, converted.Receipt.Address):
			converted.Receipt, converted.CheckedAt = ledger.Receipt{Address: attempt.Address, SentAt: max(attempt.SubmittedAt.Unix(), 1)}, attempt.outcomeAt
		}
	}
	// A delivery with a reason is open whatever its age, because the relay that took it has died.
	isOld := lastUse.Sub(converted.CheckedAt) > timing.HandoverTimeout
	if row.State == ledger.StateDelivered && converted.Receipt.Address == "" || converted.Receipt.Address != "" && isOld && row.Reason == "" && !row.isQueued {
		return ledger.Delivery{State: ledger.StateClosed}
	}
	return converted
}
