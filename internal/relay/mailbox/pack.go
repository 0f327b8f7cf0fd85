package mailbox

import (
	"fmt"
	"hash/crc32"
	"sort"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// A pack is a blob with the slices of one batch. It has, for each update, the sender,
// the payload unless that is a blob of its own, and the key packets of the recipients who
// were admitted, with nothing in between. Entries hold no reference to it: CollectPacks
// removes the bytes of those that were deleted.
const (
	// A pack takes no further slice at maxPackBytes.
	maxPackBytes = 256 << 10
	tagBitCount  = 12
)

// packLocation is where a slice was written in its pack.
type packLocation struct {
	id                   store.BlobID
	offset, senderLength uint32
	// The update's key packets have keyPacketsLength bytes, of which gapLength precede this one.
	keyPacketsLength, gapLength, keyPacketLength uint32
	// keyPacketTag is computeTag of the key packet.
	keyPacketTag uint16
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeTag(keyPacket []byte) uint16 {
	return uint16(crc32.Checksum(keyPacket, checksumTable) % (1 << tagBitCount))
}

// byteRange is the offsets [start, end).
type byteRange struct{ start, end uint32 }

func (r byteRange) getLength() uint32 { return r.end - r.start }

// hasBodyBlob reports whether the message, or the payload of a slice, is a blob of its own.
func (m *Message) hasBodyBlob() bool { return m.blob != 0 && !m.isInCountedPack() }

// getPackRanges returns where the sender with the payload, and the key packet, were written.
func (m *Message) getPackRanges() (shared, keyPacket byteRange) {
	if shared = (byteRange{m.pack.offset, m.pack.offset + m.pack.senderLength}); !m.hasBodyBlob() {
		shared.end += uint32(m.getBodySize())
	}
	return shared, byteRange{shared.end + m.pack.gapLength, shared.end + m.pack.gapLength + m.pack.keyPacketLength}
}

// relocation says what remains of a pack that CollectPacks has changed.
type relocation struct {
	blob store.BlobID
	// extents ascend.
	extents []extent
}

// extent is a range of the original pack, which is now at blobOffset.
type extent struct {
	byteRange
	blobOffset uint32
}

func buildRelocationKey(pack store.BlobID) store.Key {
	return store.NewKey(tableRelocations).AppendUint64(uint64(pack))
}

func loadRelocation(reader store.Reader, pack store.BlobID) (result relocation, found bool, err error) {
	value, found, err := reader.Get(buildRelocationKey(pack))
	if err != nil || !found {
		return result, false, err
	}
	row := store.NewDecoder(value, 1)
	result.blob, result.extents = store.BlobID(row.ReadUint()), make([]extent, row.ReadCount())
	var end, blobEnd uint32
	for index := range result.extents {
		start, blobOffset, length := end+uint32(row.ReadUint()), blobEnd+uint32(row.ReadUint()), uint32(row.ReadUint())
		end, blobEnd = start+length, blobOffset+length
		result.extents[index] = extent{byteRange{start, end}, blobOffset}
	}
	if err := row.Finish(); err != nil {
		return result, false, fmt.Errorf("read the relocation of pack %d: %w", pack, err)
	}
	return result, true, nil
}

func (r relocation) encode() []byte {
	row := store.NewEncoder(1).PutUint(uint64(r.blob)).PutUint(uint64(len(r.extents)))
	var end, blobEnd uint32
	for _, kept := range r.extents {
		row.PutUint(uint64(kept.start - end)).PutUint(uint64(kept.blobOffset - blobEnd)).PutUint(uint64(kept.getLength()))
		end, blobEnd = kept.end, kept.blobOffset+kept.getLength()
	}
	return row.Bytes()
}

// findExtent returns the first extent that ends after offset.
func (r relocation) findExtent(offset uint32) (_ extent, found bool) {
	index := sort.Search(len(r.extents), func(index int) bool { return r.extents[index].end > offset })
	if index == len(r.extents) {
		return extent{}, false
	}
	return r.extents[index], true
}

// translateRange returns where a range of the original pack is now.
func (r relocation) translateRange(original byteRange) (_ byteRange, found bool) {
	if original.getLength() == 0 {
		return byteRange{}, true
	}
	kept, found := r.findExtent(original.start)
	start := kept.blobOffset + original.start - kept.start
	return byteRange{start, start + original.getLength()}, found && kept.start <= original.start && original.end <= kept.end
}

// locateSlice is getPackRanges for the blob that has the slice now.
func locateSlice(reader store.Reader, message *Message) (blob store.BlobID, shared, keyPacket byteRange, err error) {
	shared, keyPacket = message.getPackRanges()
	if message.isInCountedPack() {
		return message.blob, shared, keyPacket, nil
	}
	moved, found, err := loadRelocation(reader, message.pack.id)
	if err != nil || !found {
		return message.pack.id, shared, keyPacket, err
	}
	shared, hasShared := moved.translateRange(shared)
	keyPacket, hasKeyPacket := moved.translateRange(keyPacket)
	if !hasShared || !hasKeyPacket {
		err = fmt.Errorf("slice at offset %d of pack %d: %w", message.pack.offset, message.pack.id, store.ErrBlobNotFound)
	}
	return moved.blob, shared, keyPacket, err
}

// readPackedSlice sets the From and the keyPacket of message, and returns its payload if
// the pack has that.
func readPackedSlice(reader store.Reader, message *Message) (payload []byte, err error) {
	const maxReadGapBytes = 4 << 10
	blob, shared, keyPacket, err := locateSlice(reader, message)
	if err != nil {
		return nil, err
	}
	var data []byte
	if keyPacket.start-shared.end > maxReadGapBytes {
		if data, err = reader.GetBlobRange(blob, int64(shared.start), int64(shared.getLength())); err == nil {
			message.keyPacket, err = reader.GetBlobRange(blob, int64(keyPacket.start), int64(keyPacket.getLength()))
		}
	} else if data, err = reader.GetBlobRange(blob, int64(shared.start), int64(keyPacket.end-shared.start)); err == nil {
		message.keyPacket = data[keyPacket.start-shared.start:]
	}
	if err != nil {
		return nil, err
	}
	message.From = address.Address(data[:message.pack.senderLength])
	return data[message.pack.senderLength:shared.getLength():shared.getLength()], nil
}

// payloadFilter remembers about the latest 250,000 payloads, by their checksums.
type payloadFilter []uint32

// add reports whether payload was added before.
func (f *payloadFilter) add(payload []byte) (isRepeat bool) {
	const slotCount = 1 << 18
	if *f == nil {
		*f = make(payloadFilter, slotCount)
	}
	checksum := crc32.Checksum(payload, checksumTable)
	isRepeat, (*f)[checksum%slotCount] = (*f)[checksum%slotCount] == checksum, checksum
	return isRepeat
}
