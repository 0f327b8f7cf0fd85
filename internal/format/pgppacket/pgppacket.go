// Package pgppacket reads and writes OpenPGP packet framing (RFC 9580,
// section 4.2) on byte slices. It interprets no packet body, so callers can
// store and forward packets byte for byte and parse only those they need.
package pgppacket

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// Tag is a packet type ID (RFC 9580, section 5).
type Tag byte

// The packet types that Vostok handles.
const (
	TagPublicKeyEncryptedKey Tag = 1
	TagSignature             Tag = 2
	TagSymmetricEncryptedKey Tag = 3
	TagOnePassSignature      Tag = 4
	TagSecretKey             Tag = 5
	TagPublicKey             Tag = 6
	TagCompressedData        Tag = 8
	TagMarker                Tag = 10
	TagLiteralData           Tag = 11
	TagTrust                 Tag = 12
	TagUserID                Tag = 13
	TagPublicSubkey          Tag = 14
	TagEncryptedData         Tag = 18
	TagPadding               Tag = 21
)

var errTruncated = errors.New("OpenPGP packet is truncated")

// Packet is one packet. Its slices alias the input, except for the Body of a
// packet with partial lengths.
type Packet struct {
	Tag Tag
	// Raw is the packet as it was read, header included.
	Raw []byte
	// Body is the packet without its framing.
	Body []byte
}

// Decode parses the packet with the OpenPGP library.
func (p Packet) Decode() (packet.Packet, error) {
	return packet.Read(bytes.NewReader(p.Raw))
}

// Append appends a packet with a definite length to output.
func Append(output []byte, tag Tag, body []byte) []byte {
	output = append(output, 0xC0|byte(tag))
	switch length := len(body); {
	case length < 192:
		output = append(output, byte(length))
	case length < 8384:
		output = append(output, byte((length-192)>>8)+192, byte(length-192))
	default:
		output = binary.BigEndian.AppendUint32(append(output, 255), uint32(length))
	}
	return append(output, body...)
}

// Cut returns the first packet of data and the bytes after it.
func Cut(data []byte) (first Packet, rest []byte, err error) {
	if len(data) < 2 {
		return Packet{}, nil, errTruncated
	}
	switch data[0] >> 6 {
	case 0b11:
		first.Tag = Tag(data[0] & 0x3F)
		first.Body, rest, err = cutBody(data[1:])
	case 0b10:
		first.Tag = Tag(data[0] >> 2 & 0x0F)
		first.Body, rest, err = cutLegacyBody(data[1:], data[0]&3)
	default:
		err = fmt.Errorf("byte 0x%02x does not start an OpenPGP packet", data[0])
	}
	if err != nil {
		return Packet{}, nil, err
	}
	length := len(data) - len(rest)
	first.Raw = data[:length:length]
	return first, rest, nil
}

// cutBody reads a body in the current format (RFC 9580, section 4.2.1).
func cutBody(data []byte) (body, rest []byte, err error) {
	var joined []byte
	for len(data) > 0 && data[0] >= 224 && data[0] < 255 {
		var part []byte
		if part, data, err = cutBytes(data[1:], 1<<(data[0]&0x1F)); err != nil {
			return nil, nil, err
		}
		joined = append(joined, part...)
	}
	switch {
	case len(data) >= 1 && data[0] < 192:
		body, rest, err = cutBytes(data[1:], uint64(data[0]))
	case len(data) >= 2 && data[0] < 224:
		body, rest, err = cutBytes(data[2:], uint64(data[0]-192)<<8+uint64(data[1])+192)
	case len(data) >= 5:
		body, rest, err = cutBytes(data[5:], uint64(binary.BigEndian.Uint32(data[1:])))
	default:
		err = errTruncated
	}
	if joined != nil {
		body = append(joined, body...)
	}
	return body, rest, err
}

// cutLegacyBody reads a body in the legacy format (RFC 9580, section 4.2.2).
func cutLegacyBody(data []byte, lengthType byte) (body, rest []byte, err error) {
	const indeterminateLength = 3
	if lengthType == indeterminateLength {
		return data, nil, nil
	}
	lengthBytes, data, err := cutBytes(data, 1<<lengthType)
	if err != nil {
		return nil, nil, err
	}
	var length uint64
	for _, value := range lengthBytes {
		length = length<<8 | uint64(value)
	}
	return cutBytes(data, length)
}

func cutBytes(data []byte, length uint64) (prefix, rest []byte, err error) {
	if length > uint64(len(data)) {
		return nil, nil, errTruncated
	}
	return data[:length:length], data[length:], nil
}
