package host

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/clock"
)

const lossPollInterval = time.Second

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

// isRelayGone reports whether the relay at domain was on a lost host, or is stopped by the end of the run.
func (h *Host) isRelayGone(domain string) bool {
	return h.users.IsStopped(domain) || h.isRelayLost(domain)
}

// cancelOnLoss returns a context that ends once the relay at domain is known to be lost.
// A lost host closes no connection, so a read from it would block.
func (h *Host) cancelOnLoss(ctx context.Context, domain string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for clock.System().Sleep(ctx, lossPollInterval) == nil {
			if h.isRelayLost(domain) {
				return
			}
		}
	}()
	return ctx, cancel
}

// hasLostRelay reports whether the user has, or has had, an address on a lost host.
func (d *device) hasLostRelay() bool {
	return slices.ContainsFunc(d.host.users.ListUsedDomains(d.id.User), d.host.isRelayLost) ||
		slices.ContainsFunc(d.getOwnList().Addresses, func(own address.Address) bool { return d.host.isRelayLost(own.Domain()) })
}

// hasOnlyLostRelays reports whether every current address of the user is on a lost host.
func (d *device) hasOnlyLostRelays() bool {
	return !isMissing(d.host.settings.getLostRelaysPath()) &&
		!slices.ContainsFunc(d.getOwnList().Addresses, func(own address.Address) bool { return !d.host.isRelayLost(own.Domain()) })
}
