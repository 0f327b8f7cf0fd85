package contacts

import (
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// Service is safe for concurrent use.
type Service struct {
	*profile.Profile
	Records *records.Service
}

// QueueContactChanges is called for the changes of contacts that only this device
// has seen. Changes that came by mail reach every device by themselves.
func (c *Service) QueueContactChanges(tx *store.Tx, fingerprints ...profile.Fingerprint) error {
	// A held announcement may have to add or drop these recipients.
	tx.NotifyWatcher()
	if hasSiblings, err := c.Records.HasLinkedSiblings(tx); err != nil || !hasSiblings {
		return err
	}
	for _, contact := range fingerprints {
		if err := tx.QueueContactChange(contact); err != nil {
			return err
		}
	}
	return nil
}
