package server

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"example.org/vostok/internal/network"
)

// suggestedRecordRelayCount leaves a client spares beyond the three it needs.
const suggestedRecordRelayCount = 6

// listRecordRelays returns the relays that clients are told to keep their
// records on. On a local network the default is a fixed choice among the others,
// which spreads the records and keeps the number of peerings small.
func (c *Config) listRecordRelays(relays *network.Network) []string {
	isOwnDomain := func(domain string) bool { return domain == c.Domain }
	if configured := c.Records.SuggestedRelays; len(configured) > 0 {
		return slices.DeleteFunc(slices.Clone(configured), isOwnDomain)
	}
	domains := slices.DeleteFunc(slices.Clone(relays.Domains()), isOwnDomain)
	ranks := map[string][]byte{}
	for _, domain := range domains {
		digest := sha256.Sum256([]byte(c.Domain + " " + domain))
		ranks[domain] = digest[:]
	}
	slices.SortFunc(domains, func(first, second string) int { return bytes.Compare(ranks[first], ranks[second]) })
	return domains[:min(len(domains), suggestedRecordRelayCount)]
}
