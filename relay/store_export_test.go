package relay

import (
	"context"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/witness"
)

// GetStore returns the store of the running services.
func (s *Server) GetStore() (database *store.Store) {
	_ = s.useServices(func(*services) error {
		database = s.store
		return nil
	})
	return database
}

// ReadWitnessedGeneration returns the generation of this relay's store that the relay at domain has, or 0.
func (s *Server) ReadWitnessedGeneration(ctx context.Context, client *api.Client, domain string) uint64 {
	sealed, err := client.GetRecord(ctx, domain, witness.Options{Domain: s.config.Domain, Secret: s.signer.GetIssuerKey()}.GetRecordKey())
	if err != nil || sealed == nil {
		return 0
	}
	return sealed.Sequence
}

// CountPendingCopies returns the number of values that the relay has yet to write to a witness.
func (s *Server) CountPendingCopies() (count int) {
	_ = s.useServices(func(set *services) error {
		return s.store.View(context.Background(), func(reader store.Reader) (err error) {
			count, err = set.copies.CountPending(reader)
			return err
		})
	})
	return count
}
