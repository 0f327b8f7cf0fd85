package pgpmime

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// The library's armor package is not used here: it writes LF where stock relays
// require CRLF, and relays armor or check every message that they handle.
const (
	armorBegin = "-----BEGIN PGP MESSAGE-----"
	armorEnd   = "-----END PGP MESSAGE-----"
	// base64LineBytes gives lines of 76 characters.
	base64LineBytes = 57
)

// crc24Tables[n] has the remainder of each byte followed by n zero bytes, in the
// upper 24 bits (RFC 9580, section 6.1.1). It is read-only after initialization.
var crc24Tables = func() (tables [8][256]uint32) {
	const generator = 0x864CFB << 8
	for value := range 256 {
		remainder := uint32(value) << 24
		for tableIndex := range tables {
			for range 8 {
				remainder = remainder<<1 ^ remainder>>31*generator
			}
			tables[tableIndex][value] = remainder
		}
	}
	return tables
}()

// computeCRC24 takes eight bytes per step, because a relay computes it for each
// update that is fetched.
func computeCRC24(data []byte) uint32 {
	remainder, tables := uint32(0xB704CE)<<8, &crc24Tables
	for ; len(data) >= 8; data = data[8:] {
		word := remainder ^ binary.BigEndian.Uint32(data)
		remainder = tables[3][data[4]] ^ tables[2][data[5]] ^ tables[1][data[6]] ^ tables[0][data[7]] ^
			tables[7][word>>24] ^ tables[6][byte(word>>16)] ^ tables[5][byte(word>>8)] ^ tables[4][byte(word)]
	}
	for _, value := range data {
		remainder = remainder<<8 ^ tables[0][byte(remainder>>24)^value]
	}
	return remainder >> 8
}

// appendArmor includes the optional checksum, because without it GnuPG 2.2
// misreads armor whose base64 has no padding.
func appendArmor(output, packets []byte) []byte {
	output = appendBase64Lines(append(output, armorBegin+"\r\n\r\n"...), packets, "")
	checksum := computeCRC24(packets)
	output = base64.StdEncoding.AppendEncode(append(output, '='), []byte{byte(checksum >> 16), byte(checksum >> 8), byte(checksum)})
	return append(output, "\r\n"+armorEnd+"\r\n"...)
}

func appendBase64Lines(output, data []byte, linePrefix string) []byte {
	for line := range slices.Chunk(data, base64LineBytes) {
		output = append(base64.StdEncoding.AppendEncode(append(output, linePrefix...), line), "\r\n"...)
	}
	return output
}

// decodeArmor skips armor headers and ignores the checksum, as RFC 9580,
// section 6.1, requires.
func decodeArmor(armored []byte) ([]byte, error) {
	body, hasBegin := bytes.CutPrefix(bytes.TrimSpace(armored), []byte(armorBegin))
	body, hasEnd := bytes.CutSuffix(body, []byte(armorEnd))
	if !hasBegin || !hasEnd {
		return nil, errors.New("second part is not an armored PGP message")
	}
	body = bytes.TrimSpace(body)
	for {
		line, rest, _ := bytes.Cut(body, []byte("\n"))
		if !bytes.Contains(line, []byte(":")) {
			break
		}
		body = rest
	}
	if checksumStart := len(body) - len("\n=AAAA"); checksumStart >= 0 && bytes.HasPrefix(body[checksumStart:], []byte("\n=")) {
		body = body[:checksumStart]
	}
	packets, err := base64.StdEncoding.AppendDecode(nil, body)
	if err != nil {
		return nil, fmt.Errorf("armor: %w", err)
	}
	return packets, nil
}
