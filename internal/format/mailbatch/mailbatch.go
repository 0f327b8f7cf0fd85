// Package mailbatch is the binary form in which a relay sends messages to a Vostok device.
// A slice of an update travels without its MIME structure and base64, which the device adds.
//
// Package imapd specifies the format. Start at [Entry].
package mailbatch

import (
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/keyupdate"
)

const (
	// MaxEntries is the greatest number of entries in a batch.
	MaxEntries = 512
	// MaxMessageBytes is the size above which a batch omits the content of a message.
	MaxMessageBytes = 256 << 10
)

// Entry is one message of a mailbox.
type Entry struct {
	UID uint32
	// ArrivedAt is transferred in whole seconds.
	ArrivedAt time.Time
	// OmittedBytes is the size of a message whose content the entry lacks, and otherwise 0.
	OmittedBytes uint32
	// From, MessageID and KeyPacket are empty unless the message is a slice.
	From      address.Address
	MessageID string
	KeyPacket []byte
	// Data is the RFC 5322 message, or the payload of a slice.
	Data []byte
}

// Assemble returns the RFC 5322 message, or nil if its content is omitted.
func (e *Entry) Assemble() []byte {
	switch {
	case e.OmittedBytes != 0:
		return nil
	case e.MessageID == "":
		return e.Data
	}
	return keyupdate.Assemble(e.From, e.MessageID, e.ArrivedAt, [][]byte{e.KeyPacket}, e.Data)
}

// AppendTo appends the entry to batch. No field may exceed 16 MiB - 1 bytes.
func (e *Entry) AppendTo(batch []byte) []byte {
	batch = binary.BigEndian.AppendUint32(batch, e.UID)
	batch = binary.BigEndian.AppendUint64(batch, uint64(e.ArrivedAt.Unix()))
	batch = binary.BigEndian.AppendUint32(batch, e.OmittedBytes)
	return appendField(appendField(appendField(appendField(batch, e.From), e.MessageID), e.KeyPacket), e.Data)
}

func appendField[Field ~string | ~[]byte](batch []byte, field Field) []byte {
	return append(append(batch, byte(len(field)>>16), byte(len(field)>>8), byte(len(field))), field...)
}

// Parse returns the entries of batch, which refer to its bytes.
func Parse(batch []byte) (entries []Entry, err error) {
	for input := cryptobyte.String(batch); !input.Empty(); {
		var entry Entry
		var seconds uint64
		var from, messageID, keyPacket, data cryptobyte.String
		if !input.ReadUint32(&entry.UID) || !input.ReadUint64(&seconds) || !input.ReadUint32(&entry.OmittedBytes) ||
			!input.ReadUint24LengthPrefixed(&from) || !input.ReadUint24LengthPrefixed(&messageID) ||
			!input.ReadUint24LengthPrefixed(&keyPacket) || !input.ReadUint24LengthPrefixed(&data) {
			return nil, fmt.Errorf("entry %d of the batch is truncated", len(entries))
		}
		if len(entries) == MaxEntries {
			return nil, fmt.Errorf("the batch has more than %d entries", MaxEntries)
		}
		if size := len(from) + len(messageID) + len(keyPacket) + len(data); size > MaxMessageBytes {
			return nil, fmt.Errorf("entry %d of the batch has %d bytes, the limit is %d", len(entries), size, MaxMessageBytes)
		}
		entry.ArrivedAt, entry.From, entry.MessageID = time.Unix(int64(seconds), 0).UTC(), address.Address(from), string(messageID)
		entry.KeyPacket, entry.Data = keyPacket[:len(keyPacket):len(keyPacket)], data[:len(data):len(data)]
		entries = append(entries, entry)
	}
	return entries, nil
}
