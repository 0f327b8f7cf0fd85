package locate

import (
	"context"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

const allContactsStateName = "lookup_of_all_contacts"

// RequestAllLookups makes the next Reconcile look up every contact once. A restored profile
// needs that, because the relay has deleted the updates that were fetched after the backup.
func RequestAllLookups(tx *store.Tx) error {
	return profile.SaveJSONState(tx, allContactsStateName, true)
}

func (s *Service) lookUpAllIfRequested(ctx context.Context) error {
	var isRequested bool
	var fingerprints []profile.Fingerprint
	err := s.Store.View(ctx, func(tx *store.Tx) (err error) {
		if isRequested, err = profile.LoadJSONState[bool](tx, allContactsStateName); err != nil || !isRequested {
			return err
		}
		return tx.ScanContacts(func(contact store.Contact) error {
			if !contact.LastSeen.IsZero() {
				fingerprints = append(fingerprints, contact.Fingerprint)
			}
			return nil
		})
	})
	if err != nil || !isRequested {
		return err
	}
	if _, err := s.lookUpContacts(ctx, fingerprints, lookupOptions{isThorough: true}); err != nil {
		return err
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error { return profile.SaveJSONState(tx, allContactsStateName, false) })
}
