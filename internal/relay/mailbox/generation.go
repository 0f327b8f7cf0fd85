package mailbox

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
)

const (
	// prefetchedMailboxes is the number of mailboxes whose entries the indexer loads together.
	prefetchedMailboxes = 32
	// The slices of a mailbox are adjacent in blocks, so that few of them cost a cache miss. Each
	// block is twice as long as the last, up to maxBlockLength. See journal/takeover-cost.md.
	minBlockLength, maxBlockLength = 2, 16
)

// journalSlice is the part of an entry that differs among the recipients of an update.
type journalSlice struct {
	// previous is the index of the mailbox's preceding slice, plus 1, or 0.
	previous, uid, update uint32
	// gapAndTag has the gap's length above the key packet's tag.
	gapAndTag  uint32
	deliveryID int64
}

// sliceList is the slices that one mailbox has in a generation.
type sliceList struct {
	// latest is the index of the latest slice, plus 1, or 0.
	latest, length uint32
	// firstUID is that of the oldest slice, and byteCount the sum of all sizes.
	firstUID  uint32
	byteCount int64
}

// getNextBlockLength returns 0 if the block of the latest slice has room for another.
func (l *sliceList) getNextBlockLength() uint32 {
	if end := l.length + minBlockLength; end%maxBlockLength == 0 || end&(end-1) == 0 {
		return min(end, maxBlockLength)
	}
	return 0
}

// countLastBlockSlices returns the number of slices in the block of the latest one. The list must not be empty.
func (l *sliceList) countLastBlockSlices() uint32 {
	position := l.length - 1 + minBlockLength
	return position%min(uint32(1)<<(bits.Len32(position)-1), maxBlockLength) + 1
}

// journalUpdate is the part of an entry that the recipients of an update share. A small relay, and the target
// of a drain, have almost one for each slice, so its size decides how many slices a generation holds.
type journalUpdate struct {
	blob                                            int64
	size, offset, keyPacketsLength, keyPacketLength uint32
	// batch is the index in generation.batches.
	batch uint32
	// A sender has at most address.MaxLength bytes.
	senderLength, bits uint16
}

// journalBatch is the rest of an entry, which is the same throughout a row.
type journalBatch struct{ pack, received, clockOffset int64 }

// tailEntry is an entry in a generation. It does not change once it is committed.
type tailEntry struct {
	*journalSlice
	*journalUpdate
	*journalBatch
}

func (e tailEntry) getNumbers() entryNumbers {
	return entryNumbers{
		fieldUID: int64(e.uid), fieldGapLength: int64(e.gapAndTag >> tagBitCount), fieldKeyPacketTag: int64(e.gapAndTag % (1 << tagBitCount)),
		fieldPack: e.pack, fieldBlob: e.blob, fieldReceived: e.received, fieldClockOffset: e.clockOffset, fieldSize: int64(e.size),
		fieldOffset: int64(e.offset), fieldKeyPacketsLength: int64(e.keyPacketsLength), fieldSenderLength: int64(e.senderLength),
		fieldKeyPacketLength: int64(e.keyPacketLength), fieldBits: int64(e.bits), fieldDeliveryID: e.deliveryID,
	}
}

// journalSlot remembers a mailbox's index in one generation, which spares its later
// entries a lookup that misses the CPU's caches.
type journalSlot struct{ generationID, mailbox uint32 }

// generation is consecutive rows of the journal, with their entries by mailbox. Its
// arrays have no pointers, so the garbage collector does not scan them.
type generation struct {
	// id is not zero, and differs among the generations of a journalCache.
	id            uint32
	firstSequence uint64
	isSealed      bool
	// rowEnds has the length of updates after each row.
	rowEnds []uint32
	slices  keytable.Array[journalSlice]
	updates keytable.Array[journalUpdate]
	batches keytable.Array[journalBatch]
	heads   keytable.Table[sliceList] // by local part
}

func (g *generation) measure() int {
	const rowBytes, sliceBytes, updateBytes, batchBytes, mailboxBytes = 8, 24, 32, 24, 64
	return len(g.rowEnds)*rowBytes + g.batches.Len()*batchBytes + g.slices.Len()*sliceBytes + g.updates.Len()*updateBytes + g.heads.Len()*mailboxBytes
}

