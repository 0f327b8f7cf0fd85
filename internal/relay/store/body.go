package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// ChunkBytes is the size of a body's chunks, and the memory that WriteBody
	// and a BodyReader hold. Data of up to this size is cheaper with PutBlob,
	// which needs no commit of its own.
	ChunkBytes = 256 << 10
	// BodyLifetime is how long a body stays after its last chunk was written,
	// unless a transaction retains it.
	BodyLifetime = time.Hour

	chunkListVersion = 1
	// maxExpiredBodies bounds one transaction of expireBodies.
	maxExpiredBodies = 16
	expiryInterval   = time.Minute
)

var chunkBuffers = sync.Pool{New: func() any { return new([ChunkBytes]byte) }}

// Body is a blob that WriteBody has stored.
type Body struct {
	ID   BlobID
	Size int64
}

// chunkList is the row of a body. Each chunk is a blob with no reference count,
// and all but the last have ChunkBytes.
type chunkList struct {
	size   int64
	chunks []BlobID
}

// WriteBody stores source, one chunk per transaction. The body has no
// references: it expires after BodyLifetime unless a transaction calls
// [Tx.RetainBlob] with its ID. From then on it is a blob like any other.
// The caller limits the length of source. An error of source is returned as it is.
func (s *Store) WriteBody(ctx context.Context, source io.Reader) (body Body, err error) {
	pooled := chunkBuffers.Get().(*[ChunkBytes]byte)
	defer chunkBuffers.Put(pooled)
	buffer := pooled[:]
	for length := ChunkBytes; length == ChunkBytes; {
		if length, err = readChunk(source, buffer); err == nil && (length > 0 || body.ID == 0) {
			var id BlobID
			if err = s.submitRequest(&request{ctx: ctx, isBulk: true, function: func(tx *Tx) (err error) {
				id, err = tx.appendChunk(body.ID, buffer[:length])
				return err
			}}); err == nil {
				body = Body{id, body.Size + int64(length)}
			}
		}
		if err != nil {
			s.DiscardBody(ctx, body)
			return Body{}, err
		}
	}
	return body, nil
}

// readChunk fills buffer unless source ends. Unlike io.ReadFull, it passes on an
// io.ErrUnexpectedEOF of source, which means a truncated transfer.
func readChunk(source io.Reader, buffer []byte) (length int, err error) {
	for length < len(buffer) && err == nil {
		var count int
		count, err = source.Read(buffer[length:])
		length += count
	}
	if err == io.EOF { // A wrapped io.EOF is a failure.
		return length, nil
	}
	return length, err
}

// DiscardBody deletes body now, unless a transaction has retained it. It works
// after ctx has ended. If it fails, the body expires.
func (s *Store) DiscardBody(ctx context.Context, body Body) {
	if body.ID == 0 {
		return
	}
	var isPending bool
	ctx = context.WithoutCancel(ctx)
	err := s.ViewLocal(ctx, func(reader Reader) (err error) {
		_, isPending, err = reader.Get(buildPendingBodyKey(body.ID))
		return err
	})
	if err == nil && isPending {
		err = s.Update(ctx, func(tx *Tx) error { return tx.discardBody(body.ID) })
	}
	if err != nil {
		s.logger.Debug("cannot discard a body", "error", err)
	}
}

// appendChunk adds data to the pending body id, or to a new one if id is 0.
func (tx *Tx) appendChunk(id BlobID, data []byte) (_ BlobID, err error) {
	if err := tx.CheckSpace(); err != nil {
		return 0, err
	}
	var list chunkList
	if now := time.Now(); now.Sub(tx.overlay.bodiesExpiredAt) >= expiryInterval {
		if hasMore, err := tx.expireBodies(now); err != nil {
			return 0, err
		} else if !hasMore {
			tx.overlay.bodiesExpiredAt = now
		}
	}
	if id == 0 {
		id, err = tx.allocateBlobID(chunkedBlobFlag)
	} else {
		list, err = readChunkList(tx.BypassCache(), id)
	}
	if err != nil {
		return 0, err
	}
	chunk, err := tx.allocateBlobID(0)
	if err != nil {
		return 0, err
	}
	tx.setBlobData(chunk, data)
	row := NewEncoder(chunkListVersion).PutUint(uint64(list.size) + uint64(len(data))).PutUint(uint64(len(list.chunks) + 1))
	for _, entry := range append(list.chunks, chunk) {
		row.PutUint(uint64(entry))
	}
	tx.Set(buildChunkListKey(id), row.Bytes())
	tx.SetUint(buildPendingBodyKey(id), encodeTime(time.Now().Add(BodyLifetime)))
	return id, nil
}

