package pgpmime

import (
	"bytes"
	"encoding/base64"
	"errors"
	"strings"
	"testing"
)

func TestStreamCheckAgreesOnEveryForm(t *testing.T) {
	const packets, marker, padding = "\xc1\x01\x03\xd2\x03\x01ab", "\xca\x03PGP", "\xd5\x01\x00"
	buildMail := func(packets string) string {
		return string(Envelope{From: "a@b.test", Payload: []byte(packets)}.Encode())
	}
	armor := string(appendArmor(nil, []byte(packets)))
	encodePart := func(encoding, body string) string {
		return strings.Replace(buildMail(packets), "\r\n"+armor, "Content-Transfer-Encoding: "+encoding+"\r\n\r\n"+body, 1)
	}
	longField := "X-Long: " + strings.Repeat("x", 32<<10-len("X-Long: ")) + base64.StdEncoding.EncodeToString([]byte(packets))
	for name, form := range map[string]struct {
		raw      string
		expected error
	}{
		"marker":            {buildMail(marker + packets), nil},
		"padding":           {buildMail(packets + padding), nil},
		"base64":            {encodePart("base64", base64.StdEncoding.EncodeToString([]byte(armor))), nil},
		"quoted-printable":  {encodePart("Quoted-Printable", strings.ReplaceAll(armor, "=", "=3D")), nil},
		"two paddings":      {buildMail(packets + padding + padding), ErrNotEncrypted},
		"encoded cleartext": {encodePart("base64", base64.StdEncoding.EncodeToString([]byte(armor+"\r\ntext"))), ErrNotEncrypted},
		"armor in header":   {"X-First: a\r\n " + armorBegin + "\r\n" + longField + "\r\n\r\n-Note: cleartext\r\n" + buildMail(packets), ErrNotEncrypted},
	} {
		raw := []byte(form.raw)
		if err, streamErr := CheckEncrypted(raw), CheckEncryptedStream(bytes.NewReader(raw)); !errors.Is(err, form.expected) || !errors.Is(streamErr, form.expected) {
			t.Errorf("%s: the checks returned %v and, for a stream, %v; expected %v", name, err, streamErr, form.expected)
		}
	}
}
