package relay

// GetHeldMemoryBytes returns what is reserved of the buffer memory.
func (s *Server) GetHeldMemoryBytes() (byteCount int64) {
	_ = s.useServices(func(set *services) error { // Without services, nothing is held.
		byteCount = set.memory.GetStats().Held
		return nil
	})
	return byteCount
}
