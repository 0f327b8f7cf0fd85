package cert

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ProtonMail/go-crypto/openpgp/packet"

	"example.org/vostok/internal/address"
)

const (
	// MaxAddresses is the greatest length of a relay list.
	MaxAddresses = 5

	relayListNotation = "relays@chatmail.at"
)

// RelayList is the signed list of an account's addresses.
type RelayList struct {
	// Addresses has one to MaxAddresses entries, newest first.
	Addresses []address.Address `json:"addresses"`
	// Version is the creation time of the signature, in Unix seconds.
	Version uint32 `json:"version"`
}

// Equal reports whether both lists have the same version and addresses.
func (l RelayList) Equal(other RelayList) bool {
	return l.Version == other.Version && slices.Equal(l.Addresses, other.Addresses)
}

func (l RelayList) encode() ([]byte, error) {
	if len(l.Addresses) == 0 || len(l.Addresses) > MaxAddresses {
		return nil, fmt.Errorf("relay list has %d addresses, expected 1 to %d", len(l.Addresses), MaxAddresses)
	}
	if l.Version == 0 {
		return nil, fmt.Errorf("relay list has version 0, expected a Unix time")
	}
	entries := make([]string, len(l.Addresses))
	for index, entry := range l.Addresses {
		entries[index] = entry.String()
	}
	encoded := strings.Join(entries, ",")
	if !slices.Equal(parseAddresses(encoded), l.Addresses) {
		return nil, fmt.Errorf("relay list %q has an invalid or repeated address", encoded)
	}
	return []byte(encoded), nil
}

// readRelayList returns the zero value if direct names no usable address.
func readRelayList(direct *packet.Signature) RelayList {
	addresses := parseAddresses(string(findNotation(direct, relayListNotation)))
	if len(addresses) == 0 {
		return RelayList{}
	}
	return RelayList{Addresses: addresses, Version: uint32(direct.CreationTime.Unix())}
}

// parseAddresses returns the first MaxAddresses distinct, valid entries.
func parseAddresses(encoded string) []address.Address {
	var addresses []address.Address
	for entry := range strings.SplitSeq(encoded, ",") {
		parsed, err := address.Parse(entry)
		if err != nil || slices.Contains(addresses, parsed) {
			continue
		}
		if addresses = append(addresses, parsed); len(addresses) == MaxAddresses {
			break
		}
	}
	return slices.Clip(addresses)
}

// findNotation sees hashed notations only: the library drops unhashed ones.
func findNotation(direct *packet.Signature, name string) []byte {
	for _, notation := range direct.Notations {
		if notation.Name == name {
			return notation.Value
		}
	}
	return nil
}
