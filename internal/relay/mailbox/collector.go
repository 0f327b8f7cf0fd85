package mailbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

const (
	// collectionDelay and the store's own purge together take less than a day.
	collectionDelay = 3 * time.Hour
	// Packs are collected earlier once their deleted slices have minCollectedBytes and one
	// part in collectedShareDivisor of the store, which bounds the bytes that are copied
	// per byte that is freed.
	minCollectedBytes     = 256 << 20
	collectedShareDivisor = 4
	// slicesPerPass bounds the memory of a collection to about 32 MiB.
	slicesPerPass = 1 << 20
	// One transaction of a collection ends at either limit.
	maxCollectedPacks = 512
	maxCollectedBytes = 512 << 10
)

var collectedPackCount = counter.New("mailbox_collected_packs", "Packs that were freed, or rewritten without their deleted slices.")

// deletion is the messages that one step removes from a mailbox. Its slices become a row of
// tableDeletedSlices, which has no address: a time, a count, and their entries' numbers.
type deletion struct {
	messageCount, sliceCount int
	packedBytes              int64
	codec                    entryCodec
	entries                  []byte
}

// add frees the quota and the body of message.
func (d *deletion) add(tx *store.Tx, current handle, message *Message) error {
	if d.messageCount++; message.isPacked() {
		numbers := (&Message{UID: uint32(d.sliceCount + 1), Size: message.Size, blob: message.blob, pack: message.pack}).getNumbers()
		numbers[fieldKeyPacketTag], numbers[fieldClockOffset] = 0, 0
		shared, keyPacket := message.getPackRanges()
		d.packedBytes += int64(keyPacket.getLength()) * int64(message.pack.keyPacketsLength+shared.getLength()) / int64(max(message.pack.keyPacketsLength, 1))
		d.entries, d.sliceCount = d.codec.appendNumbers(d.entries, &numbers), d.sliceCount+1
	}
	current.isFull = false
	if err := current.addUsage(tx, message, -1); err != nil || message.blob == 0 {
		return err
	}
	return tx.ReleaseBlob(message.blob, 1)
}

func (s *Service) saveDeletion(tx *store.Tx, current handle, deleted *deletion) error {
	if deleted.sliceCount > 0 {
		sequence, err := tx.NextID(tableDeletedSlices)
		if err != nil {
			return err
		}
		row := store.NewEncoder(1).PutTime(s.expiryClock.Now()).PutUint(uint64(deleted.sliceCount)).Bytes()
		tx.Set(store.NewKey(tableDeletedSlices).AppendUint64(sequence), append(row, deleted.entries...))
		byteCount := deleted.packedBytes
		tx.OnCommit(func() {
			// The collector looks at the first deletion, and then at each minCollectedBytes.
			if total := s.deletedBytes.Add(byteCount); total == byteCount || total/minCollectedBytes > (total-byteCount)/minCollectedBytes {
				signal(s.slicesDeleted)
			}
		})
	}
	return s.saveAndNotify(tx, current)
}

// runCollector calls CollectPacks when that is due, until ctx is done.
func (s *Service) runCollector(ctx context.Context) {
	for ctx.Err() == nil {
		var due time.Time
		err := s.scanDeletions(ctx, math.MaxUint64, func(_ uint64, deletedAt time.Time, _ *store.Decoder) (bool, error) {
			due = deletedAt.Add(collectionDelay)
			return false, nil
		})
		isLarge := s.deletedBytes.Load() >= max(minCollectedBytes, int64(s.store.Stats().DiskBytes)/collectedShareDivisor)
		if err == nil && due.IsZero() {
			s.deletedBytes.Store(0)
			due = s.expiryClock.Now().Add(collectionDelay) // It covers a deletion since the scan.
		} else if err == nil && (isLarge || !s.expiryClock.Now().Before(due)) {
			if err = s.CollectPacks(ctx); err == nil {
				continue
			}
		}
		if err != nil {
			s.logError(ctx, "cannot collect packs", err)
			due = s.expiryClock.Now().Add(retryInterval)
		}
		_ = s.expiryClock.WaitUntil(ctx, due, s.slicesDeleted) // The loop condition checks ctx.
	}
}

