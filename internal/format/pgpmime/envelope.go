package pgpmime

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/quotedprintable"
	"slices"
	"strings"
	"time"

	"github.com/emersion/go-message/textproto"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/pgppacket"
)

const (
	// MaxMessageSize is the greatest size of a message, encrypted or
	// decompressed, in bytes.
	MaxMessageSize = 50 << 20
	// MaxKeyPackets is the greatest number of key packets in a message. A whole
	// chunk has up to 1,000.
	MaxKeyPackets = 2000

	maxOuterHeaderSize = 256 << 10
	// maxFieldCount leaves room for one gossip field per key packet.
	maxFieldCount = MaxKeyPackets + 1000
	// outerBoundary cannot occur in armor, because base64 has no hyphen.
	outerBoundary = "pgp-mime"
)

// ErrNotEncrypted is wrapped by the error for mail that is not a well-formed
// PGP/MIME encrypted message, such as a delivery status notification.
var ErrNotEncrypted = errors.New("message is not PGP/MIME encrypted")

var errUnterminatedHeader = errors.New("no empty line ends the header")

// Envelope is the cleartext structure of an encrypted message.
type Envelope struct {
	From address.Address
	// MessageID is the outer Message-ID. Angle brackets are optional.
	MessageID string
	Date      time.Time
	// IsChat adds the Chat-Version header, which updates lack.
	IsChat bool
	// KeyPackets are the encrypted session key packets.
	KeyPackets [][]byte
	// Payload is the encrypted data packet.
	Payload []byte
}

// Encode returns the RFC 5322 message. It is deterministic. Characters that a
// Message-ID cannot hold are dropped.
func (e Envelope) Encode() []byte {
	packets := bytes.Join(append(slices.Clip(e.KeyPackets), e.Payload), nil)
	output := make([]byte, 0, 640+len(packets)*7/5)
	output = append(append(output, "From: <"...), e.From...)
	output = e.Date.UTC().AppendFormat(append(output, ">\r\nDate: "...), time.RFC1123Z)
	output = append(append(output, "\r\nMessage-ID: <"...), sanitizeMessageID(e.MessageID)...)
	output = append(output, ">\r\nTo: \"hidden-recipients\": ;\r\nSubject: [...]\r\n"...)
	if e.IsChat {
		output = append(output, "Chat-Version: 1.0\r\n"...)
	}
	output = append(output, "MIME-Version: 1.0\r\n"+
		"Content-Type: multipart/encrypted; protocol=\"application/pgp-encrypted\";\r\n boundary=\""+outerBoundary+"\"\r\n\r\n"+
		"--"+outerBoundary+"\r\nContent-Type: application/pgp-encrypted\r\n\r\nVersion: 1\r\n\r\n"+
		"--"+outerBoundary+"\r\nContent-Type: application/octet-stream\r\n\r\n"...)
	return append(appendArmor(output, packets), "\r\n--"+outerBoundary+"--\r\n"...)
}

func sanitizeMessageID(messageID string) string {
	return limitMessageID(strings.Map(func(character rune) rune {
		if character <= ' ' || character > '~' || character == '<' || character == '>' {
			return -1
		}
		return character
	}, messageID))
}

// CheckEncrypted returns nil if raw consists of the two parts of RFC 3156,
// section 4, holding only session key packets followed by one integrity
// protected data packet. Otherwise the error wraps [ErrNotEncrypted].
func CheckEncrypted(raw []byte) error {
	_, _, err := SplitPackets(raw)
	return err
}

// IsPasswordEncrypted reports whether the first key packet of raw is for a
// password.
func IsPasswordEncrypted(raw []byte) bool {
	parsed, err := parseEnvelope(raw)
	return err == nil && parsed.keyPackets[0].Tag == pgppacket.TagSymmetricEncryptedKey
}

// SplitPackets returns the key packets and the encrypted data packet of a
// message. It fails as [CheckEncrypted] does.
func SplitPackets(raw []byte) (keyPackets [][]byte, payload []byte, err error) {
	parsed, err := parseEnvelope(raw)
	if err != nil {
		return nil, nil, err
	}
	for _, keyPacket := range parsed.keyPackets {
		keyPackets = append(keyPackets, keyPacket.Raw)
	}
	return keyPackets, parsed.payload.Raw, nil
}

type parsedEnvelope struct {
	header     textproto.Header
	keyPackets []pgppacket.Packet
	payload    pgppacket.Packet
}

func parseEnvelope(raw []byte) (*parsedEnvelope, error) {
	parsed := new(parsedEnvelope)
	if err := parsed.read(raw); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotEncrypted, err)
	}
	return parsed, nil
}

func (e *parsedEnvelope) read(raw []byte) error {
	if len(raw) > MaxMessageSize {
		return fmt.Errorf("message has %d bytes, the limit is %d", len(raw), MaxMessageSize)
	}
	header, parameters, body, err := splitEntity(raw, "multipart/encrypted")
	if err != nil {
		return err
	}
	e.header = header
	parts, err := splitTwoParts(body, parameters["boundary"])
	if err != nil {
		return fmt.Errorf("multipart/encrypted %w", err)
	}
	control, err := readPart(parts[0], "application/pgp-encrypted")
	if err != nil {
		return err
	}
	if string(bytes.TrimSpace(control)) != "Version: 1" {
		return errors.New(`first part is not "Version: 1"`)
	}
	armored, err := readPart(parts[1], "application/octet-stream")
	if err != nil {
		return err
	}
	packets, err := decodeArmor(armored)
	if err != nil {
		return err
	}
	return e.readPackets(packets)
}

