package invitation

import (
	"reflect"
	"strings"
	"testing"

	"example.org/vostok/internal/address"
)

var sample = Link{
	Fingerprint: "192703AF2605A62C38B2170C4D2F9EE14A645ED6", Addresses: []address.Address{"a+b@relay1.test", "c@relay2.test"},
	Name: "Älice & Co #1", Token: "abcdefghijk", Group: "lmnopqrstuv", GroupName: "a+b c",
}

func TestEveryFormGivesTheSameLink(t *testing.T) {
	web := sample.String()
	rest := strings.TrimPrefix(web, webPrefix)
	for _, text := range []string{
		web, " <" + web + ">\r\n", strings.Replace(web, "/#", "#", 1),
		"OPENPGP4FPR:" + strings.Replace(rest, "&", "#", 1), "openpgp4fpr:" + strings.Replace(rest, "&", "%23", 1),
	} {
		if link, err := Parse(text); err != nil || !reflect.DeepEqual(link, sample) {
			t.Errorf("%q gave %+v, error %v", text, link, err)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	web := sample.String()
	for expected, text := range map[string]string{
		"not an invite link": "https://relay1.test/", "fingerprint": web[:40], "address": web[:100], "channel": web + "&b=News",
		"token": strings.Replace(web, "&s=", "&t=", 1), "malformed": web + "&n=%",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample.String())
	f.Fuzz(func(t *testing.T, text string) {
		link, err := Parse(text)
		if err != nil || len(link.String()) > maxLinkSize {
			return
		}
		if again, err := Parse(link.String()); err != nil || again.String() != link.String() {
			t.Fatalf("%q does not survive a round trip: %v", link, err)
		}
	})
}