// scanDeletions visits the rows of tableDeletedSlices up to lastSequence, in short views.
// The decoder is at the count.
func (s *Service) scanDeletions(ctx context.Context, lastSequence uint64, visit func(sequence uint64, deletedAt time.Time, row *store.Decoder) (bool, error)) (err error) {
	table := store.NewKey(tableDeletedSlices)
	lower, upper := table, table.AppendUint64(lastSequence).End()
	for count, more := maxDeletions, true; count == maxDeletions && more && err == nil; {
		count = 0
		err = s.store.ViewLocal(ctx, func(reader store.Reader) error {
			return reader.Scan(lower, upper, func(key, value []byte) (_ bool, err error) {
				if count++; count == maxDeletions {
					lower = store.Key(key).AppendByte(0)
				}
				row := store.NewDecoder(value, 1)
				more, err = visit(store.NewKeyDecoder(key).ReadUint64(), row.ReadTime(), row)
				return more && count < maxDeletions, err
			})
		})
	}
	return err
}

// deletedSlice is the ranges of a slice in its pack.
type deletedSlice struct {
	pack              store.BlobID
	shared, keyPacket byteRange
	keyPacketsLength  uint32
}

// CollectPacks removes the bytes of all slices that have been deleted so far. Run calls it
// when that is due. Calls must not overlap. Each step can be repeated, so a later call
// continues after a crash.
func (s *Service) CollectPacks(ctx context.Context) error {
	ctx = store.WithOwner(ctx, backgroundOwner)
	s.deletedBytes.Store(0)
	var firstSequence, lastSequence uint64
	sliceCount := 0
	err := s.scanDeletions(ctx, math.MaxUint64, func(sequence uint64, _ time.Time, row *store.Decoder) (bool, error) {
		firstSequence, lastSequence, sliceCount = cmp.Or(firstSequence, sequence), sequence, sliceCount+row.ReadCount()
		return true, nil
	})
	if err != nil || sliceCount == 0 {
		return err
	}
	// All slices of a pack are in one pass, so that it is rewritten once. The count is odd,
	// since the IDs of packs are even. A full disk stops no pass, which may free space.
	passCount := sliceCount/slicesPerPass | 1
	for pass := range passCount {
		err = cmp.Or(err, s.runCollectionPass(ctx, lastSequence, func(pack store.BlobID) bool { return int(pack%store.BlobID(passCount)) == pass }))
	}
	for err == nil && firstSequence <= lastSequence {
		err = s.store.UpdateWithin(ctx, cleanupDelay, func(tx *store.Tx) error {
			for end := min(firstSequence+4*maxDeletions, lastSequence); firstSequence <= end; firstSequence++ {
				tx.Delete(store.NewKey(tableDeletedSlices).AppendUint64(firstSequence))
			}
			return nil
		})
	}
	return err
}

