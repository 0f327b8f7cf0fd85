package peer

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"time"

	"example.org/vostok/internal/address"
)

const (
	headerBytes = 9
	// typeGreeting is the type of the first frame of the side that connected. Any
	// other type is a Kind or a Status.
	typeGreeting = 0
	// flagAcceptsRequests is in the ID field of a greeting.
	flagAcceptsRequests = 1

	greetingTimeout = 30 * time.Second
)

// header precedes the body of each frame.
type header struct {
	frameType byte
	// id is chosen by the sender of a request, and repeated in the response.
	id     uint32
	length int
}

func (h header) isResponse() bool { return h.frameType >= byte(StatusOK) }

func (h header) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(buffer, h.frameType), h.id), uint32(h.length))
}

// readHeader uses buffer as scratch space.
func readHeader(reader io.Reader, buffer *[headerBytes]byte) (header, error) {
	if _, err := io.ReadFull(reader, buffer[:]); err != nil {
		return header{}, err
	}
	length := binary.BigEndian.Uint32(buffer[5:])
	if length > math.MaxInt32 {
		return header{}, fmt.Errorf("frame has %d bytes, the limit is %d", length, math.MaxInt32)
	}
	return header{buffer[0], binary.BigEndian.Uint32(buffer[1:]), int(length)}, nil
}

func readBody(reader io.Reader, length int) ([]byte, error) {
	body := TakeBuffer(length)[:length]
	_, err := io.ReadFull(reader, body)
	return body, err
}

func encodeGreeting(domain string, acceptsRequests bool) []byte {
	greeting := header{frameType: typeGreeting, length: len(domain)}
	if acceptsRequests {
		greeting.id = flagAcceptsRequests
	}
	return append(greeting.appendTo(nil), domain...)
}

func readGreeting(stream *tls.Conn) (domain string, acceptsRequests bool, err error) {
	if err := stream.SetReadDeadline(time.Now().Add(greetingTimeout)); err != nil {
		return "", false, err
	}
	greeting, err := readHeader(stream, new([headerBytes]byte))
	if err != nil {
		return "", false, err
	}
	if greeting.frameType != typeGreeting || greeting.length > address.MaxLength {
		return "", false, fmt.Errorf("first frame has type %d and %d bytes, expected a greeting", greeting.frameType, greeting.length)
	}
	body, err := readBody(stream, greeting.length)
	if err != nil {
		return "", false, err
	}
	return string(body), greeting.id&flagAcceptsRequests != 0, stream.SetReadDeadline(time.Time{})
}
