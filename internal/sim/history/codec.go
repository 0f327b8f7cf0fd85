package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// MaxTextLength bounds Event.Text.
const MaxTextLength = 512

const (
	numberFieldCount = 15
	textLengthIndex  = 13
)

var errTruncatedEvent = errors.New("event is truncated")

// appendEvent encodes the kind, a bitmap of the non-zero fields, those
// fields as varints, and the text.
func appendEvent(buffer []byte, event *Event) []byte {
	text := event.Text[:min(len(event.Text), MaxTextLength)]
	numbers := [numberFieldCount]uint64{
		uint64(event.At), uint64(event.User), uint64(event.Device), uint64(event.Peer),
		uint64(event.Version), event.List, event.Message, event.Mailbox, uint64(event.UID),
		uint64(event.Count), uint64(event.Size), uint64(event.Reference), uint64(event.Flags),
		uint64(len(text)), event.SessionKey,
	}
	var bitmap uint64
	for index, number := range numbers {
		if number != 0 {
			bitmap |= 1 << index
		}
	}
	buffer = binary.AppendUvarint(append(buffer, byte(event.Kind)), bitmap)
	for _, number := range numbers {
		if number != 0 {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	return append(buffer, text...)
}

// decodeEvent decodes the first event of data, which must not be empty, and
// returns the remaining bytes.
func decodeEvent(data []byte) (Event, []byte, error) {
	kind := Kind(data[0])
	if kind == 0 || kind >= kindLimit {
		return Event{}, nil, fmt.Errorf("unknown event kind %d", kind)
	}
	data = data[1:]
	truncated := false
	readNumber := func() uint64 {
		number, length := binary.Uvarint(data)
		if length <= 0 {
			truncated = true
			return 0
		}
		data = data[length:]
		return number
	}
	bitmap := readNumber()
	if bitmap >= 1<<numberFieldCount {
		return Event{}, nil, fmt.Errorf("unknown fields in bitmap %#x", bitmap)
	}
	var numbers [numberFieldCount]uint64
	for index := range numbers {
		if bitmap&(1<<index) != 0 {
			numbers[index] = readNumber()
		}
	}
	textLength := numbers[textLengthIndex]
	if truncated || textLength > uint64(min(len(data), MaxTextLength)) {
		return Event{}, nil, errTruncatedEvent
	}
	return Event{
		Kind: kind, At: time.Duration(numbers[0]), User: uint32(numbers[1]), Device: uint32(numbers[2]),
		Peer: uint32(numbers[3]), Version: uint32(numbers[4]), List: numbers[5], Message: numbers[6],
		Mailbox: numbers[7], UID: uint32(numbers[8]), Count: uint32(numbers[9]), Size: uint32(numbers[10]),
		Reference: time.Duration(numbers[11]), Flags: Flags(numbers[12]), Text: string(data[:textLength]), SessionKey: numbers[14],
	}, data[textLength:], nil
}
