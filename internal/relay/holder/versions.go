package holder

import (
	"cmp"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// tableVersions finds the uploads of an owner. Most requests are for one with no upload, which the store's
// filters answer from memory.

const versionsRowVersion = 2

// loadRowIDs returns those of the uploads of owner, in ascending order of their versions.
func loadRowIDs(reader store.Reader, owner address.Address) (ids []rowID, err error) {
	value, found, err := reader.Get(buildOwnerKey(tableVersions, owner))
	if err != nil || !found {
		return nil, err
	}
	row := store.NewDecoder(value, versionsRowVersion)
	for range row.ReadCount() {
		ids = append(ids, rowID{row.ReadUint(), identifier{owner, uint32(row.ReadUint())}})
	}
	return ids, row.Finish()
}

func findVersion(ids []rowID, version uint32) (index int, found bool) {
	return slices.BinarySearchFunc(ids, version, func(id rowID, version uint32) int { return cmp.Compare(id.version, version) })
}

// indexVersion records whether tableUploads has a row for id.
func indexVersion(tx *store.Tx, id rowID, exists bool) error {
	ids, err := loadRowIDs(tx, id.owner)
	index, found := findVersion(ids, id.version)
	switch {
	case err != nil || found == exists:
		return err
	case exists:
		ids = slices.Insert(ids, index, id)
	default:
		ids = slices.Delete(ids, index, index+1)
	}
	key, row := buildOwnerKey(tableVersions, id.owner), store.NewEncoder(versionsRowVersion).PutUint(uint64(len(ids)))
	for _, each := range ids {
		row.PutUint(each.serial).PutUint(uint64(each.version))
	}
	if len(ids) == 0 {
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
