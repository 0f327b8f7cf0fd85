package admission

import (
	"net/netip"
	"testing"

	"example.org/vostok/internal/clock"
)

func TestClientIsAnIPv4AddressOrIPv6Network(t *testing.T) {
	gate := New(nil, clock.System(), Limits{ExemptNetworks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	for remoteAddress, expected := range map[string]string{
		"192.0.2.1:25":           "192.0.2.1/32",
		"[::ffff:192.0.2.1]:25":  "192.0.2.1/32",
		"[2001:db8:0:1:2::3]:25": "2001:db8:0:1::/64",
		"[::ffff:10.1.2.3]:25":   "",
		"":                       "",
	} {
		if client, isLimited := gate.identifyClient(remoteAddress); isLimited != (expected != "") || isLimited && client.String() != expected {
			t.Errorf("%q is client %v, limited: %t; expected %q", remoteAddress, client, isLimited, expected)
		}
	}
}
