package store

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
)

// schemaVersion is the version that this program writes, and baseSchemaVersion the
// oldest that it upgrades.
const (
	schemaVersion     = 6
	baseSchemaVersion = 2
)

// migrations has the steps from each version to the next. They run in order and in one
// transaction. Each is in a file of its own. A released version gets no further step.
var migrations = [schemaVersion][]func(*Tx) error{
	2: {migrateChat, migrateRelease, migrateLedger},
	3: {
		migrateListArrival,
		migrateMessageOrder,
		migrateErasedMessages,
		migrateInventoryRequest,
	},
	4: {
		migrateDomains,
		migrateRelayStates,
		migrateGroups,
		migrateStamps,
		migrateLastFetch,
		migrateDeliveries,
	},
	5: {
		migrateRevisions,
		migrateEligibility,
		migrateTimelyContacts,
	},
}

// currentSchema creates the result of all steps, several times faster than they do. Times are
// Unix milliseconds, with 0 for none. TestCurrentSchemaEqualsTheMigratedOne generates it.
//
//go:embed schema.sql
var currentSchema string

func (tx *Tx) getSchemaVersion() (int, error) {
	version, _, err := getRow(tx, decodeColumn[int], "PRAGMA user_version")
	return version, err
}

// executeScript runs statements that take no arguments, without caching them.
func (tx *Tx) executeScript(script string) error {
	_, err := tx.store.connection.ExecContext(context.Background(), script)
	return wrapDatabaseError(err)
}

func (tx *Tx) upgradeSchema() error {
	version, err := tx.getSchemaVersion()
	switch {
	case err != nil || version == schemaVersion:
		return err
	case version == 0:
		err = tx.executeScript(currentSchema)
	case version < baseSchemaVersion || version > schemaVersion:
		return fmt.Errorf("profile in %s has schema version %d, but this program supports %d to %d: use another version of vostok",
			tx.store.directory, version, baseSchemaVersion, schemaVersion)
	default:
		for _, migrate := range slices.Concat(migrations[version:]...) {
			if err := migrate(tx); err != nil {
				return fmt.Errorf("upgrade profile from schema version %d to %d: %w", version, schemaVersion, err)
			}
		}
	}
	if err != nil {
		return err
	}
	return tx.executeScript(fmt.Sprintf("PRAGMA user_version = %d", schemaVersion))
}
