package mailbox

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/store"
)

// A row of tableMessages is a run: the entries of one mailbox with ascending UIDs,
// none above the UID in its key. A row of version 1 is a single message.
const (
	singleMessageVersion = 1
	runVersion           = 3
	maxRunLength         = 128
)

// The bits of an entry beside the flags.
const (
	bitUpdate = 1 << (5 + iota)
	bitForwarded
	bitLocalOnly
	// bitHasText means that the entry's numbers are followed by its strings.
	bitHasText
	bitFetched
	// bitHasDeliveryID means that the differences are followed by the eight bytes of the ID.
	bitHasDeliveryID
	// bitHasAliasIDs means that the entry ends with a count and further IDs.
	bitHasAliasIDs
	bitLost
	bitSeenUnconfirmed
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
	// DeliveryID is the ID with which the message was delivered, or zero.
	DeliveryID api.DeliveryID

	owner address.Address
	// aliasIDs are the other IDs with which a whole message was delivered again.
	aliasIDs []api.DeliveryID
	// isLost is set before the message is first served as a damage notice. It then has no ID.
	isLost bool
	// isLocalOnly is set if no signature proves the author. Another relay would refuse
	// the message, and this one must not sign it in the name of another account.
	isLocalOnly bool
	// isFetched is set, in a mailbox without linked devices, when the IDs join the fetched index.
	isFetched bool
	// isSeenUnconfirmed means that only a FETCH has set FlagSeen, and the client may not have read its response.
	isSeenUnconfirmed bool
	// storedAt is Received on the expiry clock, to the second.
	storedAt time.Time
	// blob has the message or, unless it is zero, the payload of a slice.
	blob store.BlobID
	pack packLocation
	// keyPacket is that of a slice from store format 2.
	keyPacket []byte
	// chargedSource is the sending relay whose share of the update quota holds
	// the message, or empty for the unmetered part.
	chargedSource string
	// sourceDomain and deduplicationKey let a drain forward a whole message
	// without reading it. They are empty in a row of version 1.
	sourceDomain     string
	deduplicationKey []byte
}

// IsSlice reports whether the message is assembled from a shared payload.
func (m Message) IsSlice() bool { return m.hasPackLocation() || m.keyPacket != nil }

func (m *Message) isPacked() bool { return m.pack.id != 0 }

func (m *Message) hasPackLocation() bool { return m.isPacked() || m.isInCountedPack() }

// IsForwardable reports whether a drain passes the message on unchanged. It does not for the
// relay's own notifications, which are not encrypted, nor for a copy that a device has
// uploaded or that was imported. Devices fetch those from this mailbox.
func (m Message) IsForwardable() bool { return m.hasPackLocation() || m.From != "" && !m.isLocalOnly }

// IsImported reports whether the message is mail from others that Import has stored.
func (m Message) IsImported() bool { return m.isLocalOnly && m.From != "" && m.From != m.owner }

// getBodySize returns the length of the message without its key packet.
func (m *Message) getBodySize() int64 {
	return m.Size - int64(len(m.keyPacket)) - int64(m.pack.keyPacketLength)
}

// The numbers of an entry. Those that differ most often come first.
const (
	fieldUID = iota
	fieldGapLength
	fieldKeyPacketTag
	fieldSize
	fieldOffset
	fieldKeyPacketsLength
	fieldSenderLength
	fieldBits
	// fieldReceived is in seconds since 1970 for a packed slice, and otherwise in microseconds.
	fieldReceived
	fieldPack
	fieldKeyPacketLength
	fieldBlob
	// fieldClockOffset is the seconds from Received to storedAt.
	fieldClockOffset
	// fieldDeliveryID is random, so only the fields before it are stored as differences.
	fieldDeliveryID
	fieldCount
)

// entryNumbers is an entry without its strings, which a slice usually lacks.
type entryNumbers [fieldCount]int64

func packBit(isSet bool, bit int64) int64 {
	if isSet {
		return bit
	}
	return 0
}

