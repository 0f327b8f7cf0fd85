package pgpmime

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"example.org/vostok/internal/format/pgppacket"
)

const (
	// maxOutlineSize bounds the part of a streamed message that is outside its armor.
	maxOutlineSize = 2 * maxOuterHeaderSize
	// placeholderPackets are an empty key packet and an empty data packet, in base64.
	placeholderPackets = "wQDSAA==\r\n"
)

// CheckEncryptedStream is [CheckEncrypted] in constant memory. It checks the
// packets as they pass, and then the rest of the message with a placeholder for
// them. An error of source is returned as it is.
func CheckEncryptedStream(source io.Reader) error {
	lines := &lineReader{reader: bufio.NewReaderSize(source, 32<<10)}
	var outline []byte
	var hasArmor bool
	var err error
	for lines.advance(); len(lines.line) > 0 && err == nil; {
		outline = append(outline, lines.line...)
		startsArmor := !hasArmor && string(bytes.TrimSpace(lines.line)) == armorBegin
		if lines.advance(); len(outline) > maxOutlineSize {
			err = fmt.Errorf("more than %d bytes are outside the armor", maxOutlineSize)
		} else if startsArmor {
			for len(lines.line) > 0 && (bytes.Contains(lines.line, []byte(":")) || len(bytes.TrimSpace(lines.line)) == 0) && len(outline) <= maxOutlineSize {
				outline = append(outline, lines.line...)
				lines.advance()
			}
			hasArmor, outline = true, append(outline, placeholderPackets...)
			err = skipPackets(bufio.NewReaderSize(base64.NewDecoder(base64.StdEncoding, lines), 32<<10))
		}
	}
	switch {
	case lines.err != nil:
		return lines.err
	case err != nil:
		return fmt.Errorf("%w: %w", ErrNotEncrypted, err)
	}
	return CheckEncrypted(outline)
}

// lineReader has the current line, or a piece of a long one. It is empty at the end.
type lineReader struct {
	reader *bufio.Reader
	line   []byte
	// isInLine is true if line does not start at the start of a line.
	isInLine, isPartial bool
	err                 error
}

func (r *lineReader) advance() {
	line, err := r.reader.ReadSlice('\n')
	r.line, r.isInLine, r.isPartial = line, r.isPartial, errors.Is(err, bufio.ErrBufferFull)
	if err != nil && !r.isPartial && err != io.EOF {
		r.line, r.err = nil, err
	}
}

// Read returns the lines up to the checksum or the end of the armor.
func (r *lineReader) Read(buffer []byte) (count int, err error) {
	for count < len(buffer) {
		if len(r.line) == 0 || !r.isInLine && (r.line[0] == '-' || r.line[0] == '=' && len(bytes.TrimSpace(r.line)) == len("=AAAA")) {
			return count, io.EOF
		}
		copiedCount := copy(buffer[count:], r.line)
		if count, r.line, r.isInLine = count+copiedCount, r.line[copiedCount:], true; len(r.line) == 0 {
			r.advance()
		}
	}
	return count, nil
}

// skipPackets requires key packets followed by one encrypted data packet.
func skipPackets(packets *bufio.Reader) error {
	for keyPacketCount := range MaxKeyPackets + 1 {
		switch tag, err := pgppacket.Skip(packets); {
		case err != nil:
			return err
		case tag == pgppacket.TagPublicKeyEncryptedKey || tag == pgppacket.TagSymmetricEncryptedKey:
		case tag != pgppacket.TagEncryptedData || keyPacketCount == 0:
			return fmt.Errorf("found a packet of type %d after %d key packets", tag, keyPacketCount)
		default:
			if _, err := packets.Peek(1); !errors.Is(err, io.EOF) {
				return errors.Join(errors.New("bytes follow the encrypted data"), err)
			}
			return nil
		}
	}
	return fmt.Errorf("more than %d key packets", MaxKeyPackets)
}
