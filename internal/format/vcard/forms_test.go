package vcard

import (
	"encoding/base64"
	"strings"
	"testing"

	"example.org/vostok/internal/format/cert/certtest"
)

func TestFormsOfAddressBooksEqualTheCleanCard(t *testing.T) {
	card := newCard(t)
	_, card.Certificate = certtest.NewPlainKey(t, card.Address)
	card.Name = `Bob Builder\N`
	clean := string(Format(card))
	otherKey := base64.StdEncoding.EncodeToString(certtest.NewUser(t, "other@relay.test").Certificate.Bytes())
	const agent = "BEGIN:VCARD\r\nVERSION:2.1\r\nFN:Fred\r\nEND:VCARD\r\nEMAIL:"
	for name, pairs := range map[string][]string{
		"key preference":        {"KEY:", "KEY;PREF=2:" + keyURIPrefix + otherKey + "\r\nKEY;PREF=1:"},
		"fold in version 2.1":   {":4.0", ":2.1", "Bob Builder", "Bob\r\n Builder"},
		"agent":                 {":4.0", ":2.1", "EMAIL:", "AGENT:\r\n" + agent},
		"agent on one line":     {":4.0", ":2.1", "EMAIL:", "AGENT:" + agent},
		"upper case escape":     {"Bob Builder", `Bob\NBuilder`},
		"address of the key":    {"EMAIL:", "EMAIL:work@mail.test\r\nEMAIL:"},
		"basic time with colon": {"20260304T050607Z", "20260304T060607+01:00"},
		"extended date only":    {"20260304T050607Z", "2026-03-04T050607Z"},
		"revision counter":      {"20260304T050607Z", "2026-03-04T05:06:07Z(3)"},
	} {
		cards, cardErrors, err := Parse(strings.NewReader(strings.NewReplacer(pairs...).Replace(clean) + clean))
		if err != nil || len(cardErrors) > 0 || len(cards) != 2 {
			t.Errorf("%s: %d cards, errors %v, %v", name, len(cards), cardErrors, err)
		} else if actual := string(Format(cards[0])); actual != clean {
			t.Errorf("%s: card is %.120q, expected %.120q", name, actual, clean)
		}
	}
}
