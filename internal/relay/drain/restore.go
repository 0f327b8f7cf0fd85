package drain

import (
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// A restored store may lack the request that stopped a drain. So a drain retires its address
// only in an epoch in which it was requested. Until then it keeps storing and forwarding.

func buildRequestEpochKey(owner address.Address) store.Key {
	return store.NewKey(tableRequestEpochs).AppendString(owner.Local())
}

// checkRequestEpoch returns the store's epoch, and whether the drain of owner was requested in it.
func checkRequestEpoch(reader store.Reader, owner address.Address) (epoch string, isRequested bool, err error) {
	if epoch, err = mailbox.LoadEpochID(reader); err != nil || epoch == mailbox.FirstEpochID {
		return epoch, true, err
	}
	value, found, err := reader.Get(buildRequestEpochKey(owner))
	if err != nil || !found {
		return epoch, false, err
	}
	row := store.NewDecoder(value, 1)
	return epoch, row.ReadString() == epoch, row.Finish()
}

// recordRequestEpoch lets the active drain current retire its address in this epoch.
func (s *Service) recordRequestEpoch(tx *store.Tx, current *state) error {
	epoch, isRequested, err := checkRequestEpoch(tx, current.owner)
	if err != nil || isRequested {
		return err
	}
	tx.Set(buildRequestEpochKey(current.owner), store.NewEncoder(1).PutString(epoch).Bytes())
	if now := s.options.Clock.Now(); !now.Before(current.endsAt) {
		s.timers.Add(tx, now, []byte(current.owner))
	}
	return nil
}

// loadEnd is getEnd, but always in the future for a drain that was not requested in this epoch.
func (s *Service) loadEnd(reader store.Reader, current *state) (time.Time, error) {
	_, isRequested, err := checkRequestEpoch(reader, current.owner)
	end, now := s.getEnd(current), s.options.Clock.Now()
	if !isRequested {
		end = getLatest(end, now.Add(s.options.Duration/extensionDivisor))
	}
	return end, err
}
