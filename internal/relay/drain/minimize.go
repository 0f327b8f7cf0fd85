package drain

import (
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// Move is what a minimal relay keeps of the drain of an address.
type Move struct {
	// PendingCount counts the queued forwards that a target has yet to confirm.
	PendingCount int

	ended *state // nil if the user has not moved
}

// LoadMove reads the drain of holder from a store that no Service is using.
func LoadMove(reader store.Reader, holder account.Account) (move Move, err error) {
	current, err := readState(reader, holder.Address)
	if err != nil || !current.hasMoved(holder) {
		return move, err
	}
	for _, entry := range current.targets {
		move.PendingCount += int(entry.pendingCount)
	}
	move.ended = &state{owner: current.owner, version: current.version, destination: current.destination, isLocalMove: current.isLocalMove}
	return move, nil
}

// SaveEnded stores the drain as ended, if there was one.
func (m Move) SaveEnded(tx *store.Tx) error {
	if m.ended == nil {
		return nil
	}
	return writeState(tx, m.ended)
}
