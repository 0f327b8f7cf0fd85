package mailbox

import (
	"encoding/binary"
	"strings"

	"example.org/vostok/internal/relay/envelope"
)

// staging holds the slices that a delivery has admitted, until it writes their pack.
type staging struct {
	pack   []byte
	staged []stagedSlice
	// The last openCount of staged belong to the current update, whose sender is at
	// updateOffset in pack, and whose key packets start at keyPacketsOffset.
	openCount, updateOffset, keyPacketsOffset int

	journalRow []byte
	// slots has the slot of the mailbox for each entry of journalRow.
	slots []*journalSlot
}

type stagedSlice struct {
	handle
	// numbers lacks the pack's ID.
	numbers       entryNumbers
	chargedSource string
}

func (s *staging) reset() staging {
	return staging{pack: s.pack[:0], staged: resetSlice(s.staged), journalRow: s.journalRow[:0], slots: resetSlice(s.slots)}
}

// needsPayloadBlob reports whether the current update's payload stays out of the pack. One
// that drains bring again, each with a single key packet, is shared with the copies to come.
func (d *delivery) needsPayloadBlob() bool {
	return d.message.HasBody() || len(d.message.Data) > maxPackBytes/4 || d.message.IsForwarded && d.forwardedPayloads.add(d.message.Data)
}

// stageSlice takes d.entry, which the header counts already.
func (d *delivery) stageSlice(current handle, keyPacket []byte) {
	if d.openCount == 0 {
		if d.updateOffset, d.pack = len(d.pack), append(d.pack, d.message.From...); d.entry.blob == 0 {
			d.pack = append(d.pack, d.message.Data...)
		}
		d.keyPacketsOffset = len(d.pack)
	}
	d.entry.pack = packLocation{
		offset: uint32(d.updateOffset), senderLength: uint32(len(d.message.From)), gapLength: uint32(len(d.pack) - d.keyPacketsOffset),
		keyPacketLength: uint32(len(keyPacket)), keyPacketTag: computeTag(keyPacket),
	}
	d.pack, d.openCount = append(d.pack, keyPacket...), d.openCount+1
	d.staged = append(d.staged, stagedSlice{current, d.entry.getNumbers(), d.entry.chargedSource})
	// The journal holds no strings, and its totals are those of updates.
	current.isStaged, current.bypassesJournal = true, current.bypassesJournal || d.entry.chargedSource != "" || d.entry.Class != envelope.Update
}

// endUpdate follows the last key packet that the current update has in the pack.
func (s *staging) endUpdate() {
	for ; s.openCount > 0; s.openCount-- {
		s.staged[len(s.staged)-s.openCount].numbers[fieldKeyPacketsLength] = int64(len(s.pack) - s.keyPacketsOffset)
	}
}

// unstageMailbox precedes anything that writes a row of the mailbox.
func (d *delivery) unstageMailbox(current handle) error {
	if !current.isStaged {
		return nil
	}
	return d.writeStagedSlices()
}

// writeStagedSlices stores the pack, and its entries as a row of the journal.
func (d *delivery) writeStagedSlices() error {
	if len(d.staged) == 0 {
		return nil
	}
	d.endUpdate()
	pack, err := d.tx.PutBlob(d.pack, 1)
	if err != nil {
		return err
	}
	d.idFilters.modifyFilter(d.tx, func(filter *idFilter) {
		for index := range d.staged {
			filter.addID(decodeID(uint64(d.staged[index].numbers[fieldDeliveryID])))
		}
	})
	journalBytes := d.journal.measure()
	if journalBytes == 0 || journalBytes >= d.indexingBytes {
		grown := d.journalGrown
		d.tx.OnCommit(func() { signal(grown) })
	}
	for index := range d.staged {
		slice := &d.staged[index]
		if slice.numbers[fieldPack] = int64(pack); journalBytes < d.maxJournalBytes && !slice.bypassesJournal {
			d.slots = append(d.slots, &slice.slot)
			continue
		}
		message := slice.numbers.buildMessage(slice.owner)
		slice.bypassesJournal, message.chargedSource = true, slice.chargedSource
		if err := d.appendRun(d.tx, slice.handle, message); err != nil {
			return err
		}
	}
	if err := d.writeJournalRow(); err != nil {
		return err
	}
	for index := range d.staged {
		current := d.staged[index].handle
		if current.isStaged, current.bypassesJournal = false, false; current.tailLength > maxTailLength {
			if err := d.indexTail(d.tx, current); err != nil {
				return err
			}
		}
	}
	d.staging = d.reset()
	return nil
}

func (d *delivery) writeJournalRow() error {
	if len(d.slots) == 0 {
		return nil
	}
	var codec entryCodec
	d.journalRow = binary.AppendUvarint(append(d.journalRow, journalVersion), uint64(len(d.slots)))
	for index := range d.staged {
		if slice := &d.staged[index]; !slice.bypassesJournal {
			d.journalRow = codec.appendNumbers(appendField(d.journalRow, strings.TrimSuffix(string(slice.owner), d.addressSuffix)), &slice.numbers)
			slice.tailLength, slice.tailBytes = slice.tailLength+1, slice.tailBytes+slice.numbers[fieldSize]
		}
	}
	journalRowCount.Add(1)
	return d.journal.appendRow(d.tx, d.journalRow, d.slots)
}