func (m *Message) getNumbers() entryNumbers {
	receivedAt := m.Received.UnixMicro()
	if m.pack.keyPacketLength > 0 {
		receivedAt = m.Received.Unix()
	}
	hasText := len(m.chargedSource)+len(m.From)+len(m.keyPacket)+len(m.sourceDomain)+len(m.deduplicationKey) > 0
	return entryNumbers{
		fieldUID: int64(m.UID), fieldSize: m.Size, fieldReceived: max(receivedAt, 0), fieldClockOffset: m.storedAt.Unix() - max(m.Received.Unix(), 0),
		fieldBits: int64(m.Flags) | packBit(m.Class == envelope.Update, bitUpdate) | packBit(m.IsForwarded, bitForwarded) |
			packBit(m.isLocalOnly, bitLocalOnly) | packBit(hasText, bitHasText) | packBit(m.isFetched, bitFetched) |
			packBit(!m.DeliveryID.IsZero(), bitHasDeliveryID) | packBit(len(m.aliasIDs) > 0, bitHasAliasIDs) | packBit(m.isLost, bitLost) |
			packBit(m.isSeenUnconfirmed, bitSeenUnconfirmed),
		fieldDeliveryID: int64(encodeID(m.DeliveryID)),
		fieldBlob:       int64(m.blob), fieldPack: int64(m.pack.id), fieldOffset: int64(m.pack.offset), fieldSenderLength: int64(m.pack.senderLength),
		fieldKeyPacketsLength: int64(m.pack.keyPacketsLength), fieldGapLength: int64(m.pack.gapLength),
		fieldKeyPacketLength: int64(m.pack.keyPacketLength), fieldKeyPacketTag: int64(m.pack.keyPacketTag),
	}
}

func (n *entryNumbers) buildMessage(owner address.Address) Message {
	m := Message{
		UID: uint32(n[fieldUID]), Size: n[fieldSize], Flags: Flags(n[fieldBits] & flagsMask), IsForwarded: n[fieldBits]&bitForwarded != 0,
		isLocalOnly: n[fieldBits]&bitLocalOnly != 0, isFetched: n[fieldBits]&bitFetched != 0, owner: owner, blob: store.BlobID(n[fieldBlob]),
		DeliveryID: decodeID(uint64(n[fieldDeliveryID])), isLost: n[fieldBits]&bitLost != 0, isSeenUnconfirmed: n[fieldBits]&bitSeenUnconfirmed != 0,
		pack: packLocation{
			id: store.BlobID(n[fieldPack]), offset: uint32(n[fieldOffset]), senderLength: uint32(n[fieldSenderLength]),
			keyPacketsLength: uint32(n[fieldKeyPacketsLength]), gapLength: uint32(n[fieldGapLength]),
			keyPacketLength: uint32(n[fieldKeyPacketLength]), keyPacketTag: uint16(n[fieldKeyPacketTag]),
		},
	}
	if n[fieldBits]&bitUpdate != 0 {
		m.Class = envelope.Update
	}
	if m.hasPackLocation() {
		m.Received = time.Unix(n[fieldReceived], 0).UTC()
	} else if n[fieldReceived] > 0 {
		m.Received = time.UnixMicro(n[fieldReceived]).UTC()
	}
	m.storedAt = time.Unix(max(m.Received.Unix(), 0)+n[fieldClockOffset], 0)
	return m
}

// entryCodec stores each entry of a row as its difference from the previous one, with
// the next UID: a bit for each number that differs, and then those differences.
type entryCodec struct{ previous entryNumbers }

func (c *entryCodec) appendNumbers(buffer []byte, numbers *entryNumbers) []byte {
	c.previous[fieldUID]++
	var changed uint64
	for field, number := range numbers[:fieldDeliveryID] {
		changed |= uint64(packBit(number != c.previous[field], 1)) << field
	}
	for buffer = binary.AppendUvarint(buffer, changed); changed != 0; changed &= changed - 1 {
		field := bits.TrailingZeros64(changed)
		buffer, c.previous[field] = binary.AppendVarint(buffer, numbers[field]-c.previous[field]), numbers[field]
	}
	if numbers[fieldBits]&bitHasDeliveryID != 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(numbers[fieldDeliveryID]))
	}
	return buffer
}

// readNumbers returns numbers that are valid until the next call.
func (c *entryCodec) readNumbers(row *store.Decoder) *entryNumbers {
	c.previous[fieldUID]++
	for changed := row.ReadUint() % (1 << fieldDeliveryID); changed != 0; changed &= changed - 1 {
		c.previous[bits.TrailingZeros64(changed)] += row.ReadInt()
	}
	if c.previous[fieldDeliveryID] = 0; c.previous[fieldBits]&bitHasDeliveryID != 0 {
		c.previous[fieldDeliveryID] = int64(row.ReadFixed64())
	}
	return &c.previous
}

func appendField[Text ~string | ~[]byte](buffer []byte, field Text) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

func (c *entryCodec) appendMessage(buffer []byte, m *Message) []byte {
	numbers := m.getNumbers()
	if buffer = c.appendNumbers(buffer, &numbers); numbers[fieldBits]&bitHasText != 0 {
		buffer = appendField(appendField(appendField(buffer, m.chargedSource), m.From), m.keyPacket)
		buffer = appendField(appendField(buffer, m.sourceDomain), m.deduplicationKey)
	}
	if len(m.aliasIDs) > 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(m.aliasIDs)))
		for _, id := range m.aliasIDs {
			buffer = append(buffer, id[:]...)
		}
	}
	return buffer
}