// adoptBody ends the expiry of id, and reports whether it was a pending body.
func (tx *Tx) adoptBody(id BlobID) (wasPending bool, err error) {
	if _, wasPending, err = tx.BypassCache().Get(buildPendingBodyKey(id)); wasPending {
		tx.Delete(buildPendingBodyKey(id))
	}
	return wasPending, err
}

func (tx *Tx) discardBody(id BlobID) error {
	if wasPending, err := tx.adoptBody(id); err != nil || !wasPending {
		return err
	}
	return tx.deleteBlob(id)
}

// expireBodies deletes some of the pending bodies whose lifetime ends before deadline.
func (tx *Tx) expireBodies(deadline time.Time) (hasMore bool, err error) {
	table, expiredCount := NewKey(tablePendingBodies), 0
	err = tx.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		if NewDecoder(value, 1).ReadTime().After(deadline) {
			return true, nil
		}
		expiredCount++
		return expiredCount < maxExpiredBodies, tx.discardBody(parseBlobKey(key))
	})
	return expiredCount == maxExpiredBodies, err
}

// DiscardPendingBodies deletes the bodies that no transaction has retained. Call it
// before the first WriteBody, for those of an earlier process or leader.
func (s *Store) DiscardPendingBodies(ctx context.Context) (err error) {
	for hasMore := true; hasMore && err == nil; {
		err = s.Update(ctx, func(tx *Tx) (err error) {
			hasMore, err = tx.expireBodies(time.Now().AddDate(1000, 0, 0))
			return err
		})
	}
	return err
}

func readChunkList(reader rowReader, id BlobID) (chunkList, error) {
	value, found, err := reader.Get(buildChunkListKey(id))
	if err != nil {
		return chunkList{}, err
	} else if !found {
		return chunkList{}, fmt.Errorf("body %d: %w", id, ErrBlobNotFound)
	}
	row := NewDecoder(value, chunkListVersion)
	list := chunkList{size: int64(row.ReadUint()), chunks: make([]BlobID, row.ReadCount())}
	for index := range list.chunks {
		list.chunks[index] = BlobID(row.ReadUint())
	}
	if err := row.Finish(); err != nil {
		return chunkList{}, err
	}
	if list.size < 0 || list.size > int64(len(list.chunks))*ChunkBytes {
		return chunkList{}, fmt.Errorf("%w: body %d has %d bytes in %d chunks", ErrCorrupt, id, list.size, len(list.chunks))
	}
	return list, nil
}

// OpenBody streams any blob, without holding a view or more than one chunk. Reads
// fail with ErrBlobNotFound once the blob has been deleted. The result needs no
// closing, and is not safe for concurrent use.
func (s *Store) OpenBody(ctx context.Context, id BlobID) (*io.SectionReader, error) {
	source := &bodySource{ctx: ctx, store: s, id: id}
	err := s.ViewLocal(ctx, func(reader Reader) (err error) {
		source.size, err = reader.GetBlobSize(id)
		return err
	})
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(source, 0, source.size), nil
}

// bodySource reads a blob through a window of one chunk.
type bodySource struct {
	ctx   context.Context
	store *Store
	id    BlobID
	size  int64

	window       []byte
	windowOffset int64
}

func (b *bodySource) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < 0 {
		return 0, errors.New("read blob: offset is negative")
	}
	for count < len(buffer) {
		if offset >= b.size {
			return count, io.EOF
		}
		if offset < b.windowOffset || offset >= b.windowOffset+int64(len(b.window)) {
			b.window, b.windowOffset = nil, offset
			length := min(ChunkBytes-offset%ChunkBytes, b.size-offset)
			if err := b.store.ViewLocal(b.ctx, func(reader Reader) (err error) {
				b.window, err = reader.GetBlobRange(b.id, offset, length)
				return err
			}); err != nil {
				return count, err
			}
		}
		copied := copy(buffer[count:], b.window[offset-b.windowOffset:])
		count, offset = count+copied, offset+int64(copied)
	}
	return count, nil
}

func buildChunkListKey(id BlobID) Key { return NewKey(tableChunkLists).AppendUint64(uint64(id)) }

func buildPendingBodyKey(id BlobID) Key { return NewKey(tablePendingBodies).AppendUint64(uint64(id)) }
