package store

import (
	"errors"
	"fmt"
	"slices"

	"example.org/vostok/internal/relay/store/segment"
)

var (
	// ErrCorrupt means that stored data failed its checksum or is missing. For a
	// blob, it affects that blob alone. A three-node relay repairs it.
	ErrCorrupt = segment.ErrCorrupt
	// ErrUnreadable is the ErrCorrupt of a read that the device failed, and that may succeed later.
	ErrUnreadable = segment.ErrUnreadable
	// ErrBlobLost is the ErrCorrupt of a blob that no other node can repair, or that the
	// operator has given up. Only this error justifies giving up what the blob held.
	ErrBlobLost = fmt.Errorf("%w beyond repair", ErrCorrupt)
	// ErrBlobAbandoned is the ErrBlobLost of a blob that the operator has given up.
	ErrBlobAbandoned = fmt.Errorf("%w, and given up", ErrBlobLost)
	// ErrBlobNotFound means that a blob has been deleted or has expired.
	ErrBlobNotFound = errors.New("blob does not exist")
)

// wholeBlob, as the length of a range at offset 0, stands for the blob's size.
const wholeBlob = -1

// blobReader implements the blob methods of Reader on the rows of one state.
type blobReader struct {
	rows  rowReader
	disk  *Disk
	cache *blobCache
	// uncommitted is nil outside a transaction.
	uncommitted *overlay
	// buffer is nil except in ViewLocalWithBuffer.
	buffer *ReadBuffer
}

// ReadBuffer holds the ranges of blobs that one view reads, while they fit.
type ReadBuffer struct {
	data      [12 << 10]byte
	usedBytes int64
}

// allocate returns an empty slice with a capacity of length, or nil. b may be nil.
func (b *ReadBuffer) allocate(length int64) []byte {
	if b == nil || length <= 0 || length > int64(len(b.data))-b.usedBytes {
		return nil
	}
	start := b.usedBytes
	b.usedBytes += length
	return b.data[start:start:b.usedBytes]
}

func (r blobReader) GetBlob(id BlobID) ([]byte, error) { return r.readRange(id, 0, wholeBlob) }

func (r blobReader) GetBlobRange(id BlobID, offset, length int64) ([]byte, error) {
	if length < 0 {
		return nil, fmt.Errorf("length %d of a blob's range is negative", length)
	}
	return r.readRange(id, offset, length)
}

func (r blobReader) GetBlobSize(id BlobID) (int64, error) {
	if id.isChunked() {
		list, err := readChunkList(r.rows, id)
		return list.size, err
	}
	if _, size, found := r.uncommitted.findBlob(id); found {
		return size, nil
	}
	if location, found, err := readLocation(r.rows, id); found || err != nil {
		return location.Size, err
	}
	data, err := r.GetBlob(id)
	return int64(len(data)), err
}

func (r blobReader) readRange(id BlobID, offset, length int64) (data []byte, err error) {
	if id.isChunked() {
		return r.readChunks(id, offset, length)
	}
	if data, found := r.cache.get(id); found {
		return sliceRange(data, offset, length)
	}
	if blocks, size, found := r.uncommitted.findBlob(id); found {
		if length, err = resolveRange(offset, length, size); err != nil {
			return nil, err
		}
		return segment.ReadBlocks(uint64(id), size, offset, length, nil, func(buffer []byte, storedOffset int64) error {
			copy(buffer, blocks[storedOffset:])
			return nil
		})
	}
	if data, err = r.disk.readBlob(r.rows, id, offset, length, r.buffer.allocate(length)); err == nil && id.isShared() && length == wholeBlob {
		r.cache.put(id, data)
	}
	return data, err
}

func (r blobReader) readChunks(id BlobID, offset, length int64) (data []byte, err error) {
	list, err := readChunkList(r.rows, id)
	if err == nil {
		length, err = resolveRange(offset, length, list.size)
	}
	if err != nil {
		return nil, err
	}
	for end := offset + length; offset < end; {
		part, err := r.readRange(list.chunks[offset/ChunkBytes], offset%ChunkBytes, min(end-offset, ChunkBytes-offset%ChunkBytes))
		if err != nil || int64(len(part)) == length {
			return part, err
		}
		data = append(slices.Grow(data, int(end-offset)), part...)
		offset += int64(len(part))
	}
	return data, nil
}

// readBlob reads a range of a committed blob that is not chunked, and reports
// damage. output is as in segment.ReadBlocks.
func (d *Disk) readBlob(rows rowReader, id BlobID, offset, length int64, output []byte) ([]byte, error) {
	location, found, err := readLocation(rows, id)
	if err == nil && !found {
		var data []byte
		if data, found, err = rows.Get(buildLegacyBlobKey(id)); found {
			return sliceRange(data, offset, length)
		} else if err == nil {
			location, found, err = readLocation(d.getRows(), id) // It may just have moved.
		}
	}
	if err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("blob %d: %w", id, ErrBlobNotFound)
	}
	if length, err = resolveRange(offset, length, location.Size); err != nil {
		return nil, err
	}
	return d.readLocatedBlob(locatedBlob{id, location}, offset, length, output)
}

// readLocatedBlob follows a blob whose file has been collected since its location
// was read.
func (d *Disk) readLocatedBlob(blob locatedBlob, offset, length int64, output []byte) ([]byte, error) {
	for blob.File != 0 {
		data, readErr := d.files.ReadBlob(uint64(blob.id), blob.Location, offset, length, output)
		if !errors.Is(readErr, ErrCorrupt) {
			return data, readErr
		}
		current, found, err := readLocation(d.getRows(), blob.id)
		switch {
		case err != nil:
			return nil, err
		case !found:
			return nil, fmt.Errorf("blob %d: %w", blob.id, ErrBlobNotFound)
		case current == blob.Location:
			isAccepted, err := d.isDamageAccepted(blob, offset, length, readErr)
			if isAccepted {
				return nil, fmt.Errorf("blob %d: %w", blob.id, ErrBlobAbandoned)
			} else if err == nil && d.reportDamagedBlob(blob.id, readErr) && !errors.Is(readErr, ErrUnreadable) {
				return nil, fmt.Errorf("%w: %w", ErrBlobLost, readErr)
			}
			return nil, errors.Join(readErr, err)
		}
		blob.Location = current
	}
	return nil, fmt.Errorf("blob %d: %w", blob.id, ErrBlobAbandoned)
}

func sliceRange(data []byte, offset, length int64) ([]byte, error) {
	length, err := resolveRange(offset, length, int64(len(data)))
	if err != nil {
		return nil, err
	}
	return slices.Clip(data[offset : offset+length]), nil
}

// resolveRange returns the length of a range that is inside a blob of size bytes.
func resolveRange(offset, length, size int64) (int64, error) {
	if length == wholeBlob {
		return size, nil
	}
	if offset < 0 || offset > size || length > size-offset {
		return 0, fmt.Errorf("range of %d bytes at offset %d is outside a blob of %d bytes", length, offset, size)
	}
	return length, nil
}
