package store

import (
	"errors"
	"slices"
)

// The row of an abandoned blob lists the blocks that were unreadable when the operator gave it up.
// A read error in any other block is new damage, since a pack also holds other mailboxes' updates.
// Earlier releases wrote an empty row, which lists no block.
const abandonedRowVersion = 1

func encodeAbandonedBlocks(blockIndexes []int64) []byte {
	row := NewEncoder(abandonedRowVersion).PutUint(uint64(len(blockIndexes)))
	for _, index := range blockIndexes {
		row.PutInt(index)
	}
	return row.Bytes()
}

func (d *Disk) readAbandonedBlocks(id BlobID) (blockIndexes []int64, isAbandoned bool, err error) {
	value, isAbandoned, err := d.getRows().Get(buildAbandonedKey(id))
	if len(value) == 0 {
		return nil, isAbandoned, err
	}
	row := NewDecoder(value, abandonedRowVersion)
	for range row.ReadCount() {
		blockIndexes = append(blockIndexes, row.ReadInt())
	}
	return blockIndexes, true, row.Finish()
}

// buildAbandonedRow adds the blocks of blob that are unreadable now to those of its row.
func (d *Disk) buildAbandonedRow(blob locatedBlob) ([]byte, error) {
	blockIndexes, _, err := d.readAbandonedBlocks(blob.id)
	blockIndexes = append(blockIndexes, d.files.ListUnreadableBlocks(blob.Location, 0, blob.Size)...)
	slices.Sort(blockIndexes)
	return encodeAbandonedBlocks(slices.Compact(blockIndexes)), err
}

// isDamageAccepted reports whether the operator has given up the cause of readErr, the
// ErrCorrupt of a read of length bytes at offset of blob.
func (d *Disk) isDamageAccepted(blob locatedBlob, offset, length int64, readErr error) (bool, error) {
	abandonedIndexes, isAbandoned, err := d.readAbandonedBlocks(blob.id)
	if err != nil || !isAbandoned {
		return false, err
	}
	if !errors.Is(readErr, ErrUnreadable) {
		return true, nil
	}
	unreadableIndexes := d.files.ListUnreadableBlocks(blob.Location, offset, length)
	isNew := func(index int64) bool { return !slices.Contains(abandonedIndexes, index) }
	return len(unreadableIndexes) > 0 && !slices.ContainsFunc(unreadableIndexes, isNew), nil
}

// IsBlobDamaged reports, without reading it, whether a part of a blob is known to be
// damaged or has been given up. reader must see a reference to the blob.
func (d *Disk) IsBlobDamaged(reader Reader, id BlobID) (bool, error) {
	parts := []BlobID{id}
	if id.isChunked() {
		list, err := readChunkList(reader, id)
		if err != nil {
			return false, err
		}
		parts = list.chunks
	}
	for _, part := range parts {
		d.damage.mutex.Lock()
		_, isListed := d.damage.blobs[part]
		d.damage.mutex.Unlock()
		if _, isAbandoned, err := d.getLatestRows().Get(buildAbandonedKey(part)); err != nil || isListed || isAbandoned {
			return err == nil, err
		}
	}
	return false, nil
}
