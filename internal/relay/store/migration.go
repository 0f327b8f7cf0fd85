package store

import (
	"context"
	"fmt"
)

// formatVersion is the version of the table layout that this package reads and
// writes. It also opens those from oldestFormatVersion on; see [Store.Migrate].
const formatVersion, oldestFormatVersion = 6, 2

// HasPreviousFormat reports whether an earlier release can still use the rows.
func (d *Disk) HasPreviousFormat() bool {
	version, err := readFormatVersion(d.getRows())
	return err == nil && version >= oldestFormatVersion && version < formatVersion
}

// Migration rewrites one package's rows for a new store format.
type Migration struct {
	// Format is the format that Step converts to. It runs on stores of all earlier ones.
	Format byte
	// Name identifies the Migration's stored cursor, and never changes.
	Name string
	// Step converts a bounded number of rows, and returns the cursor for its
	// next call, or an empty one when it has finished. The first cursor is
	// empty. The cursor commits with the rows, so no step is repeated.
	Step func(tx *Tx, cursor []byte) (next []byte, err error)
}

// Migrate brings a store of an earlier format to the current one, with
// migrations in order. It continues an interrupted call, and does nothing for a
// store of the current format. Call it before any other use of the rows.
func (s *Store) Migrate(ctx context.Context, migrations []Migration) error {
	var isStarted bool
	err := s.Update(ctx, func(tx *Tx) error {
		version, err := readFormatVersion(tx)
		if err != nil || version == formatVersion {
			return err
		}
		isStarted = true
		tx.Set(NewKey(tableFormat), []byte{formatVersion})
		for _, migration := range migrations {
			if version < migration.Format {
				tx.Set(buildMigrationKey(migration), nil)
			}
		}
		return nil
	})
	if err == nil && isStarted {
		// An earlier release checks the version before it reads a segment.
		if err = s.gate.enter(); err == nil {
			err = s.disk.flush()
			s.gate.leave()
		}
	}
	for _, migration := range migrations {
		for isPending := true; isPending && err == nil; {
			err = s.Update(ctx, func(tx *Tx) (err error) {
				isPending, err = runMigrationStep(tx, migration)
				return err
			})
		}
	}
	return err
}

func runMigrationStep(tx *Tx, migration Migration) (isPending bool, err error) {
	key := buildMigrationKey(migration)
	cursor, found, err := tx.Get(key)
	if err != nil || !found {
		return false, err
	}
	if cursor, err = migration.Step(tx, cursor); err != nil {
		return false, fmt.Errorf("migrate %s to store format %d: %w", migration.Name, migration.Format, err)
	}
	if len(cursor) == 0 {
		tx.Delete(key)
	} else {
		tx.Set(key, cursor)
	}
	return len(cursor) > 0, nil
}

func buildMigrationKey(migration Migration) Key {
	return NewKey(tableFormat).AppendString(migration.Name)
}

// readFormatVersion returns 0 for a new store, and refuses an unsupported version.
func readFormatVersion(reader rowReader) (byte, error) {
	value, found, err := reader.Get(NewKey(tableFormat))
	if err != nil || !found {
		return 0, err
	}
	if len(value) != 1 || value[0] < oldestFormatVersion || value[0] > formatVersion {
		return 0, fmt.Errorf("format version is %v, and this program supports versions %d to %d", value, oldestFormatVersion, formatVersion)
	}
	return value[0], nil
}
