package locate

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

const (
	allContactsStateName = "lookup_of_all_contacts"
	// unansweredStateName has the contacts whom that lookup has yet to get an answer about.
	unansweredStateName = "unanswered_lookups"
)

// RequestAllLookups makes the next Reconcile look up every contact, each until their record relays answer. A restored
// profile needs that, because the relay has deleted the updates that were fetched after the backup.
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
	exhausted, err := s.lookUpContacts(ctx, fingerprints, lookupOptions{isThorough: true})
	if err != nil {
		return err
	}
	return s.Store.Update(ctx, func(tx *store.Tx) error {
		return errors.Join(profile.SaveJSONState(tx, unansweredStateName, listUnanswered(exhausted)), profile.SaveJSONState(tx, allContactsStateName, false))
	})
}

// listUnanswered returns, sorted, the contacts about whom most record relays have not answered. The others may have missed a write.
func listUnanswered(exhausted []query) (fingerprints []profile.Fingerprint) {
	for _, query := range exhausted {
		if query.failureCount > query.answerCount {
			fingerprints = append(fingerprints, query.contact)
		}
	}
	slices.Sort(fingerprints)
	return fingerprints
}

// dropAnswered takes the contacts that were looked up, sorted, and the queries that have found nothing.
func dropAnswered(tx *store.Tx, lookedUp []profile.Fingerprint, exhausted []query) error {
	pending, err := profile.LoadJSONState[[]profile.Fingerprint](tx, unansweredStateName)
	if err != nil || len(pending) == 0 {
		return err
	}
	unanswered := listUnanswered(exhausted)
	return profile.SaveJSONState(tx, unansweredStateName, slices.DeleteFunc(pending, func(contact profile.Fingerprint) bool {
		_, wasLookedUp := slices.BinarySearch(lookedUp, contact)
		_, isUnanswered := slices.BinarySearch(unanswered, contact)
		return wasLookedUp && !isUnanswered
	}))
}
