package testnet

import (
	"slices"

	"example.org/vostok/internal/api"
)

// ListPartners returns the partner_relays of ownDomain in a network whose relays are all
// partners: the other domains, starting after ownDomain, up to api.MaxPartners.
func ListPartners(domains []string, ownDomain string) []string {
	index := slices.Index(domains, ownDomain)
	others := slices.Concat(domains[index+1:], domains[:max(index, 0)])
	return others[:min(len(others), api.MaxPartners)]
}
