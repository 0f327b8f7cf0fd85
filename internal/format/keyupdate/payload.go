package keyupdate

import (
	"bytes"
	"compress/flate"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/pgppacket"
)

const (
	// MaxPayloadSize is the greatest size of a payload, in bytes.
	MaxPayloadSize = 8 << 10
	// MaxKeyPacketSize is the greatest size of a key packet, in bytes. It admits
	// RSA-16384.
	MaxKeyPacketSize = 2200

	// The plaintext is padded to minPlaintextSize plus a multiple of
	// plaintextSizeStep, so that the size says little about the list.
	minPlaintextSize  = 896
	plaintextSizeStep = 256

	// algorithmZIP is the OpenPGP identifier of DEFLATE, which every implementation can read.
	algorithmZIP = 1
	// storedBlockOverhead is the header of an uncompressed DEFLATE block (RFC 1951, section 3.2.4).
	storedBlockOverhead = 5
	// compressedOverhead is the header of a compressed data packet of 192 to 8,383 bytes, with its algorithm.
	compressedOverhead = 4

	// reportEntity is a read receipt for no message (RFC 8098), which Delta Chat
	// processes without showing anything.
	reportEntity = "Content-Type: multipart/report; report-type=disposition-notification; boundary=b\r\n\r\n" +
		"--b\r\n\r\nKeyupdate\r\n" +
		"--b\r\nContent-Type: message/disposition-notification\r\n\r\n\r\n" +
		"--b--\r\n"
)

// SessionKey is the secret that all chunks and payloads of one announcement share.
type SessionKey [pgpmime.SessionKeySize]byte

// NewSessionKey reads a session key from random.
func NewSessionKey(random io.Reader) (SessionKey, error) {
	var key SessionKey
	if _, err := io.ReadFull(random, key[:]); err != nil {
		return SessionKey{}, fmt.Errorf("read session key: %w", err)
	}
	return key, nil
}

// deriveKey returns the OpenPGP session key for one SEIPD version, so that no
// key is used in two cipher modes.
func (k SessionKey) deriveKey(seipdVersion int) []byte {
	mac := hmac.New(sha256.New, k[:])
	fmt.Fprintf(mac, "vostok keyupdate v1 seipd %d", seipdVersion)
	return mac.Sum(nil)[:pgpmime.SessionKeySize]
}

// Payloads is the encrypted certificate, once for each SEIPD version.
type Payloads struct {
	V1 []byte `json:"v1"`
	V2 []byte `json:"v2"`
}

// Select returns the payload for a chunk with the given SEIPD version.
func (p Payloads) Select(seipdVersion int) []byte {
	if seipdVersion == 1 {
		return p.V1
	}
	return p.V2
}

// BuildPayloads encrypts certificate under sessionKey with a fresh salt. The
// payloads are valid only in messages whose From is from.
func BuildPayloads(sessionKey SessionKey, certificate *cert.Certificate, from address.Address, random io.Reader) (Payloads, error) {
	content := append(pgpmime.AppendAutocryptHeader(nil, from, certificate.CompactBytes()), reportEntity...)
	plaintext, err := compressContent(content)
	if err != nil {
		return Payloads{}, fmt.Errorf("compress payload: %w", err)
	}
	var payloads Payloads
	if payloads.V1, err = pgpmime.EncryptPayload(sessionKey.deriveKey(1), 1, plaintext, random); err != nil {
		return Payloads{}, err
	}
	if payloads.V2, err = pgpmime.EncryptPayload(sessionKey.deriveKey(2), 2, plaintext, random); err != nil {
		return Payloads{}, err
	}
	return payloads, nil
}

// compressContent returns a compressed data packet of a padded size, around a literal packet with content.
//
// GnuPG 2.2 does not know the OpenPGP padding packet, so the padding is spaces in the MIME epilogue. Those
// and the literal packet's header, which counts them, are uncompressed blocks: their sizes are then known.
func compressContent(content []byte) ([]byte, error) {
	var deflated bytes.Buffer
	writer, err := flate.NewWriter(&deflated, flate.BestCompression)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(content)
	if err = errors.Join(err, writer.Flush()); err != nil { // Flush aligns to a byte, and leaves the stream open.
		return nil, err
	}
	paddingSize := minPlaintextSize - compressedOverhead - 2*storedBlockOverhead - pgpmime.LiteralOverhead - deflated.Len()
	for paddingSize < 0 {
		paddingSize += plaintextSizeStep
	}
	padding := bytes.Repeat([]byte{' '}, paddingSize)
	literal := pgpmime.NewLiteralPacket(slices.Concat(content, padding))
	body := appendStoredBlock([]byte{algorithmZIP}, literal[:len(literal)-len(content)-paddingSize], false)
	return pgppacket.Append(nil, pgppacket.TagCompressedData, appendStoredBlock(append(body, deflated.Bytes()...), padding, true)), nil
}

// appendStoredBlock appends an uncompressed DEFLATE block. data has less than 64 KiB.
func appendStoredBlock(output, data []byte, isFinal bool) []byte {
	var flags byte
	if isFinal {
		flags = 1
	}
	output = binary.LittleEndian.AppendUint16(append(output, flags), uint16(len(data)))
	return append(binary.LittleEndian.AppendUint16(output, ^uint16(len(data))), data...)
}

// Assemble returns the RFC 5322 message with the given key packets: all of a
// chunk's, or one recipient's for a slice. It is deterministic. Delta Chat skips
// a message whose messageID it knows, so different updates need different IDs.
func Assemble(from address.Address, messageID string, date time.Time, keyPackets [][]byte, payload []byte) []byte {
	return pgpmime.Envelope{From: from, MessageID: messageID, Date: date, KeyPackets: keyPackets, Payload: payload}.Encode()
}

// CheckPayload returns nil if payload is exactly one encrypted data packet of
// the given SEIPD version.
func CheckPayload(payload []byte, seipdVersion int) error {
	if err := checkPacket(payload, MaxPayloadSize, pgppacket.TagEncryptedData, seipdVersion, seipdVersion); err != nil {
		return fmt.Errorf("invalid payload: %w", err)
	}
	return nil
}

// CheckKeyPacket returns nil if keyPacket is exactly one key packet of the
// version that goes with seipdVersion (RFC 9580, section 10.3.2.1).
func CheckKeyPacket(keyPacket []byte, seipdVersion int) error {
	packetVersion := 3
	if seipdVersion == 2 {
		packetVersion = 6
	}
	if err := checkPacket(keyPacket, MaxKeyPacketSize, pgppacket.TagPublicKeyEncryptedKey, seipdVersion, packetVersion); err != nil {
		return fmt.Errorf("invalid key packet: %w", err)
	}
	return nil
}

func checkPacket(data []byte, maxSize int, tag pgppacket.Tag, seipdVersion, packetVersion int) error {
	if seipdVersion != 1 && seipdVersion != 2 {
		return fmt.Errorf("SEIPD version is %d, expected 1 or 2", seipdVersion)
	}
	if len(data) > maxSize {
		return fmt.Errorf("size is %d bytes, the limit is %d", len(data), maxSize)
	}
	first, rest, err := pgppacket.Cut(data)
	switch {
	case err != nil:
		return err
	case len(rest) > 0 || data[0] != 0xC0|byte(tag):
		// The legacy framing is refused: its indeterminate length would swallow
		// the packets that Assemble puts after this one.
		return fmt.Errorf("expected exactly one OpenPGP packet of type %d", tag)
	case len(first.Body) == 0 || int(first.Body[0]) != packetVersion:
		return fmt.Errorf("expected packet version %d", packetVersion)
	}
	return nil
}
