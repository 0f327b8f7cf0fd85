package vcard

import (
	"bytes"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/armor"
	"golang.org/x/text/encoding/unicode"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert/certtest"
)

func newCard(t testing.TB) Card {
	user := certtest.NewUser(t, "alice@relay1.test")
	return Card{Name: `Älice, A\nn; B`, Address: user.Address, Certificate: user.Certificate, Revision: time.Date(2026, 3, 4, 5, 6, 7, 0, time.UTC)}
}

func foldLines(text string) string {
	var output []byte
	for line := range strings.Lines(text) {
		parts := slices.Collect(slices.Chunk([]byte(strings.TrimSuffix(line, "\r\n")), 40))
		output = append(append(output, bytes.Join(parts, []byte("\r\n "))...), "\r\n"...)
	}
	return string(output)
}

func TestSavedVariantsEqualTheCleanCard(t *testing.T) {
	expected := newCard(t)
	clean := string(Format(expected))
	key := base64.StdEncoding.EncodeToString(expected.Certificate.Bytes())
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	var armored strings.Builder
	writer, err := armor.Encode(&armored, "PGP PUBLIC KEY BLOCK", nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, err = writer.Write(expected.Certificate.Bytes()); errors.Join(err, writer.Close()) != nil {
		t.Fatal("armor failed")
	}
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	for name, text := range map[string]string{
		"clean":               clean,
		"byte-order mark":     "\uFEFF" + clean,
		"UTF-16":              utf16,
		"LF":                  replace("\r\n", "\n"),
		"CR":                  replace("\r\n", "\r"),
		"no final line end":   strings.TrimSpace(clean),
		"empty lines":         "\r\n" + replace("\r\n", "\r\n\r\n"),
		"folded":              foldLines(clean),
		"escaped comma":       replace("base64,", `base64\,`),
		"escaped semicolon":   replace(";base64,", `\;base64\,`, "; B", `\; B`),
		"lower case":          replace("BEGIN:VCARD", "begin:vcard", "EMAIL:", "email:", "KEY:", "key:"),
		"upper case address":  replace("alice@relay1.test", "Alice@Relay1.TEST"),
		"version 3":           replace("4.0", "3.0", "KEY:"+keyURIPrefix, "KEY;TYPE=PGP;ENCODING=b:", "EMAIL:", "item1.EMAIL;type=INTERNET;type=pref:"),
		"bare parameters":     replace("KEY:"+keyURIPrefix, "KEY;PGP;ENCODING=BASE64:", "EMAIL:", "EMAIL;HOME:"),
		"extended time":       replace("20260304T050607Z", "2026-03-04T06:06:07+01:00"),
		"armored key":         replace(keyURIPrefix+key, strings.ReplaceAll(armored.String(), "\n", `\n`)),
		"armor inside base64": replace(key, base64.StdEncoding.EncodeToString([]byte(armored.String()))),
		"version 2.1": replace("4.0", "2.1", "EMAIL:", "EMAIL;HOME:other@mail.test\r\nEMAIL;PREF;INTERNET:",
			"FN:Älice", "FN;CHARSET=UTF-8;ENCODING=QUOTED-PRINTABLE:=C3=\r\n=84l=\r\nice"),
		"bare quoted-printable":   replace("FN:Ä", "FN;QUOTED-PRINTABLE;CHARSET=ISO-8859-1:=C4"),
		"declared Windows-1252":   replace("FN:Ä", "FN;CHARSET=Windows-1252:\xC4"),
		"base64 without indent":   replace("KEY:"+keyURIPrefix+key, "KEY;PGP;BASE64:\r\n"+key[:72]+"\r\n"+key[72:]+"\r\n"),
		"structured name alone":   replace(`FN:Älice\, A\\nn; B`, `N:B;Älice\,;A\\nn\;;;`),
		"preference by parameter": replace("EMAIL:", "EMAIL;PREF=2:other@mail.test\r\nEMAIL;PREF=1:"),
		"link before the key":     replace("KEY:", "KEY:https://keys.test/alice\r\nKEY:"),
	} {
		cards, cardErrors, err := Parse(strings.NewReader(text))
		if err != nil || len(cardErrors) > 0 || len(cards) != 1 {
			t.Errorf("%s: %d cards, errors %v, %v", name, len(cards), cardErrors, err)
		} else if cards[0].Address != expected.Address || string(Format(cards[0])) != clean {
			t.Errorf("%s: card is %+v", name, cards[0])
		}
	}
}

func TestBadCardIsReportedAndBlocksNoOther(t *testing.T) {
	valid := string(Format(newCard(t)))
	_, plainKey := certtest.NewPlainKey(t, "carol@mail.test")
	plain := string(Format(Card{Address: "carol@mail.test", Certificate: plainKey}))
	for expected, bad := range map[string]string{
		"no KEY":               "BEGIN:VCARD\r\nFN:Bob\r\nEND:VCARD\r\n",
		"invalid certificate":  "BEGIN:VCARD\r\nKEY:" + keyURIPrefix + "AAAA\r\nEND:VCARD\r\n",
		"illegal base64":       "BEGIN:VCARD\r\nKEY:" + keyURIPrefix + "!\r\nEND:VCARD\r\n",
		"is a link":            "BEGIN:VCARD\r\nKEY:https://keys.test/bob\r\nEND:VCARD\r\n",
		"END:VCARD is missing": "BEGIN:VCARD\r\nFN:Bob\r\n",
		"ISO 8601":             strings.Replace(valid, "20260304T050607Z", "yesterday", 1),
		"not UTF-8":            strings.Replace(valid, "Ä", "\xC4", 1),
		"unknown CHARSET":      strings.Replace(valid, "FN:", "FN;CHARSET=none:", 1),
		"EMAIL is unusable":    strings.Replace(plain, "EMAIL:", "NOTE:", 1),
	} {
		cards, cardErrors, err := Parse(strings.NewReader(valid + bad + "\uFEFF" + plain))
		if err != nil || len(cards) != 2 || len(cardErrors) != 1 {
			t.Fatalf("%s: %d cards, errors %v, %v", expected, len(cards), cardErrors, err)
		}
		if message := cardErrors[0].Error(); !strings.Contains(message, expected) || !strings.Contains(message, "line 8") {
			t.Errorf("error is %q, expected %q at line 8", message, expected)
		}
		if !slices.Equal(cards[1].Addresses(), []address.Address{"carol@mail.test"}) {
			t.Errorf("the card without a relay list has addresses %v", cards[1].Addresses())
		}
	}
}

func TestParseRefusesOtherFiles(t *testing.T) {
	for expected, text := range map[string]string{"not a vCard": "hello", "more than": strings.Repeat("BEGIN:VCARD\n", MaxCardCount+1)} {
		if _, _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Format(newCard(f)), "Bob\r\nKEY:x\x1b[2J")
	f.Add([]byte("BEGIN:VCARD\nKEY;A=\"b\";C:-----BEGIN PGP\n x\nEND:VCARD"), "")
	f.Fuzz(func(t *testing.T, data []byte, name string) {
		cards, _, _ := Parse(bytes.NewReader(data))
		for _, card := range cards {
			if card.Name = name; card.Certificate == nil {
				continue
			}
			encoded := Format(card)
			again, cardErrors, err := Parse(bytes.NewReader(encoded))
			if len(again) != 1 || !bytes.Equal(Format(again[0]), encoded) || bytes.Contains(encoded, []byte("\x1b")) {
				t.Fatalf("card %q does not survive a round trip: %v, %v", encoded, cardErrors, err)
			}
		}
	})
}
