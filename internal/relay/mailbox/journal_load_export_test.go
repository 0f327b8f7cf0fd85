package mailbox

import "example.org/vostok/internal/address"

// CountGenerations returns the number of generations in the cache of the journal.
func (s *Service) CountGenerations() int { return len(s.journal.generations) }

// HasCompleteHeader reports whether the cached header of owner includes its tail.
func (s *Service) HasCompleteHeader(owner address.Address) bool {
	cached := s.headers.Get(nil, owner.Local())
	return cached != nil && cached.isComplete
}
