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
	current.extendBacklogs(firstUID)
	schedule.New(nil, expiryClock, nil, tableTimers, nil).Add(tx, expiryClock.Now(), []byte(owner))
	return writeState(tx, current)
}

// ForwardStoredMail implements mailbox.Forwarder.
func (s *Service) ForwardStoredMail(tx *store.Tx, owner address.Address, firstUID uint32) error {
	return s.modifyState(tx, owner, func(current *state) error {
		current.extendBacklogs(firstUID)
		s.scheduleBacklog(tx, current)
		return nil
	})
}

func (s *state) extendBacklogs(firstUID uint32) {
	for index := range s.targets {
		s.targets[index].postponeFrom(firstUID)
	}
}
