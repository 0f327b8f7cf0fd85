package drain

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/schedule"
	"example.org/vostok/internal/relay/store"
)

// ExtendBacklog makes the drain of owner, if there is one, forward the messages from firstUID on
// after the next start. No Service may be using the store.
func ExtendBacklog(tx *store.Tx, owner address.Address, firstUID uint32, expiryClock *clock.Clock) error {
	current, err := readState(tx, owner)
	if err != nil || !current.isActive() {
		return err
	}
	for index := range current.targets {
		current.targets[index].postponeFrom(firstUID)
	}
	schedule.New(nil, expiryClock, nil, tableTimers, nil).Add(tx, expiryClock.Now(), []byte(owner))
	return writeState(tx, current)
}
