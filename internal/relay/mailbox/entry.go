package mailbox

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// A row of tableMessages is a run: the entries of one mailbox with ascending UIDs,
// none above the UID in its key. A row of version 1 is a single message.
const (
	singleMessageVersion = 1
	runVersion           = 2
	maxRunLength         = 64
)

// The bits of an entry beside the flags.
const (
	bitUpdate = 1 << (5 + iota)
	bitForwarded
	bitPacked
	bitLocalOnly
	flagsMask = bitUpdate - 1
)

// Flags is a set of IMAP system flags. Its bits are stored on disk.
type Flags byte

// The system flags (RFC 3501, section 2.3.2).
const (
	FlagSeen Flags = 1 << iota
	FlagAnswered
	FlagFlagged
	FlagDeleted
	FlagDraft
)

// Message describes a stored message. [Service.OpenMessage] returns its bytes.
type Message struct {
	UID uint32
	// From is the envelope sender. It is empty for mail from this relay or to it, and
	// may be for a slice, whose sender only ReadEnvelope returns.
	From  address.Address
	Class envelope.Class
	// Size is what the quota counts: the length of the message or, for a
	// slice, that of its payload and key packet.
	Size        int64
	Received    time.Time
	Flags       Flags
	IsForwarded bool

	owner address.Address
	// isLocalOnly is set if no signature proves the author. Another relay would refuse
	// the message, and this one must not sign it in the name of another account.
	isLocalOnly bool
	// storedAt is Received on the expiry clock, to the second.
	storedAt time.Time
	blob     store.BlobID
	// isPacked is true for a slice whose sender, payload and key packet are in blob.
	isPacked bool
	pack     packLocation
	// keyPacket is nil unless the message is a slice that is not packed.
	keyPacket []byte
	// chargedSource is the sending relay whose share of the update quota holds
	// the message, or empty for the unmetered part.
	chargedSource string
	// sourceDomain and deduplicationKey let a drain forward a whole message
	// without reading it. They are empty in a row of version 1.
	sourceDomain     string
	deduplicationKey []byte
}

// packLocation is where a slice is in its pack. A pack has, for each update, the sender,
// the payload and all key packets, with nothing in between.
type packLocation struct {
	offset, senderLength uint32
	// gapLength bytes separate the payload from the key packet.
	gapLength, keyPacketLength uint32
	// keyPacketTag is computeTag of the key packet.
	keyPacketTag uint16
}

func computeTag(keyPacket []byte) uint16 { return uint16(crc32.Checksum(keyPacket, tagTable)) }

var tagTable = crc32.MakeTable(crc32.Castagnoli)

// IsSlice reports whether the message is assembled from a shared payload.
func (m Message) IsSlice() bool { return m.isPacked || m.keyPacket != nil }

// IsForwardable reports whether a drain passes the message on. It does not for the
// relay's own notifications, which are not encrypted, nor for a copy that a device has
// uploaded or that was imported. Devices fetch those from this mailbox.
func (m Message) IsForwardable() bool { return m.isPacked || m.From != "" && !m.isLocalOnly }

// getBodySize returns the length of the message without its key packet.
func (m *Message) getBodySize() int64 {
	return m.Size - int64(len(m.keyPacket)) - int64(m.pack.keyPacketLength)
}

// getBlobEnd returns the offset in blob at which the message ends.
func (m *Message) getBlobEnd() int64 {
	return m.Size - int64(len(m.keyPacket)) + int64(m.pack.offset) + int64(m.pack.senderLength) + int64(m.pack.gapLength)
}

func buildRunKey(owner address.Address, lastUID uint32) store.Key {
	return buildOwnerKey(tableMessages, owner).AppendUint32(lastUID)
}

func appendField[Text ~string | ~[]byte](buffer []byte, field Text) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func packBit(isSet bool, bit uint64) uint64 {
	if isSet {
		return bit
	}
	return 0
}

// appendEntry appends the fields of m as a [store.Encoder] would, without allocating.
func (m *Message) appendEntry(buffer []byte) []byte {
	bits := uint64(m.Flags) | packBit(m.Class == envelope.Update, bitUpdate) | packBit(m.IsForwarded, bitForwarded) | packBit(m.isPacked, bitPacked) |
		packBit(m.isLocalOnly, bitLocalOnly)
	receivedAt := m.Received.UnixMicro()
	if m.isPacked {
		receivedAt = m.Received.Unix()
	}
	for _, number := range [...]uint64{uint64(m.UID), bits, uint64(m.Size), uint64(max(receivedAt, 0)), uint64(m.blob)} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	buffer = appendField(binary.AppendVarint(buffer, m.storedAt.Unix()-m.Received.Unix()), m.chargedSource)
	if m.isPacked {
		for _, number := range [...]uint32{m.pack.offset, m.pack.senderLength, m.pack.gapLength, m.pack.keyPacketLength, uint32(m.pack.keyPacketTag)} {
			buffer = binary.AppendUvarint(buffer, uint64(number))
		}
		return buffer
	}
	if buffer = appendField(appendField(buffer, m.From), m.keyPacket); m.IsSlice() {
		return buffer
	}
	return appendField(appendField(buffer, m.sourceDomain), m.deduplicationKey)
}

