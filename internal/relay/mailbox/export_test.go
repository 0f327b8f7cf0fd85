package mailbox

// DropIndexedRows ends the grace period for the readers of earlier states.
func (s *Service) DropIndexedRows() { s.journal.dropIndexed() }

// IsJournalEmpty reports whether all slices are in runs.
func (s *Service) IsJournalEmpty() bool {
	bounds := s.journal.getBounds()
	return bounds.first == bounds.next
}

// MeasureJournal returns the memory that the journal takes.
func (s *Service) MeasureJournal() int {
	return s.journal.measure()
}
