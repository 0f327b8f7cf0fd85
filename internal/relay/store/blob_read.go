package store

import (
	"errors"
	"fmt"
	"slices"
)

var (
	// ErrCorrupt means that stored data failed its checksum or is missing. For a
	// blob, it affects that blob alone. A three-node relay repairs it.
	ErrCorrupt = errors.New("stored data is damaged")
	// ErrBlobNotFound means that a blob has been deleted or has expired.
	ErrBlobNotFound = errors.New("blob does not exist")
)

// blobReader implements the blob methods of Reader on the rows of one state.
type blobReader struct {
	rows  rowReader
	cache *blobCache
	// isCommitted is false in a transaction, whose blobs must not enter the cache.
	isCommitted bool
}

func (r blobReader) GetBlob(id BlobID) ([]byte, error) {
	if id.isChunked() {
		list, err := readChunkList(r.rows, id)
		if err != nil {
			return nil, err
		}
		return r.readChunks(list, 0, list.size)
	}
	if data, found := r.cache.get(id); found {
		return data, nil
	}
	data, found, err := r.rows.Get(buildBlobKey(id))
	if err == nil && !found {
		err = fmt.Errorf("blob %d: %w", id, ErrBlobNotFound)
	}
	if err == nil && r.isCommitted && id.isShared() {
		r.cache.put(id, data)
	}
	return data, err
}

func (r blobReader) GetBlobSize(id BlobID) (int64, error) {
	if id.isChunked() {
		list, err := readChunkList(r.rows, id)
		return list.size, err
	}
	data, err := r.GetBlob(id)
	return int64(len(data)), err
}

func (r blobReader) GetBlobRange(id BlobID, offset, length int64) ([]byte, error) {
	if id.isChunked() {
		list, err := readChunkList(r.rows, id)
		if err != nil {
			return nil, err
		}
		return r.readChunks(list, offset, length)
	}
	data, err := r.GetBlob(id)
	if err == nil {
		err = checkRange(offset, length, int64(len(data)))
	}
	if err != nil {
		return nil, err
	}
	return slices.Clip(data[offset : offset+length]), nil
}

func (r blobReader) readChunks(list chunkList, offset, length int64) (data []byte, err error) {
	if err := checkRange(offset, length, list.size); err != nil {
		return nil, err
	}
	for end := offset + length; offset < end; {
		part, err := r.GetBlobRange(list.chunks[offset/ChunkBytes], offset%ChunkBytes, min(end-offset, ChunkBytes-offset%ChunkBytes))
		if err != nil || int64(len(part)) == length {
			return part, err
		}
		data = append(slices.Grow(data, int(end-offset)), part...)
		offset += int64(len(part))
	}
	return data, nil
}

func checkRange(offset, length, size int64) error {
	if offset < 0 || length < 0 || offset > size || length > size-offset {
		return fmt.Errorf("range of %d bytes at offset %d is outside a blob of %d bytes", length, offset, size)
	}
	return nil
}
