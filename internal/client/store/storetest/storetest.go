// Package storetest puts a profile into states that take years to reach through its API.
package storetest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// BackdateImport changes the profile in directory as if it had imported the contact with fingerprint at importedAt.
func BackdateImport(directory string, fingerprint cert.Fingerprint, importedAt time.Time) error {
	database, err := store.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(database.Update(context.Background(), func(tx *store.Tx) error {
		contact, found, err := tx.GetContact(fingerprint)
		if !found {
			return errors.Join(err, fmt.Errorf("profile in %s has no contact %s", directory, fingerprint))
		}
		contact.LastSeen, contact.Eligibility = importedAt, store.Eligibility{ApprovedAt: importedAt, ActiveAt: importedAt}
		return tx.PutContact(contact)
	}), database.Close())
}
