package host

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/atomicfile"
)

func (s Settings) getLostRelaysPath() string { return filepath.Join(s.Directory, "lost-relays") }

// WriteLostRelays tells the client processes which relays were on lost hosts, so that
// their users stop waiting for them.
func (s Settings) WriteLostRelays(domains []string) error {
	return atomicfile.Write(s.getLostRelaysPath(), []byte(strings.Join(domains, "\n")), 0o600)
}

// isRelayLost reports whether the relay at domain was on a lost host.
func (h *Host) isRelayLost(domain string) bool {
	content, _ := os.ReadFile(h.settings.getLostRelaysPath()) // The file is missing until a host is lost.
	return slices.Contains(strings.Fields(string(content)), domain)
}

// hasLostRelay reports whether the user has, or has had, an address on a lost host.
func (d *device) hasLostRelay() bool {
	return slices.ContainsFunc(d.host.users.ListUsedDomains(d.id.User), d.host.isRelayLost) ||
		slices.ContainsFunc(d.getOwnList().Addresses, func(own address.Address) bool { return d.host.isRelayLost(own.Domain()) })
}
