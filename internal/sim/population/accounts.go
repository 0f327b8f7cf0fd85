package population

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/drainorder"
)

// Account is a mailbox that exists at the start of the run.
type Account struct {
	Address  address.Address
	Password string
}

// FormatRelayDomain returns the domain of a relay.
func FormatRelayDomain(relay int) string { return "relay" + strconv.Itoa(relay) + ".test" }

// ListAccounts returns the user's initial accounts, oldest first. They are on
// different relays.
func (p *Population) ListAccounts(user int) []Account {
	var accounts []Account
	for _, relay := range p.appendInitialRelays(nil, user) {
		accounts = append(accounts, p.deriveAccount(user, relay))
	}
	return accounts
}

// ScanRelayAccounts yields the initial accounts of one relay, in time
// proportional to that relay's size.
func (p *Population) ScanRelayAccounts(relay int) iter.Seq[Account] {
	return func(yield func(Account) bool) {
		userCount := p.GetUserCount()
		for index := range p.scenario.Accounts.AddressWeights {
			for position := p.relayBounds[relay-1]; position < p.relayBounds[relay]; position++ {
				user := (position - p.addressShifts[index] + userCount) % userCount
				if p.findAddressIndex(user, relay) == index && !yield(p.deriveAccount(user, relay)) {
					return
				}
			}
		}
	}
}

func (p *Population) deriveAccount(user, relay int) Account {
	secret := p.source.deriveKey(purposePassword, user, relay)
	return Account{
		Address: address.Address(fmt.Sprintf("u%08d@%s", user, FormatRelayDomain(relay))),
		Password: drainorder.DrawPassword(func(attempt int) string {
			if attempt > 0 {
				secret = sha256.Sum256(secret[:])
			}
			return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(secret[:20])
		}),
	}
}

// getAddressLimit returns how many positions the user holds. Positions that
// fall on one relay give one address.
func (p *Population) getAddressLimit(user int) int {
	return 1 + pickWeighted(p.scenario.Accounts.AddressWeights, p.source.drawUniform(purposeAddressCount, user, 0))
}

func (p *Population) findAddressRelay(user, index int) int {
	return p.findRelay((user + p.addressShifts[index]) % p.GetUserCount())
}

// findAddressIndex returns the first of the user's positions on relay, or -1.
func (p *Population) findAddressIndex(user, relay int) int {
	for index := range p.getAddressLimit(user) {
		if p.findAddressRelay(user, index) == relay {
			return index
		}
	}
	return -1
}

func (p *Population) appendInitialRelays(relays []int, user int) []int {
	for index := range p.getAddressLimit(user) {
		if relay := p.findAddressRelay(user, index); !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// GetRelayLoad returns the initial size of the largest of the user's initial
// relays, relative to that of the largest relay.
func (p *Population) GetRelayLoad(user int) float64 {
	getSize := func(relay int) int { return p.relayBounds[relay] - p.relayBounds[relay-1] }
	var size int
	for _, relay := range p.appendInitialRelays(nil, user) {
		size = max(size, getSize(relay))
	}
	// Sizes descend from relay 2, up to rounding.
	return float64(size) / float64(max(size, getSize(1), getSize(min(2, p.scenario.Relays.Count))))
}