func (e *parsedEnvelope) readPackets(data []byte) error {
	for len(e.keyPackets) <= MaxKeyPackets {
		next, rest, err := pgppacket.Cut(data)
		switch {
		case err != nil:
			return err
		case next.Tag == pgppacket.TagPublicKeyEncryptedKey || next.Tag == pgppacket.TagSymmetricEncryptedKey:
			e.keyPackets, data = append(e.keyPackets, next), rest
		case next.Tag == pgppacket.TagMarker:
			data = rest
		case next.Tag != pgppacket.TagEncryptedData:
			return fmt.Errorf("found a packet of type %d, expected a session key or encrypted data", next.Tag)
		case len(rest) > 0 && !isPadding(rest):
			return fmt.Errorf("%d bytes follow the encrypted data", len(rest))
		case len(e.keyPackets) == 0:
			return errors.New("no key packet precedes the encrypted data")
		default:
			e.payload = next
			return nil
		}
	}
	return fmt.Errorf("more than %d key packets", MaxKeyPackets)
}

// isPadding reports whether data is one padding packet (RFC 9580, section 10.3).
func isPadding(data []byte) bool {
	first, rest, err := pgppacket.Cut(data)
	return err == nil && first.Tag == pgppacket.TagPadding && len(rest) == 0
}

// readPart returns the body of entity without its transfer encoding.
func readPart(entity []byte, expectedType string) ([]byte, error) {
	header, _, body, err := splitEntity(entity, expectedType)
	if err != nil {
		return nil, err
	}
	switch strings.ToLower(header.Get("Content-Transfer-Encoding")) {
	case "base64":
		return base64.StdEncoding.AppendDecode(nil, body)
	case "quoted-printable":
		return io.ReadAll(quotedprintable.NewReader(bytes.NewReader(body)))
	}
	return body, nil
}

// cutHeader parses the header of a MIME entity and returns the body without
// copying it.
func cutHeader(entity []byte, maxSize int) (textproto.Header, []byte, error) {
	size, fieldCount := 0, 0
	for line := range bytes.Lines(entity) {
		if line[0] != ' ' && line[0] != '\t' {
			fieldCount++
		}
		if size += len(line); size > maxSize || fieldCount > maxFieldCount {
			return textproto.Header{}, nil, fmt.Errorf("header exceeds %d bytes or %d fields", maxSize, maxFieldCount)
		}
		if isEmptyLine(line) {
			header, err := textproto.ReadHeader(bufio.NewReaderSize(bytes.NewReader(entity[:size]), 256))
			return header, entity[size:], err
		}
	}
	return textproto.Header{}, nil, errUnterminatedHeader
}

func splitEntity(entity []byte, expectedType string) (header textproto.Header, parameters map[string]string, body []byte, err error) {
	if header, body, err = cutHeader(entity, maxOuterHeaderSize); err != nil {
		return header, nil, nil, err
	}
	mediaType, parameters, err := mime.ParseMediaType(header.Get("Content-Type"))
	if err != nil || mediaType != expectedType {
		return header, nil, nil, fmt.Errorf("content type is %.80q, expected %s", mediaType, expectedType)
	}
	return header, parameters, body, nil
}

// splitParts returns the first maxCount parts of a multipart body (RFC 2046, section 5.1.1)
// without copying them. Each includes the line end before the next delimiter. isComplete means
// that the closing delimiter follows them.
func splitParts(body []byte, boundary string, maxCount int) (parts [][]byte, isComplete bool) {
	if boundary == "" {
		return nil, false
	}
	delimiter := []byte("--" + boundary)
	partStart, offset := -1, 0
	for line := range bytes.Lines(body) {
		lineStart := offset
		offset += len(line)
		isDelimiter, isLast := matchDelimiter(line, delimiter)
		if !isDelimiter {
			continue
		}
		if partStart >= 0 {
			parts = append(parts, body[partStart:lineStart])
		}
		if partStart = offset; isLast || len(parts) == maxCount {
			return parts, isLast
		}
	}
	if partStart >= 0 && partStart < len(body) {
		parts = append(parts, body[partStart:])
	}
	return parts, false
}

func matchDelimiter(line, delimiter []byte) (isDelimiter, isLast bool) {
	suffix, hasPrefix := bytes.CutPrefix(line, delimiter)
	if !hasPrefix {
		return false, false
	}
	suffix = bytes.TrimSpace(suffix)
	return len(suffix) == 0 || string(suffix) == "--", string(suffix) == "--"
}

func splitTwoParts(body []byte, boundary string) ([2][]byte, error) {
	if boundary == "" {
		return [2][]byte{}, errors.New("has no boundary")
	}
	parts, isComplete := splitParts(body, boundary, 2)
	if !isComplete || len(parts) != 2 {
		return [2][]byte{}, errors.New("does not have exactly two complete parts")
	}
	return [2][]byte(parts), nil
}
