package server

import "example.org/vostok/internal/relay/store"

// GetStore returns the store of the running services.
func (s *Server) GetStore() (database *store.Store) {
	_ = s.useServices(func(*services) error {
		database = s.store
		return nil
	})
	return database
}
