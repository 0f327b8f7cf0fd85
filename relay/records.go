package relay

import (
	"bytes"
	"crypto/sha256"
	"slices"
)

// suggestedRecordRelayCount leaves a client spares beyond the three it needs.
const suggestedRecordRelayCount = 6

// listRecordRelays returns the relays that clients are told to keep their
// records on. On a local network the default is a fixed choice among the others,
// which spreads the records and keeps the number of peerings small.
func (s *Server) listRecordRelays() []string {
	isOwnDomain := func(domain string) bool { return domain == s.config.Domain }
	if configured := s.config.Records.SuggestedRelays; len(configured) > 0 {
		return slices.DeleteFunc(slices.Clone(configured), isOwnDomain)
	}
	domains := slices.DeleteFunc(slices.Clone(s.options.Network.Domains()), isOwnDomain)
	ranks := map[string][]byte{}
	for _, domain := range domains {
		digest := sha256.Sum256([]byte(s.config.Domain + " " + domain))
		ranks[domain] = digest[:]
	}
	slices.SortFunc(domains, func(first, second string) int { return bytes.Compare(ranks[first], ranks[second]) })
	return domains[:min(len(domains), suggestedRecordRelayCount)]
}
