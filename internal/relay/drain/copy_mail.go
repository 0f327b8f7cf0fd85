package drain

import "example.org/vostok/internal/relay/store"

// RecoverForMail has deferred mail bring back a lost account whose owner has left, and so never logs in. Call it after KeepCopies.
func (s *Service) RecoverForMail() {
	s.copies.RecoverForMail(stateCopyKind, func(value []byte) bool {
		return len(value) > 0 && phase(store.NewDecoder(value, value[0]).ReadUint()) != phaseActive // Every version starts with the phase.
	})
}
