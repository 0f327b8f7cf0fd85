package store

import (
	"bytes"
	"errors"
	"fmt"
)

// BlobID identifies an immutable, reference-counted value. It is opaque, never
// zero and never reused.
type BlobID uint64

const (
	// sharedBlobFlag is set in the IDs that PutSharedBlob creates.
	sharedBlobFlag BlobID = 1
	// chunkedBlobFlag is set in the IDs that WriteBody creates.
	chunkedBlobFlag BlobID = 1 << 55
)

func (id BlobID) isChunked() bool { return id&chunkedBlobFlag != 0 }

func (id BlobID) isShared() bool { return id&sharedBlobFlag != 0 }

// PutBlob stores data with referenceCount references, which must be positive.
// It returns ErrDiskFull if the disk is nearly full.
func (tx *Tx) PutBlob(data []byte, referenceCount int) (BlobID, error) {
	return tx.putBlob(data, referenceCount, 0)
}

// PutSharedBlob is PutBlob for small data that is stored and read repeatedly.
// Such blobs are cached in memory, and if a cached one equals data, the
// references are added to that one.
func (tx *Tx) PutSharedBlob(data []byte, referenceCount int) (BlobID, error) {
	return tx.putBlob(data, referenceCount, sharedBlobFlag)
}

func (tx *Tx) putBlob(data []byte, referenceCount int, flag BlobID) (BlobID, error) {
	if referenceCount <= 0 {
		return 0, fmt.Errorf("blob reference count %d is not positive", referenceCount)
	}
	if err := tx.CheckSpace(); err != nil {
		return 0, err
	}
	if flag.isShared() {
		if id, found := tx.cache.findID(data); found {
			// The count is zero if the blob has been deleted since it was cached.
			if current, err := tx.getReferenceCount(id); err != nil {
				return 0, err
			} else if current > 0 {
				tx.setReferenceCount(id, current+uint64(referenceCount))
				return id, nil
			}
		}
	}
	id, err := tx.allocateBlobID(flag)
	if err != nil {
		return 0, err
	}
	tx.setBlobData(id, data)
	tx.setReferenceCount(id, uint64(referenceCount))
	if id.isShared() {
		// Until the commit, the ID can still be given to other data.
		blobs, committed := tx.cache, bytes.Clone(data)
		tx.OnCommit(func() { blobs.put(id, committed) })
	}
	return id, nil
}

// RetainBlob adds count references to an existing blob, or to a body that
// WriteBody has returned.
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
	current, err := tx.getReferenceCount(id)
	if err != nil {
		return err
	}
	next := int64(current) + delta
	if current == 0 && delta > 0 {
		if wasPending, err := tx.adoptBody(id); err != nil {
			return err
		} else if !wasPending {
			return fmt.Errorf("retain blob %d: %w", id, ErrBlobNotFound)
		}
	}
	if next < 0 {
		return fmt.Errorf("blob %d has %d references, cannot add %d", id, current, delta)
	}
	tx.setReferenceCount(id, uint64(next))
	if next == 0 {
		return tx.deleteBlob(id)
	}
	return nil
}

func (tx *Tx) getReferenceCount(id BlobID) (uint64, error) {
	if count, found := tx.overlay.referenceCounts[id]; found {
		return count, nil
	}
	return GetUint(tx.BypassCache(), buildReferenceKey(id))
}

func (tx *Tx) setReferenceCount(id BlobID, count uint64) {
	tx.SetUint(buildReferenceKey(id), count)
	counts := tx.overlay.referenceCounts
	if len(counts) >= tx.overlay.maxReferenceCounts {
		clear(counts)
	}
	if count == 0 {
		delete(counts, id)
	} else {
		counts[id] = count
	}
}

func (tx *Tx) allocateBlobID(flags BlobID) (BlobID, error) {
	number, err := tx.NextID(tableBlobs)
	return BlobID(number<<1) | flags, err
}

func (tx *Tx) setBlobData(id BlobID, data []byte) {
	tx.overlay.blobs.add(id, data)
	tx.overlay.byteCount += len(data)
}

func (tx *Tx) deleteBlob(id BlobID) error {
	if !id.isChunked() {
		tx.overlay.blobs.deleted = append(tx.overlay.blobs.deleted, id)
		if cache := tx.cache; id.isShared() {
			tx.OnCommit(func() { cache.remove(id) })
		}
		return nil
	}
	list, err := readChunkList(tx.BypassCache(), id)
	for _, chunk := range list.chunks {
		err = errors.Join(err, tx.deleteBlob(chunk))
	}
	tx.Delete(buildChunkListKey(id))
	return err
}

func buildLegacyBlobKey(id BlobID) Key { return NewKey(tableBlobs).AppendUint64(uint64(id)) }

func buildLocationKey(id BlobID) Key { return NewKey(tableBlobLocations).AppendUint64(uint64(id)) }

func buildReferenceKey(id BlobID) Key { return NewKey(tableBlobReferences).AppendUint64(uint64(id)) }

func parseBlobKey(key []byte) BlobID { return BlobID(NewKeyDecoder(key).ReadUint64()) }

// ScanBlobs calls visit for each blob that has a reference, in the order of their IDs.
func ScanBlobs(reader Reader, visit func(BlobID) error) error {
	table := NewKey(tableBlobReferences)
	return reader.Scan(table, table.End(), func(key, _ []byte) (bool, error) { return true, visit(parseBlobKey(key)) })
}
