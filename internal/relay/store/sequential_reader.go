package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// sequentialReader keeps an iterator open for each table, so that a read just after the
// previous one of its table needs no search from the root. It bypasses the row cache.
type sequentialReader struct {
	blobReader
	view *viewReader
	// idleIterators lacks those of the running scans.
	idleIterators map[Table]*pebble.Iterator
	upperBound    []byte
}

// ReadSequentially calls use with a reader of the same state as reader, which is several times faster for
// keys that ascend within each table. Several goroutines may call it with the reader of one view, but
// each reader that it creates is for one goroutine.
func ReadSequentially(reader Reader, use func(Reader) error) (err error) {
	view, isView := reader.(*viewReader)
	if !isView {
		return use(reader)
	}
	sequential := &sequentialReader{blobReader: view.blobReader, view: view, idleIterators: make(map[Table]*pebble.Iterator)}
	sequential.rows = sequential
	defer func() {
		for _, iterator := range sequential.idleIterators {
			err = cmp.Or(err, view.closeIterator(iterator))
		}
	}()
	return use(sequential)
}

func (r *sequentialReader) Get(key []byte) (value []byte, found bool, err error) {
	if len(key) == 1 {
		return r.view.Get(key) // A table of one row, which callers read again and again.
	}
	r.upperBound = append(append(r.upperBound[:0], key...), 0)
	err = r.Scan(key, r.upperBound, func(_, stored []byte) (bool, error) {
		value, found = bytes.Clone(stored), true
		return false, nil
	})
	return value, found, err
}

func (r *sequentialReader) Scan(lower, upper []byte, visit func(key, value []byte) (bool, error)) (err error) {
	if len(lower) == 0 || bytes.Compare(lower, upper) >= 0 {
		return r.view.Scan(lower, upper, visit)
	}
	table := Table(lower[0])
	iterator := r.idleIterators[table]
	if delete(r.idleIterators, table); iterator != nil {
		iterator.SetBounds(lower, upper)
	} else if iterator, err = r.view.openIterator(lower, upper); err != nil {
		return err
	}
	err = r.view.visitRows(iterator, visit)
	if err != nil || iterator.Error() != nil || r.idleIterators[table] != nil {
		return cmp.Or(err, r.view.closeIterator(iterator))
	}
	r.idleIterators[table] = iterator
	return nil
}

// BlobSizes answers [Reader.GetBlobSize] from memory, with 16 bytes for each blob. It is safe for concurrent use.
type BlobSizes struct {
	// ids is sorted.
	ids   []BlobID
	sizes []int64
}

// LoadBlobSizes reads the sizes of all blobs in one scan.
func LoadBlobSizes(reader Reader) (*BlobSizes, error) {
	loaded, table := &BlobSizes{}, NewKey(tableBlobLocations)
	return loaded, reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		location, err := decodeLocation(value)
		loaded.ids, loaded.sizes = append(loaded.ids, parseBlobKey(key)), append(loaded.sizes, location.Size)
		return true, err
	})
}

// Get returns the size of a blob. reader must have the state from which b was loaded.
func (b *BlobSizes) Get(reader Reader, id BlobID) (int64, error) {
	if index, found := slices.BinarySearch(b.ids, id); found && !id.isChunked() {
		return b.sizes[index], nil
	}
	return reader.GetBlobSize(id)
}