func readEntry(row *store.Decoder, owner address.Address) Message {
	uid, bits := uint32(row.ReadUint()), row.ReadUint()
	m := Message{
		UID: uid, Flags: Flags(bits & flagsMask), IsForwarded: bits&bitForwarded != 0, isPacked: bits&bitPacked != 0, isLocalOnly: bits&bitLocalOnly != 0,
		owner: owner, Size: int64(row.ReadUint()),
	}
	if bits&bitUpdate != 0 {
		m.Class = envelope.Update
	}
	if m.isPacked {
		m.Received = time.Unix(int64(row.ReadUint()), 0).UTC()
	} else {
		m.Received = row.ReadTime()
	}
	m.blob, m.storedAt, m.chargedSource = store.BlobID(row.ReadUint()), time.Unix(m.Received.Unix()+row.ReadInt(), 0), row.ReadString()
	if m.isPacked {
		m.pack = packLocation{uint32(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint()), uint16(row.ReadUint())}
	} else if m.From, m.keyPacket = address.Address(row.ReadString()), row.ReadBytes(); !m.IsSlice() {
		m.sourceDomain, m.deduplicationKey = row.ReadString(), row.ReadBytes()
	}
	return m
}

func startRun(buffer []byte, length int) []byte {
	return binary.AppendUvarint(append(buffer, runVersion), uint64(length))
}

// putRun writes messages under the key of lastUID, or deletes that row if there are none.
func putRun(tx *store.Tx, owner address.Address, lastUID uint32, messages []Message) {
	if len(messages) == 0 {
		tx.Delete(buildRunKey(owner, lastUID))
		return
	}
	const typicalEntryBytes = 64
	value := startRun(make([]byte, 0, typicalEntryBytes*len(messages)), len(messages))
	for index := range messages {
		value = messages[index].appendEntry(value)
	}
	tx.Set(buildRunKey(owner, lastUID), value)
}

// decodeRun appends the messages of a row to messages.
func decodeRun(messages []Message, owner address.Address, lastUID uint32, value []byte) ([]Message, error) {
	version := store.SelectVersion(value, singleMessageVersion, runVersion)
	row := store.NewDecoder(value, version)
	if version == singleMessageVersion {
		m := Message{
			UID: lastUID, From: address.Address(row.ReadString()), Class: envelope.Class(row.ReadUint()), Size: row.ReadInt(), Received: row.ReadTime(),
			Flags: Flags(row.ReadUint()), blob: store.BlobID(row.ReadUint()), chargedSource: row.ReadString(),
			keyPacket: row.ReadBytes(), IsForwarded: row.ReadBool(), owner: owner,
		}
		m.storedAt = m.Received
		messages = append(messages, m)
	} else {
		for range min(row.ReadCount(), maxRunLength) {
			messages = append(messages, readEntry(row, owner))
		}
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read message row: %w", err)
	}
	return messages, nil
}

// scanRuns visits the runs of owner that can have a UID of at least firstUID. The
// slice is valid only during the call.
func scanRuns(reader store.Reader, owner address.Address, firstUID uint32, visit func(lastUID uint32, run []Message) (bool, error)) error {
	prefix := buildOwnerKey(tableMessages, owner)
	var run []Message
	return reader.Scan(prefix.AppendUint32(firstUID), prefix.End(), func(key, value []byte) (_ bool, err error) {
		if len(key) != len(prefix)+4 {
			return false, fmt.Errorf("read message row: key has %d bytes, expected %d", len(key), len(prefix)+4)
		}
		lastUID := binary.BigEndian.Uint32(key[len(prefix):])
		if run, err = decodeRun(run[:0], owner, lastUID, value); err != nil {
			return false, err
		}
		return visit(lastUID, run)
	})
}

func readEntryUID(entry []byte) uint32 {
	uid, _ := binary.Uvarint(entry)
	return uint32(uid)
}

// decodeEntry decodes an entry of the journal.
func decodeEntry(entry []byte, owner address.Address) (Message, error) {
	row := store.NewFieldDecoder(entry)
	message := readEntry(row, owner)
	if err := row.Finish(); err != nil {
		return Message{}, fmt.Errorf("read journal entry: %w", err)
	}
	return message, nil
}
