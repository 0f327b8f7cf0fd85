package holder

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// Most requests are for an owner with no upload or one. A scan of tableUploads would seek in every level of
// the store, whereas its filters and its cache answer the read of a row in tableVersions.

const versionsRowVersion = 1

// loadVersions returns those of the uploads of owner, in ascending order.
func loadVersions(reader store.Reader, owner address.Address) (versions []uint32, err error) {
	value, found, err := reader.Get(buildOwnerKey(tableVersions, owner))
	if err != nil || !found {
		return nil, err
	}
	row := store.NewDecoder(value, versionsRowVersion)
	for range row.ReadCount() {
		versions = append(versions, uint32(row.ReadUint()))
	}
	return versions, row.Finish()
}

// indexVersion records whether tableUploads has a row for id.
func indexVersion(tx *store.Tx, id identifier, exists bool) error {
	versions, err := loadVersions(tx, id.owner)
	index, found := slices.BinarySearch(versions, id.version)
	switch {
	case err != nil || found == exists:
		return err
	case exists:
		versions = slices.Insert(versions, index, id.version)
	default:
		versions = slices.Delete(versions, index, index+1)
	}
	key, row := buildOwnerKey(tableVersions, id.owner), store.NewEncoder(versionsRowVersion).PutUint(uint64(len(versions)))
	for _, version := range versions {
		row.PutUint(uint64(version))
	}
	if len(versions) == 0 {
		tx.Delete(key)
	} else {
		tx.Set(key, row.Bytes())
	}
	return nil
}

// IndexVersions is the step of a [store.Migration] that fills tableVersions.
func IndexVersions(tx *store.Tx, cursor []byte) (next []byte, err error) {
	const pageLength = 1024
	table, rowCount := store.NewKey(tableUploads), 0
	if len(cursor) == 0 {
		cursor = table
	}
	err = tx.Scan(cursor, table.End(), func(key, _ []byte) (bool, error) {
		if rowCount++; rowCount > pageLength {
			next = slices.Clone(key)
			return false, nil
		}
		id, err := parseKey(key)
		if err != nil {
			return false, err
		}
		return true, indexVersion(tx, id, true)
	})
	return next, err
}
