package mailbox

// DropIndexedRows ends the grace period for the readers of earlier states.
func (s *Service) DropIndexedRows() { s.journal.dropIndexed() }
