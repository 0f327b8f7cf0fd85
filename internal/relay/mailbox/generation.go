package mailbox

import (
	"fmt"
	"slices"

	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
)

// prefetchedMailboxes is the number of mailboxes whose entries the indexer loads together.
const prefetchedMailboxes = 32

// journalSlice is the part of an entry that differs among the recipients of an update.
type journalSlice struct {
	// previous is the index of the mailbox's preceding slice, plus 1, or 0.
	previous, uid, update uint32
	// gapAndTag has the gap's length above the key packet's tag.
	gapAndTag uint32
	// mailbox is the index in generation.heads. previousInBucket is like previous, for generation.buckets.
	mailbox, previousInBucket uint32
	deliveryID                int64
}

// journalUpdate is the rest of an entry.
type journalUpdate struct {
	pack, blob, received, clockOffset                                   int64
	size, offset, keyPacketsLength, senderLength, keyPacketLength, bits uint32
}

// tailEntry is an entry in a generation. Apart from previousInBucket, it does not change once it is committed.
type tailEntry struct {
	*journalSlice
	*journalUpdate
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
	// rowEnds has the length of slices after each row.
	rowEnds []uint32
	slices  keytable.Array[journalSlice]
	updates keytable.Array[journalUpdate]
	// heads has, by local part, the index of the mailbox's latest slice, plus 1.
	heads keytable.Table[uint32]
	// buckets is a hash table of the slices that have a delivery ID; see id_index.go.
	buckets []uint32
}

func (g *generation) measure() int {
	const rowBytes, sliceBytes, updateBytes, mailboxBytes, bucketBytes = 8, 32, 56, 48, 4
	return len(g.rowEnds)*rowBytes + len(g.buckets)*bucketBytes + g.slices.Len()*sliceBytes + g.updates.Len()*updateBytes + g.heads.Len()*mailboxBytes
}

func (g *generation) getNextSequence() uint64 { return g.firstSequence + uint64(len(g.rowEnds)) }

// countSlicesBefore returns the number of slices in the rows before sequence.
func (g *generation) countSlicesBefore(sequence uint64) uint32 {
	if sequence <= g.firstSequence || len(g.rowEnds) == 0 {
		return 0
	}
	return g.rowEnds[min(sequence, g.getNextSequence())-g.firstSequence-1]
}

// addRow copies the entries of value. slots is nil, or has an element for each.
func (g *generation) addRow(value []byte, slots []*journalSlot) error {
	firstSlice := uint32(g.slices.Len())
	err := g.appendEntries(value, slots)
	if g.addToBuckets(firstSlice); err != nil {
		g.removeLastRow()
	}
	return err
}

// appendEntries is addRow without the buckets. It keeps a row that is invalid.
func (g *generation) appendEntries(value []byte, slots []*journalSlot) error {
	var codec entryCodec
	row, sequence := store.NewDecoder(value, journalVersion), g.getNextSequence()
	for index := range row.ReadCount() {
		if slots != nil && index%keytable.PrefetchLength == 0 {
			g.prefetchHeads(slots[index:min(index+keytable.PrefetchLength, len(slots))])
		}
		local, n := row.ReadSharedBytes(), codec.readNumbers(row)
		slot := &journalSlot{}
		if slots != nil {
			slot = slots[index]
		}
		if slots == nil || slot.generationID != g.id {
			*slot = journalSlot{g.id, g.heads.FindOrAdd(string(local))}
		}
		update := journalUpdate{
			pack: n[fieldPack], blob: n[fieldBlob], received: n[fieldReceived], clockOffset: n[fieldClockOffset], size: uint32(n[fieldSize]),
			offset: uint32(n[fieldOffset]), keyPacketsLength: uint32(n[fieldKeyPacketsLength]), senderLength: uint32(n[fieldSenderLength]),
			keyPacketLength: uint32(n[fieldKeyPacketLength]), bits: uint32(n[fieldBits]),
		}
		if index == 0 || update != *g.updates.At(uint32(g.updates.Len() - 1)) {
			g.updates.Append(update)
		}
		head := g.heads.At(slot.mailbox)
		*head = 1 + g.slices.Append(journalSlice{
			previous: *head, uid: uint32(n[fieldUID]), update: uint32(g.updates.Len() - 1), gapAndTag: uint32(n[fieldGapLength]<<tagBitCount | n[fieldKeyPacketTag]),
			mailbox: slot.mailbox, deliveryID: n[fieldDeliveryID],
		})
	}
	g.rowEnds = append(g.rowEnds, uint32(g.slices.Len()))
	if err := row.Finish(); err != nil {
		return fmt.Errorf("read journal row %d: %w", sequence, err)
	}
	return nil
}

