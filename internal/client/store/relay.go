package store

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/ledger"
)

// RelayState is what the device has last seen of the relay of one of its mailboxes.
type RelayState struct {
	// FailingSince is zero if the last request succeeded. Problem is the failure.
	FailingSince time.Time
	Problem      string
	// WaitedAt is when the failing relay was last given the whole timeout.
	WaitedAt time.Time
	// Epoch is from the last login, and Incidents from the last api.ProgressReport.
	Epoch, Incidents string
}

// GetRelayState returns the zero value if nothing is stored for owner.
func (tx *Tx) GetRelayState(owner address.Address) (RelayState, error) {
	state, _, err := getRow(tx, func(row rowScanner) (state RelayState, err error) {
		var failingSince, waitedAt int64
		err = row.Scan(&failingSince, &state.Problem, &waitedAt, &state.Epoch, &state.Incidents)
		state.FailingSince, state.WaitedAt = decodeTime(failingSince), decodeTime(waitedAt)
		return state, err
	}, "SELECT failing_since, problem, waited_at, epoch, incidents FROM relays WHERE address = ?", owner.String())
	return state, err
}

// PutRelayState stores state, and requests the reviews that it may change.
func (tx *Tx) PutRelayState(owner address.Address, state RelayState) error {
	previous, err := tx.GetRelayState(owner)
	if err != nil || previous == state {
		return err
	}
	_, err = tx.execute("INSERT OR REPLACE INTO relays (address, failing_since, problem, waited_at, epoch, incidents) VALUES (?, ?, ?, ?, ?, ?)",
		owner.String(), encodeTime(state.FailingSince), state.Problem, encodeTime(state.WaitedAt), state.Epoch, state.Incidents)
	if err != nil || previous.FailingSince.IsZero() == state.FailingSince.IsZero() {
		return err
	}
	tx.Notify(TopicOutgoing | TopicProgress | TopicSiblings)
	return tx.requestReviewOfOpenDeliveries()
}

const destinationColumns = "domain, via, down_since, is_dead, forwarded_all_at, connected_at, claim_id, claim_at, claim_exceptions"

type destinationRow struct {
	domain string
	ledger.Destination
}

func decodeDestination(row rowScanner) (d destinationRow, err error) {
	var downSince, forwardedAllAt, connectedAt, claimAt int64
	var exceptions []byte
	err = row.Scan(&d.domain, &d.Via, &downSince, &d.IsDead, &forwardedAllAt, &connectedAt, &d.Claim.ID, &claimAt, &exceptions)
	d.Claim.At, d.Claim.Exceptions = decodeTime(claimAt), string(exceptions)
	d.DownSince, d.ForwardedAllAt, d.ConnectedAt = decodeTime(downSince), decodeTime(forwardedAllAt), decodeTime(connectedAt)
	return d, err
}

// GetDestination returns what the relay of via has last said about domain.
func (tx *Tx) GetDestination(domain string, via address.Address) (destination ledger.Destination, found bool, err error) {
	row, found, err := getRow(tx, decodeDestination, "SELECT "+destinationColumns+" FROM destinations WHERE domain = ? AND via = ?", domain, via.String())
	row.Via = via
	return row.Destination, found, err
}

// ListClaimIDs returns, by domain, the ID of each claim that the relay of via has reported.
func (tx *Tx) ListClaimIDs(via address.Address) (map[string]int64, error) {
	claimIDs := make(map[string]int64)
	return claimIDs, scanRows(tx, func(row rowScanner) (d destinationRow, err error) {
		err = row.Scan(&d.domain, &d.Claim.ID)
		return d, err
	}, func(row destinationRow) error {
		claimIDs[row.domain] = row.Claim.ID
		return nil
	}, "SELECT domain, claim_id FROM destinations WHERE via = ? AND claim_at != 0", via.String())
}

// PutDestination stores a report about domain. With needsReview, the deliveries that
// were attempted there are reviewed.
func (tx *Tx) PutDestination(domain string, destination ledger.Destination, needsReview bool) error {
	_, err := tx.execute("INSERT OR REPLACE INTO destinations ("+destinationColumns+") VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)",
		domain, destination.Via.String(), encodeTime(destination.DownSince), destination.IsDead, encodeTime(destination.ForwardedAllAt), encodeTime(destination.ConnectedAt),
		destination.Claim.ID, encodeTime(destination.Claim.At), []byte(destination.Claim.Exceptions))
	if err != nil || !needsReview {
		return err
	}
	_, err = tx.execute(`UPDATE deliveries SET review_at = 1 WHERE (? OR `+isOpenDelivery+`) AND state != 'cancelled'
		AND (message, contact) IN (SELECT message, contact FROM attempts WHERE domain = ?)`, destination.IsDead, domain)
	return err
}

// RequestReviewOfForwards is for the deliveries that domain has confirmed for an address which
// their recipient has left since.
func (tx *Tx) RequestReviewOfForwards(domain string) error {
	_, err := tx.execute(`UPDATE deliveries SET review_at = 1 WHERE (message, contact) IN (
		SELECT message, contact FROM attempts JOIN contacts ON fingerprint = contact
		WHERE domain = ? AND outcome IN ('delivered', 'assumed') AND instr(addresses, address) = 0)`, domain)
	return err
}

// LoadFacts returns the present state of the user's relays and their destinations.
func (tx *Tx) LoadFacts() (facts ledger.Facts, err error) {
	facts.Relays, err = listRows(tx, func(row rowScanner) (relay ledger.Relay, err error) {
		var failingSince int64
		err = row.Scan(&relay.Address, &relay.IsCurrent, &failingSince, &relay.Problem)
		relay.FailingSince = decodeTime(failingSince)
		return relay, err
	}, `SELECT address, NOT draining, coalesce(failing_since, 0), coalesce(problem, '')
		FROM mailboxes LEFT JOIN relays USING (address) ORDER BY closing, list_index`)
	if err != nil {
		return facts, err
	}
	facts.Destinations = make(map[string][]ledger.Destination)
	err = scanRows(tx, decodeDestination, func(row destinationRow) error {
		facts.Destinations[row.domain] = append(facts.Destinations[row.domain], row.Destination)
		return nil
	}, "SELECT "+destinationColumns+" FROM destinations WHERE domain IN (SELECT domain FROM destinations WHERE down_since != 0 OR forwarded_all_at != 0 OR claim_at != 0)")
	return facts, err
}
