package store

import (
	"errors"
)

// migrateRelease deletes the states of schema version 2 that the evidence of a release
// replaces.
func migrateRelease(tx *Tx) error {
	return errors.Join(tx.DeleteState("lookup_tracker"), tx.DeleteState("repairs"), tx.DeleteState("device_outbox"))
}