func (g *generation) getNextSequence() uint64 { return g.firstSequence + uint64(len(g.rowEnds)) }

// countUpdatesBefore returns the number of updates in the rows before sequence.
func (g *generation) countUpdatesBefore(sequence uint64) uint32 {
	if sequence <= g.firstSequence || len(g.rowEnds) == 0 {
		return 0
	}
	return g.rowEnds[min(sequence, g.getNextSequence())-g.firstSequence-1]
}

// addRow copies the entries of value. slots is nil, or has an element for each.
func (g *generation) addRow(value []byte, slots []*journalSlot) error {
	err := g.appendEntries(value, slots)
	if err != nil {
		g.removeLastRow()
	}
	return err
}

// appendEntries is addRow, except that it keeps a row that is invalid.
func (g *generation) appendEntries(value []byte, slots []*journalSlot) error {
	var codec entryCodec
	row, sequence := store.NewDecoder(value, journalVersion), g.getNextSequence()
	for index := range row.ReadCount() {
		if index%prefetchedMailboxes == 0 && slots != nil {
			g.prefetchBlocks(slots[index:min(index+prefetchedMailboxes, len(slots))])
		}
		local, n := row.ReadSharedBytes(), codec.readNumbers(row)
		slot := &journalSlot{}
		if slots != nil {
			slot = slots[index]
		}
		if slots == nil || slot.generationID != g.id {
			*slot = journalSlot{g.id, g.heads.FindOrAdd(string(local))}
		}
		if batch := (journalBatch{n[fieldPack], n[fieldReceived], n[fieldClockOffset]}); index == 0 || batch != *g.batches.At(uint32(g.batches.Len() - 1)) {
			g.batches.Append(batch)
		}
		update := journalUpdate{
			blob: n[fieldBlob], size: uint32(n[fieldSize]), offset: uint32(n[fieldOffset]), keyPacketsLength: uint32(n[fieldKeyPacketsLength]),
			keyPacketLength: uint32(n[fieldKeyPacketLength]), batch: uint32(g.batches.Len() - 1), senderLength: uint16(n[fieldSenderLength]), bits: uint16(n[fieldBits]),
		}
		if index == 0 || update != *g.updates.At(uint32(g.updates.Len() - 1)) {
			g.updates.Append(update)
		}
		list := g.heads.At(slot.mailbox)
		position := list.latest
		if blockLength := list.getNextBlockLength(); blockLength > 0 {
			position = g.slices.Extend(int(blockLength))
		}
		*g.slices.At(position) = journalSlice{
			previous: list.latest, uid: uint32(n[fieldUID]), update: uint32(g.updates.Len() - 1), gapAndTag: uint32(n[fieldGapLength]<<tagBitCount | n[fieldKeyPacketTag]),
			deliveryID: n[fieldDeliveryID],
		}
		if list.length == 0 {
			list.firstUID = uint32(n[fieldUID])
		}
		list.latest, list.length, list.byteCount = position+1, list.length+1, list.byteCount+int64(update.size)
	}
	g.rowEnds = append(g.rowEnds, uint32(g.updates.Len()))
	if err := row.Finish(); err != nil {
		return fmt.Errorf("read journal row %d: %w", sequence, err)
	}
	return nil
}

// prefetchBlocks brings the lists of slots, and the ends of their blocks, into the processor's cache. It returns no useful value.
//
//go:noinline
func (g *generation) prefetchBlocks(slots []*journalSlot) (sum uint32) {
	var positions [prefetchedMailboxes]uint32
	for index, slot := range slots {
		if slot.generationID == g.id {
			positions[index] = g.heads.At(slot.mailbox).latest
		}
	}
	for _, position := range positions[:len(slots)] {
		if int(position) < g.slices.Len() {
			sum += g.slices.At(position).gapAndTag
		}
	}
	return sum
}

