package store

import (
	"fmt"
)

// BlobID identifies an immutable, reference-counted value. It is opaque, never
// zero and never reused.
type BlobID uint64

// PutBlob stores data with referenceCount references, which must be positive.
// It returns ErrDiskFull if the disk is nearly full.
func (tx *Tx) PutBlob(data []byte, referenceCount int) (BlobID, error) {
	if referenceCount <= 0 {
		return 0, fmt.Errorf("blob reference count %d is not positive", referenceCount)
	}
	if err := tx.CheckSpace(); err != nil {
		return 0, err
	}
	id, err := tx.NextID(tableBlobs)
	if err != nil {
		return 0, err
	}
	tx.Set(buildBlobKey(BlobID(id)), data)
	tx.SetUint(NewKey(tableBlobReferences).AppendUint64(id), uint64(referenceCount))
	return BlobID(id), nil
}

// RetainBlob adds count references to an existing blob.
func (tx *Tx) RetainBlob(id BlobID, count int) error {
	return tx.addBlobReferences(id, int64(count))
}

// ReleaseBlob removes count references, and deletes the blob with the last.
func (tx *Tx) ReleaseBlob(id BlobID, count int) error {
	return tx.addBlobReferences(id, -int64(count))
}

func (tx *Tx) addBlobReferences(id BlobID, delta int64) error {
	if delta == 0 {
		return nil
	}
	key := NewKey(tableBlobReferences).AppendUint64(uint64(id))
	current, err := GetUint(tx.BypassCache(), key)
	if err != nil {
		return err
	}
	next := int64(current) + delta
	if current == 0 || next < 0 {
		return fmt.Errorf("blob %d has %d references, cannot add %d", id, current, delta)
	}
	tx.SetUint(key, uint64(next))
	if next == 0 {
		tx.Delete(buildBlobKey(id))
	}
	return nil
}

// GetBlob implements Reader.
func (tx *Tx) GetBlob(id BlobID) ([]byte, error) { return getBlob(tx.BypassCache(), id) }

func (r pebbleReader) GetBlob(id BlobID) ([]byte, error) { return getBlob(r, id) }

func getBlob(reader Reader, id BlobID) ([]byte, error) {
	data, found, err := reader.Get(buildBlobKey(id))
	if err == nil && !found {
		err = fmt.Errorf("blob %d does not exist", id)
	}
	return data, err
}

func buildBlobKey(id BlobID) Key { return NewKey(tableBlobs).AppendUint64(uint64(id)) }
