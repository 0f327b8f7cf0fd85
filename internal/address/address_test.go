package address

import (
	"strings"
	"testing"
)

func TestParseNormalizes(t *testing.T) {
	for input, expected := range map[string]Address{
		"alice@relay.test":       "alice@relay.test",
		" Alice@RELAY.Test.\r\n": "alice@relay.test",
		"a.b+c@_local.test":      "a.b+c@_local.test",
		"a@Bücher.example":       "a@xn--bcher-kva.example",
		"a@[192.0.2.1]":          "a@[192.0.2.1]",
	} {
		if actual, err := Parse(input); err != nil || actual != expected {
			t.Errorf("Parse(%q) = %q, %v; expected %q", input, actual, err, expected)
		}
	}
}

func TestParseNamesTheCause(t *testing.T) {
	for input, cause := range map[string]string{
		"alice":                             "no @",
		"@relay.test":                       "local part is empty",
		"a..b@relay.test":                   "repeated dot",
		"a,b@relay.test":                    "contains ','",
		"a\r\nb@relay.test":                 `contains '\r'`,
		"a@b@relay.test":                    "contains '@'",
		"a@":                                "domain is empty",
		"a@relay..test":                     "label has 0 bytes",
		"a@[relay]":                         "not an IPv4 address",
		strings.Repeat("a", 65) + "@b.test": "longer than 64",
		strings.Repeat("a", 300):            "limit is 254",
	} {
		if _, err := Parse(input); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Parse(%q) returned %v, expected an error with %q", input, err, cause)
		}
	}
}

func TestParseRelayAcceptsWhatUsersType(t *testing.T) {
	for _, input := range []string{
		"relay.test", " Relay.Test. ", "relay.test/", "https://relay.test", "HTTPS://relay.test:443/new?x=1",
		"dcaccount:relay.test", "DCACCOUNT:https://relay.test/new",
	} {
		if actual, err := ParseRelay(input); err != nil || actual != "relay.test" {
			t.Errorf("ParseRelay(%q) = %q, %v", input, actual, err)
		}
	}
	for _, input := range []string{"", "alice@relay.test", "relay.test:8443", "https://", "two words"} {
		if actual, err := ParseRelay(input); err == nil {
			t.Errorf("ParseRelay(%q) = %q, expected an error", input, actual)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"Alice@Relay.test.", "a@Bücher.example", "a@[192.0.2.1]", "dcaccount:https://relay.test/new"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		if domain, err := ParseRelay(input); err == nil {
			if again, err := ParseRelay(domain); err != nil || again != domain {
				t.Fatalf("ParseRelay(%q) = %q, which parses as %q, %v", input, domain, again, err)
			}
		}
		parsed, err := Parse(input)
		if err != nil {
			return
		}
		if again, err := Parse(parsed.String()); err != nil || again != parsed || strings.ContainsAny(parsed.String(), " ,<>\r\n") {
			t.Fatalf("Parse(%q) = %q, which parses as %q, %v", input, parsed, again, err)
		}
	})
}
