package peer

import (
	"context"
	"testing"
)

func TestRedactedMessagesNameHostsByIndex(t *testing.T) {
	hosts, err := ParseHosts("machine1\nmachine12\n192.0.2.1\n192.0.2.1:7100\n[2001:db8::1]:7000")
	if err != nil {
		t.Fatal(err)
	}
	lookUp := func(_ context.Context, host string) ([]string, error) {
		return map[string][]string{"machine12": {"192.0.2.12"}}[host], nil
	}
	const unchanged = "relay12.test:443 at 2027-01-10 12:18:07 UTC, 127.0.0.1:80, machine123, version 1.2.3"
	for message, expected := range map[string]string{
		"read tcp 192.0.2.12:51000->192.0.2.1:7003: reset": "read tcp host 1 port 51000->host 2 port 7003: reset",
		`Post "http://Machine12:7000/round": EOF`:          `Post "http://host 1 port 7000/round": EOF`,
		"lookup machine1 on 198.51.100.53:53.":             "lookup host 0 on an address port 53.",
		"{Reason:192.0.2.1:7104} from 192.0.2.1.":          "{Reason:host 3 port 7104} from host 2.",
		"dial [2001:db8::1]:7000 from 2001:db8::2":         "dial host 4 port 7000 from an address",
		unchanged: unchanged,
	} {
		messages := []string{message}
		if RedactAddresses(t.Context(), messages, hosts, lookUp); messages[0] != expected {
			t.Errorf("%q became %q, expected %q", message, messages[0], expected)
		}
	}
}