// prefetchWords brings words into the processor's cache. Cache misses overlap only in a loop as short as
// this one. It returns no useful value.
//
//go:noinline
func prefetchWords(words []*uint32) (sum uint32) {
	for _, word := range words {
		sum += *word
	}
	return sum
}

// prefetchHeads takes up to keytable.PrefetchLength slots.
func (g *generation) prefetchHeads(slots []*journalSlot) {
	var buffer [keytable.PrefetchLength]*uint32
	heads := buffer[:0]
	for _, slot := range slots {
		if slot.generationID == g.id {
			heads = append(heads, g.heads.At(slot.mailbox))
		}
	}
	prefetchWords(heads)
}

// removeLastRow visits every mailbox, which takes a millisecond on the largest relays.
// Only a transaction that fails after its deliveries causes it.
func (g *generation) removeLastRow() {
	g.rowEnds = g.rowEnds[:len(g.rowEnds)-1]
	keptCount := g.countSlicesBefore(g.getNextSequence())
	if int(keptCount) == g.slices.Len() {
		return
	}
	for mailbox := range uint32(g.heads.Len()) {
		for head := g.heads.At(mailbox); *head > keptCount; {
			*head = g.slices.At(*head - 1).previous
		}
	}
	g.removeFromBuckets(keptCount)
	g.updates.Truncate(int(g.slices.At(keptCount).update))
	g.slices.Truncate(int(keptCount))
}

// prefetchEntries brings the entries of up to prefetchedMailboxes into the processor's cache. Each entry
// leads to the next, so only the misses of different mailboxes can overlap. It returns no useful value.
//
//go:noinline
func (g *generation) prefetchEntries(mailboxes []uint32) (sum uint32) {
	var buffer [prefetchedMailboxes]uint32
	cursors := buffer[:min(len(mailboxes), len(buffer))]
	for index := range cursors {
		cursors[index] = *g.heads.At(mailboxes[index])
	}
	for len(cursors) > 0 {
		cursors = slices.DeleteFunc(cursors, func(cursor uint32) bool { return cursor == 0 })
		for index, cursor := range cursors {
			slice := g.slices.At(cursor - 1)
			update := g.updates.At(slice.update)
			cursors[index], sum = slice.previous, sum+uint32(update.pack)+update.bits
		}
	}
	return sum
}

// collectEntries appends, newest first, the entries of a mailbox that have a UID of
// at least firstUID and are within bounds.
func (g *generation) collectEntries(entries []tailEntry, local string, firstUID uint32, bounds journalBounds) []tailEntry {
	mailbox, found := g.heads.Find(local)
	if !found {
		return entries
	}
	start, end := g.countSlicesBefore(bounds.first), g.countSlicesBefore(bounds.next)
	for next := *g.heads.At(mailbox); next > start; {
		slice := g.slices.At(next - 1)
		if slice.uid < firstUID {
			break
		}
		if next <= end {
			entries = append(entries, tailEntry{slice, g.updates.At(slice.update)})
		}
		next = slice.previous
	}
	return entries
}
