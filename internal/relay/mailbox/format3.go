package mailbox

import (
	"fmt"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// The versions of rows in store format 3, and the bits in which its entries differ.
const (
	format3StateVersion, format3RunVersion, format3JournalVersion = 2, 2, 1
	format3BitPacked, format3BitLocalOnly                         = 1 << 7, 1 << 8
)

// isInCountedPack reports whether the message is a slice in a pack of store format 3.
// That pack is its blob, so it is never rewritten, and ends with its last slice.
func (m *Message) isInCountedPack() bool { return !m.isPacked() && m.pack.keyPacketLength > 0 }

func readFormat3Entry(row *store.Decoder, owner address.Address) Message {
	uid, bits := uint32(row.ReadUint()), row.ReadUint()
	m := Message{
		UID: uid, Flags: Flags(bits & flagsMask), IsForwarded: bits&bitForwarded != 0, isLocalOnly: bits&format3BitLocalOnly != 0,
		owner: owner, Size: int64(row.ReadUint()),
	}
	if bits&bitUpdate != 0 {
		m.Class = envelope.Update
	}
	isPacked := bits&format3BitPacked != 0
	if isPacked {
		m.Received = time.Unix(int64(row.ReadUint()), 0).UTC()
	} else {
		m.Received = row.ReadTime()
	}
	m.blob, m.storedAt, m.chargedSource = store.BlobID(row.ReadUint()), time.Unix(m.Received.Unix()+row.ReadInt(), 0), row.ReadString()
	if isPacked {
		m.pack = packLocation{
			offset: uint32(row.ReadUint()), senderLength: uint32(row.ReadUint()), gapLength: uint32(row.ReadUint()),
			keyPacketLength: uint32(row.ReadUint()), keyPacketTag: uint16(row.ReadUint() % (1 << tagBitCount)),
		}
	} else if m.From, m.keyPacket = address.Address(row.ReadString()), row.ReadBytes(); !m.IsSlice() {
		m.sourceDomain, m.deduplicationKey = row.ReadString(), row.ReadBytes()
	}
	return m
}

// convertJournal moves the oldest entries of the journal of store format 3 to runs. It
// precedes the conversion of the state rows, which tell the obsolete entries.
func (s *Service) convertJournal(tx *store.Tx) (hasMore bool, err error) {
	bounds, err := loadJournalBounds(tx)
	if err != nil || bounds.first == bounds.next {
		return false, err
	}
	for entryCount := 0; bounds.first < bounds.next && entryCount < maxIndexedEntries; bounds.first++ {
		value, _, err := tx.BypassCache().Get(buildJournalKey(bounds.first))
		if err != nil {
			return false, err
		}
		if len(value) == 0 || value[0] != format3JournalVersion {
			return false, fmt.Errorf("journal row %d does not have version %d", bounds.first, format3JournalVersion)
		}
		for remaining := value[1:]; len(remaining) > 0; entryCount++ {
			row := store.NewFieldDecoder(remaining)
			local, entry := row.ReadString(), store.NewFieldDecoder(row.ReadSharedBytes())
			remaining = row.ReadRemainingBytes()
			message := readFormat3Entry(entry, address.Address(local+s.addressSuffix))
			if err := entry.Finish(); err != nil {
				return false, fmt.Errorf("read journal row %d: %w", bounds.first, err)
			}
			if err := indexFormat3Entry(tx, message); err != nil {
				return false, err
			}
		}
		tx.Delete(buildJournalKey(bounds.first))
	}
	bounds.save(tx)
	return bounds.first < bounds.next, nil
}

// indexFormat3Entry writes message as a run, unless the state row or a run has passed its UID.
func indexFormat3Entry(tx *store.Tx, message Message) error {
	current, uncountedUID, err := loadLegacyState(tx, message.owner)
	if err != nil || message.UID < max(uncountedUID, current.firstUID) {
		return err
	}
	isObsolete := false
	err = scanRuns(tx, message.owner, message.UID, func(uint32, []Message) (bool, error) {
		isObsolete = true
		return false, nil
	})
	if err == nil && !isObsolete {
		putRun(tx, message.owner, message.UID, []Message{message})
	}
	return err
}