// removeLastRow visits every mailbox, which takes some milliseconds on the largest relays.
// Only a transaction that fails after its deliveries causes it.
func (g *generation) removeLastRow() {
	g.rowEnds = g.rowEnds[:len(g.rowEnds)-1]
	keptCount := g.countUpdatesBefore(g.getNextSequence())
	if int(keptCount) == g.updates.Len() {
		return
	}
	// The blocks that only this row has used are the last ones.
	sliceCount := uint32(g.slices.Len())
	for mailbox := range uint32(g.heads.Len()) {
		for list := g.heads.At(mailbox); list.latest > 0 && g.slices.At(list.latest-1).update >= keptCount; {
			position := list.latest - 1
			removed := g.slices.At(position)
			list.latest, list.length, list.byteCount = removed.previous, list.length-1, list.byteCount-int64(g.updates.At(removed.update).size)
			if list.getNextBlockLength() > 0 {
				sliceCount = min(sliceCount, position)
			}
		}
	}
	g.batches.Truncate(int(g.updates.At(keptCount).batch))
	g.updates.Truncate(int(keptCount))
	g.slices.Truncate(int(sliceCount))
}

// sortMailboxes returns the indexes in heads in the order of their rows: by the length of the local part, and then by its bytes.
func (g *generation) sortMailboxes() []uint32 {
	type rankedMailbox struct {
		// rank has the length and the first bytes, so that most comparisons read no key.
		rank    uint64
		mailbox uint32
	}
	ranked, mailboxes := make([]rankedMailbox, g.heads.Len()), make([]uint32, g.heads.Len())
	for mailbox := range uint32(len(ranked)) {
		key := g.heads.GetKey(mailbox)
		prefix := [8]byte{byte(len(key))}
		copy(prefix[1:], key)
		ranked[mailbox] = rankedMailbox{binary.BigEndian.Uint64(prefix[:]), mailbox}
	}
	slices.SortFunc(ranked, func(first, second rankedMailbox) int {
		if first.rank != second.rank {
			return cmp.Compare(first.rank, second.rank)
		}
		return bytes.Compare(g.heads.GetKey(first.mailbox), g.heads.GetKey(second.mailbox))
	})
	for index := range ranked {
		mailboxes[index] = ranked[index].mailbox
	}
	return mailboxes
}

// prefetchEntries brings the entries of up to prefetchedMailboxes into the processor's cache. Each entry
// leads to the next, so only the misses of different mailboxes can overlap. It returns no useful value.
//
//go:noinline
func (g *generation) prefetchEntries(mailboxes []uint32) (sum uint32) {
	var buffer, updates [prefetchedMailboxes]uint32
	cursors := buffer[:min(len(mailboxes), len(buffer))]
	for index := range cursors {
		cursors[index] = g.heads.At(mailboxes[index]).latest
	}
	for len(cursors) > 0 {
		cursors = slices.DeleteFunc(cursors, func(cursor uint32) bool { return cursor == 0 })
		for index, cursor := range cursors {
			slice := g.slices.At(cursor - 1)
			cursors[index], updates[index] = slice.previous, slice.update
		}
		for _, index := range updates[:len(cursors)] {
			sum += g.updates.At(index).size
		}
	}
	return sum
}

// collectEntries appends, newest first, the entries of a mailbox that have a UID of
// at least firstUID and are within bounds. Unless ids is nil, they must also have one of ids, which is sorted.
func (g *generation) collectEntries(entries []tailEntry, local string, firstUID uint32, bounds journalBounds, ids []int64) []tailEntry {
	mailbox, found := g.heads.Find(local)
	if !found {
		return entries
	}
	start, end := g.countUpdatesBefore(bounds.first), g.countUpdatesBefore(bounds.next)
	for list := *g.heads.At(mailbox); list.length > 0; {
		// Only the first slice of a block leads to the next, so the cache misses within a block overlap.
		count := list.countLastBlockSlices()
		previous := g.slices.At(list.latest - count).previous
		for offset := range count {
			slice := g.slices.At(list.latest - 1 - offset)
			if slice.uid < firstUID || slice.update < start {
				return entries
			}
			if slice.update < end && (ids == nil || containsSorted(ids, slice.deliveryID)) {
				update := g.updates.At(slice.update)
				entries = append(entries, tailEntry{slice, update, g.batches.At(update.batch)})
			}
		}
		list.latest, list.length = previous, list.length-count
	}
	return entries
}

// containsSorted has no branch that is hard to predict if numbers has one element, as for most queries.
func containsSorted(numbers []int64, number int64) bool {
	if len(numbers) == 1 {
		return numbers[0] == number
	}
	_, found := slices.BinarySearch(numbers, number)
	return found
}
