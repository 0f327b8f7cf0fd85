package admission

import (
	"net/netip"
	"testing"

	"example.org/vostok/internal/clock"
)

func TestClientIsAnIPv4AddressOrIPv6Network(t *testing.T) {
	gate := New(nil, clock.System(), nil, Limits{ExemptNetworks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	for remoteAddress, expected := range map[string]string{
		"192.0.2.1:25":           "192.0.2.1",
		"[::ffff:192.0.2.1]:25":  "192.0.2.1",
		"[2001:db8:0:1:2::3]:25": "2001:db8:0:1::/64",
		"[::ffff:10.1.2.3]:25":   "",
		"":                       "",
	} {
		if from := gate.identifyClient(remoteAddress); from.isLimited != (expected != "") || from.isLimited && from.client.Name != expected {
			t.Errorf("%q is client %v, limited: %t; expected %q", remoteAddress, from.client, from.isLimited, expected)
		}
	}
}
