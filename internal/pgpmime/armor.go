package pgpmime

import (
	"bytes"
	"encoding/base64"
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

// crc24Table is read-only after initialization (RFC 9580, section 6.1.1).
var crc24Table = func() (table [256]uint32) {
	const generator = 0x1864CFB
	for index := range table {
		remainder := uint32(index) << 16
		for range 8 {
			if remainder <<= 1; remainder&(1<<24) != 0 {
				remainder ^= generator
			}
		}
		table[index] = remainder
	}
	return table
}()

// appendArmor includes the optional checksum, because without it GnuPG 2.2
// misreads armor whose base64 has no padding.
func appendArmor(output, packets []byte) []byte {
	output = appendBase64Lines(append(output, armorBegin+"\r\n\r\n"...), packets, "")
	checksum := uint32(0xB704CE)
	for _, value := range packets {
		checksum = checksum<<8 ^ crc24Table[byte(checksum>>16)^value]
	}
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
