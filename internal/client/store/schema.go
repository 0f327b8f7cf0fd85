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
	schemaVersion     = 5
	baseSchemaVersion = 2
)

// migrations has the steps from each version to the next. They run in order and in one
// transaction. Each is in a file of its own.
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
}

// revisions has the steps within schemaVersion, which follow the migrations. Commit e8142287 wrote
// that version with none of them. A profile stores how many it has had, so only append to the list.
var revisions = []func(*Tx) error{
	migrateSearchIndex,
	migrateMovedRows,
	migrateEvents,
}

// revisionStateName is the state whose Format is the number of applied revisions.
const revisionStateName = "schema_revision"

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

// schemaState identifies the schema of a profile.
type schemaState struct {
	version int
	// revision is the number of revisions that were applied.
	revision int
}

func (s schemaState) isCurrent() bool { return s == schemaState{schemaVersion, len(revisions)} }

func (tx *Tx) getSchemaState() (schema schemaState, err error) {
	if schema.version, err = tx.getSchemaVersion(); err != nil || schema.version != schemaVersion {
		return schema, err
	}
	state, _, err := tx.GetState(revisionStateName)
	schema.revision = state.Format
	return schema, err
}

func (tx *Tx) upgradeSchema() error {
	schema, err := tx.getSchemaState()
	switch {
	case err != nil || schema.isCurrent():
		return err
	case schema.version == 0:
		err = tx.executeScript(currentSchema)
	case schema.version < baseSchemaVersion || schema.version > schemaVersion:
		return fmt.Errorf("profile in %s has schema version %d, but this program supports %d to %d: use another version of vostok",
			tx.store.directory, schema.version, baseSchemaVersion, schemaVersion)
	case schema.revision > len(revisions):
		return fmt.Errorf("profile in %s has revision %d of schema version %d, but this program supports up to %d: use a newer version of vostok",
			tx.store.directory, schema.revision, schemaVersion, len(revisions))
	default:
		for _, migrate := range append(slices.Concat(migrations[schema.version:]...), revisions[schema.revision:]...) {
			if err := migrate(tx); err != nil {
				return fmt.Errorf("upgrade profile from schema version %d to %d: %w", schema.version, schemaVersion, err)
			}
		}
	}
	if err != nil {
		return err
	}
	if err := tx.PutState(revisionStateName, State{Format: len(revisions)}); err != nil {
		return err
	}
	return tx.executeScript(fmt.Sprintf("PRAGMA user_version = %d", schemaVersion))
}
