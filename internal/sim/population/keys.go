package population

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/relay/records"
)

// InitialVersion is the version of every initial relay list, and the time at
// which every key was made: 2020-01-01, in Unix seconds.
const InitialVersion = 1_577_836_800

// DeriveIdentity returns the user's secret key.
func (p *Population) DeriveIdentity(user int) (*cert.Identity, error) {
	seed := p.source.deriveKey(purposeIdentity, user, 0)
	identity, err := cert.Generate(bytes.NewReader(seed[:]), time.Unix(InitialVersion, 0))
	if err != nil {
		return nil, fmt.Errorf("derive the key of user %d: %w", user, err)
	}
	return identity, nil
}

// recordRelayCount is the number of record relays that a client keeps.
const recordRelayCount = 3

// ListRecordRelays returns the domains of the user's record relays: random ones
// among the suggestions of the first relay, on which the user has no initial address.
func (p *Population) ListRecordRelays(user int) []string {
	taken := p.appendInitialRelays(nil, user)
	suggested, random := p.listSuggestedRelays(user), p.source.newGenerator(purposeRecordRelay, user, 0)
	var domains []string
	for len(domains) < recordRelayCount && len(taken) < p.scenario.Relays.Count {
		if relay := 1 + random.IntN(p.scenario.Relays.Count); slices.Contains(suggested, relay) && !slices.Contains(taken, relay) {
			taken, domains = append(taken, relay), append(domains, FormatRelayDomain(relay))
		}
	}
	return domains
}

// listSuggestedRelays models what [records.Directory.SuggestForSignUp] has returned at the user's first sign-up.
func (p *Population) listSuggestedRelays(user int) (suggested []int) {
	own := p.findAddressRelay(user, 0)
	earlierAccountCount := (user+p.addressShifts[0])%p.GetUserCount() - p.relayBounds[own-1]
	random := p.source.newGenerator(purposeSuggestedRelays, own, earlierAccountCount/records.AccountsPerSuggestion)
	for len(suggested) < min(records.SuggestionCount, p.scenario.Relays.Count-1) {
		if relay := 1 + random.IntN(p.scenario.Relays.Count); relay != own && !slices.Contains(suggested, relay) {
			suggested = append(suggested, relay)
		}
	}
	return suggested
}

// ListFormerAddresses returns the addresses that the user has left before the run. Their relay is gone.
func (p *Population) ListFormerAddresses(user int) []address.Address {
	if p.source.drawUniform(purposeFormerAddress, user, 0) >= p.scenario.Contacts.MovedShare {
		return nil
	}
	return []address.Address{address.Address(p.ListAccounts(user)[0].Address.Local() + "@former.test")}
}

// GetInitialList returns the user's relay list at the start of the run.
func (p *Population) GetInitialList(user int) cert.RelayList {
	list := cert.RelayList{Version: InitialVersion}
	for _, account := range slices.Backward(p.ListAccounts(user)) {
		list.Addresses = append(list.Addresses, account.Address)
	}
	return list
}
