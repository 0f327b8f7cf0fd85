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
	// Incarnation is from the last login.
	Incarnation string
}

// GetRelayState returns the zero value if nothing is stored for owner.
func (tx *Tx) GetRelayState(owner address.Address) (RelayState, error) {
	state, _, err := getRow(tx, func(row rowScanner) (state RelayState, err error) {
		var failingSince, waitedAt int64
		err = row.Scan(&failingSince, &state.Problem, &waitedAt, &state.Incarnation)
		state.FailingSince, state.WaitedAt = decodeTime(failingSince), decodeTime(waitedAt)
		return state, err
	}, "SELECT failing_since, problem, waited_at, epoch FROM relays WHERE address = ?", owner.String())
	return state, err
}

// PutRelayState stores state, and requests the reviews that it may change.
func (tx *Tx) PutRelayState(owner address.Address, state RelayState) error {
	previous, err := tx.GetRelayState(owner)
	if err != nil || previous == state {
		return err
	}
	_, err = tx.execute("INSERT OR REPLACE INTO relays (address, failing_since, problem, waited_at, epoch) VALUES (?, ?, ?, ?, ?)",
		owner.String(), encodeTime(state.FailingSince), state.Problem, encodeTime(state.WaitedAt), state.Incarnation)
	if err != nil || previous.FailingSince.IsZero() == state.FailingSince.IsZero() {
		return err
	}
	tx.Notify(TopicOutgoing | TopicQuery | TopicSiblings)
	return tx.requestReviewOfUnconfirmed()
}

// LoadOwnRelays returns the present state of the user's relays.
func (tx *Tx) LoadOwnRelays() (ownRelays ledger.OwnRelays, err error) {
	ownRelays.Relays, err = listRows(tx, func(row rowScanner) (relay ledger.Relay, err error) {
		var failingSince int64
		err = row.Scan(&relay.Address, &relay.IsCurrent, &relay.IsVostok, &failingSince, &relay.Problem)
		relay.FailingSince = decodeTime(failingSince)
		return relay, err
	}, `SELECT address, NOT draining, coalesce(epoch, '') != '', coalesce(failing_since, 0), coalesce(problem, '')
		FROM mailboxes LEFT JOIN relays USING (address) ORDER BY closing, list_index`)
	return ownRelays, err
}

// migrateRelayStates deletes the digest of the incidents that a relay had reported.
func migrateRelayStates(tx *Tx) error {
	return tx.executeScript("ALTER TABLE relays DROP COLUMN incidents;")
}
