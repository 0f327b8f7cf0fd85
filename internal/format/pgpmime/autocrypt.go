package pgpmime

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
)

// Gossip is a certificate that a message carries for a third party.
type Gossip struct {
	// Address is the sender's claim. Only the certificate's relay list is signed.
	Address     address.Address
	Certificate *cert.Certificate
}

// AppendAutocryptHeader appends the Autocrypt header that carries the encoded
// certificate. Delta Chat ignores it unless from equals the outer From.
func AppendAutocryptHeader(output []byte, from address.Address, certificate []byte) []byte {
	return appendKeyHeader(output, "Autocrypt", from, certificate)
}

func appendKeyHeader(output []byte, name string, owner address.Address, certificate []byte) []byte {
	return appendBase64Lines(fmt.Appendf(output, "%s: addr=%s; keydata=\r\n", name, owner), certificate, " ")
}

// encodeGossip returns at most maxCount Autocrypt-Gossip fields of at most maxSize bytes in
// total, preferring small certificates.
func encodeGossip(gossip []Gossip, maxSize, maxCount int) (fields []byte) {
	sorted := slices.SortedStableFunc(slices.Values(gossip), func(first, second Gossip) int {
		return cmp.Compare(len(first.Certificate.Bytes()), len(second.Certificate.Bytes()))
	})
	for _, entry := range sorted[:min(len(sorted), maxCount)] {
		extended := appendKeyHeader(fields, "Autocrypt-Gossip", entry.Address, entry.Certificate.Bytes())
		if len(extended) > maxSize {
			break
		}
		fields = extended
	}
	return fields
}

// readKeyAttributes returns the attributes addr and keydata, each empty if it is missing or invalid.
func readKeyAttributes(value string) (owner address.Address, keyData string) {
	for attribute := range strings.SplitSeq(value, ";") {
		name, content, _ := strings.Cut(attribute, "=")
		switch strings.TrimSpace(name) {
		case "addr":
			owner, _ = address.Parse(strings.TrimSpace(content))
		case "keydata":
			keyData = strings.Join(strings.Fields(content), "")
		}
	}
	return owner, keyData
}

// parseKeyHeader reads an Autocrypt or Autocrypt-Gossip header. The address is
// empty if it is missing or invalid, since the certificate is valid without it.
func parseKeyHeader(value string, budget *cert.Budget) (Gossip, error) {
	owner, keyData := readKeyAttributes(value)
	result := Gossip{Address: owner}
	if keyData == "" {
		return Gossip{}, errors.New("header has no keydata attribute")
	}
	encoded, err := base64.StdEncoding.DecodeString(keyData)
	if err != nil {
		return Gossip{}, fmt.Errorf("keydata: %w", err)
	}
	result.Certificate, err = cert.ParseWithin(encoded, budget)
	return result, err
}