func (s *Service) runCollectionPass(ctx context.Context, lastSequence uint64, isSelected func(pack store.BlobID) bool) error {
	var deleted []deletedSlice
	err := s.scanDeletions(ctx, lastSequence, func(sequence uint64, _ time.Time, row *store.Decoder) (bool, error) {
		var codec entryCodec
		for range row.ReadCount() {
			if numbers := codec.readNumbers(row); isSelected(store.BlobID(numbers[fieldPack])) {
				message := numbers.buildMessage("")
				shared, keyPacket := message.getPackRanges()
				deleted = append(deleted, deletedSlice{message.pack.id, shared, keyPacket, message.pack.keyPacketsLength})
			}
		}
		if err := row.Finish(); err != nil {
			return false, fmt.Errorf("read deletion %d: %w", sequence, err)
		}
		return true, nil
	})
	slices.SortFunc(deleted, func(first, second deletedSlice) int {
		return cmp.Or(cmp.Compare(first.pack, second.pack), cmp.Compare(first.keyPacket.start, second.keyPacket.start))
	})
	var spaceErr error
	for err == nil && len(deleted) > 0 {
		var rewrites []packRewrite
		err = s.store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			rewrites, deleted, err = planRewrites(reader, deleted)
			return err
		})
		if err != nil || len(rewrites) == 0 {
			continue
		}
		err = s.store.UpdateWithin(ctx, cleanupDelay, func(tx *store.Tx) error {
			for _, rewrite := range rewrites {
				if err := rewrite.apply(tx); errors.Is(err, store.ErrDiskFull) {
					spaceErr = err
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(err, spaceErr)
}

// packRewrite replaces the blob of a pack with data. If that is empty, the pack keeps its
// blob for as long as it has extents.
type packRewrite struct {
	pack store.BlobID
	relocation
	data []byte
}

// planRewrites takes the slices of as many packs as fit in one transaction.
func planRewrites(reader store.Reader, deleted []deletedSlice) (rewrites []packRewrite, remaining []deletedSlice, err error) {
	for packCount, byteCount := 0, 0; len(deleted) > 0 && packCount < maxCollectedPacks && byteCount < maxCollectedBytes; packCount++ {
		length := 1
		for length < len(deleted) && deleted[length].pack == deleted[0].pack {
			length++
		}
		rewrite, isChanged, err := planRewrite(reader, deleted[:length])
		if err != nil {
			return nil, nil, err
		}
		if deleted = deleted[length:]; isChanged {
			rewrites, byteCount = append(rewrites, rewrite), byteCount+len(rewrite.data)
		}
	}
	return rewrites, deleted, nil
}

// planRewrite takes slices of one pack, in ascending order.
func planRewrite(reader store.Reader, deleted []deletedSlice) (rewrite packRewrite, isChanged bool, err error) {
	pack := deleted[0].pack
	current, found, err := loadRelocation(reader, pack)
	if err == nil && !found {
		var size int64
		size, err = reader.GetBlobSize(pack)
		current = relocation{pack, []extent{{byteRange{0, uint32(size)}, 0}}}
	}
	if errors.Is(err, store.ErrBlobNotFound) { // An interrupted collection has freed it.
		return rewrite, false, nil
	} else if err != nil {
		return rewrite, false, err
	}
	rewrite = packRewrite{pack: pack, relocation: current.removeSlices(deleted)}
	if isChanged = !slices.Equal(rewrite.extents, current.extents); !isChanged || len(rewrite.extents) == 0 {
		return rewrite, isChanged, nil
	}
	stored, err := reader.GetBlob(current.blob)
	if errors.Is(err, store.ErrCorrupt) { // Its intact blocks stay readable where they are.
		return rewrite, true, nil
	} else if err != nil {
		return rewrite, false, err
	}
	for index, kept := range rewrite.extents {
		rewrite.extents[index].blobOffset = uint32(len(rewrite.data))
		rewrite.data = append(rewrite.data, stored[kept.blobOffset:][:kept.getLength()]...)
	}
	return rewrite, true, nil
}

// removeSlices removes their key packets, and each payload that then has none.
func (r relocation) removeSlices(deleted []deletedSlice) relocation {
	removed := make([]byteRange, 0, len(deleted))
	for _, slice := range deleted {
		removed = append(removed, slice.keyPacket)
	}
	r, removed = r.removeRanges(removed), removed[:0]
	for _, slice := range deleted {
		if next, found := r.findExtent(slice.shared.end); !found || next.start >= slice.shared.end+slice.keyPacketsLength {
			removed = append(removed, slice.shared)
		}
	}
	return r.removeRanges(removed)
}

// removeRanges takes ranges that ascend or repeat.
func (r relocation) removeRanges(removed []byteRange) relocation {
	result := relocation{blob: r.blob}
	for _, rest := range r.extents {
		for ; len(removed) > 0 && removed[0].start < rest.end; removed = removed[1:] {
			if removed[0].start > rest.start {
				result.extents = append(result.extents, extent{byteRange{rest.start, removed[0].start}, rest.blobOffset})
			}
			// A range is part of one slice, so it is inside one extent or between two.
			start := min(max(rest.start, removed[0].end), rest.end)
			rest.start, rest.blobOffset = start, rest.blobOffset+start-rest.start
		}
		if rest.getLength() > 0 {
			result.extents = append(result.extents, rest)
		}
	}
	return result
}

func (r packRewrite) apply(tx *store.Tx) (err error) {
	defer tx.UseReserve(store.HalfReserve)()
	previous := r.blob
	if len(r.data) > 0 {
		if r.blob, err = tx.PutBlob(r.data, 1); err != nil {
			return err
		}
	}
	if len(r.extents) > 0 {
		tx.Set(buildRelocationKey(r.pack), r.encode())
	} else {
		tx.Delete(buildRelocationKey(r.pack))
	}
	if collectedPackCount.Add(1); len(r.extents) > 0 && r.blob == previous {
		return nil
	}
	return tx.ReleaseBlob(previous, 1)
}