func (c *entryCodec) readMessage(row *store.Decoder, owner address.Address) Message {
	numbers := c.readNumbers(row)
	m := numbers.buildMessage(owner)
	if numbers[fieldBits]&bitHasText != 0 {
		m.chargedSource, m.From, m.keyPacket = row.ReadString(), address.Address(row.ReadString()), row.ReadBytes()
		m.sourceDomain, m.deduplicationKey = row.ReadString(), row.ReadBytes()
	}
	if numbers[fieldBits]&bitHasAliasIDs != 0 {
		for range row.ReadCount() {
			m.aliasIDs = append(m.aliasIDs, decodeID(row.ReadFixed64()))
		}
	}
	return m
}

func buildRunKey(owner address.Address, lastUID uint32) store.Key {
	return buildOwnerKey(tableMessages, owner).AppendUint32(lastUID)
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
	const firstEntryBytes, typicalEntryBytes = 128, 32
	var codec entryCodec
	value := startRun(make([]byte, 0, firstEntryBytes+typicalEntryBytes*len(messages)), len(messages))
	for index := range messages {
		value = codec.appendMessage(value, &messages[index])
	}
	tx.Set(buildRunKey(owner, lastUID), value)
}

// decodeRun appends the messages of a row to messages.
func decodeRun(messages []Message, owner address.Address, lastUID uint32, value []byte) ([]Message, error) {
	version := store.SelectVersion(value, singleMessageVersion, runVersion)
	row := store.NewDecoder(value, version)
	switch version {
	case singleMessageVersion:
		m := Message{
			UID: lastUID, From: address.Address(row.ReadString()), Class: envelope.Class(row.ReadUint()), Size: row.ReadInt(), Received: row.ReadTime(),
			Flags: Flags(row.ReadUint()), blob: store.BlobID(row.ReadUint()), chargedSource: row.ReadString(),
			keyPacket: row.ReadBytes(), IsForwarded: row.ReadBool(), owner: owner,
		}
		m.storedAt = m.Received
		messages = append(messages, m)
	case format3RunVersion:
		for range min(row.ReadCount(), maxRunLength) {
			messages = append(messages, readFormat3Entry(row, owner))
		}
	default:
		var codec entryCodec
		for range min(row.ReadCount(), maxRunLength) {
			messages = append(messages, codec.readMessage(row, owner))
		}
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read message row: %w", err)
	}
	return messages, nil
}

var runBuffers = sync.Pool{New: func() any { return new([]Message) }}

// scanRuns is the function scanRuns for a mailbox whose header is known. The newest run alone,
// which is all that the delivery and the acknowledgement of chat need, comes from the store's row cache.
func (current handle) scanRuns(reader store.Reader, firstUID uint32, visit func(lastUID uint32, run []Message) (bool, error)) error {
	if firstUID == 0 || firstUID+1 != current.tailUID {
		return scanRuns(reader, current.owner, firstUID, visit)
	}
	value, found, err := reader.Get(buildRunKey(current.owner, firstUID))
	if err != nil || !found {
		return err
	}
	run, err := decodeRun(nil, current.owner, firstUID, value)
	if err == nil {
		_, err = visit(firstUID, run)
	}
	return err
}

// scanRuns visits the runs of owner that can have a UID of at least firstUID. The
// slice is valid only during the call.
func scanRuns(reader store.Reader, owner address.Address, firstUID uint32, visit func(lastUID uint32, run []Message) (bool, error)) error {
	return scanSelectedRuns(reader, owner, firstUID, func([]byte) bool { return true }, visit)
}

// scanSelectedRuns is scanRuns for the runs whose encoded row isSelected accepts.
func scanSelectedRuns(reader store.Reader, owner address.Address, firstUID uint32, isSelected func(row []byte) bool, visit func(lastUID uint32, run []Message) (bool, error)) error {
	prefix, run := buildOwnerKey(tableMessages, owner), runBuffers.Get().(*[]Message)
	defer runBuffers.Put(run)
	return reader.Scan(prefix.AppendUint32(firstUID), prefix.End(), func(key, value []byte) (_ bool, err error) {
		if len(key) != len(prefix)+4 {
			return false, fmt.Errorf("read message row: key has %d bytes, expected %d", len(key), len(prefix)+4)
		}
		if !isSelected(value) {
			return true, nil
		}
		lastUID := binary.BigEndian.Uint32(key[len(prefix):])
		if *run, err = decodeRun((*run)[:0], owner, lastUID, value); err != nil {
			return false, err
		}
		return visit(lastUID, *run)
	})
}
