package contacts

import (
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// minFingerprintPrefix is the least number of digits that FindContact takes as the
// start of a fingerprint.
const minFingerprintPrefix = 8

// contactIndex answers queries for contacts. It reads them at its first need.
type contactIndex struct {
	tx *store.Tx
	// An address never matches a name, so that no name can stand in for one.
	byAddress        map[address.Address][]*store.Contact
	byName, byPrefix map[string][]*store.Contact
}

func newContactIndex(tx *store.Tx) *contactIndex { return &contactIndex{tx: tx} }

func foldName(name string) string { return strings.ToLower(strings.ToUpper(name)) }

func (i *contactIndex) load() error {
	if i.byName != nil {
		return nil
	}
	i.byAddress, i.byName, i.byPrefix = map[address.Address][]*store.Contact{}, map[string][]*store.Contact{}, map[string][]*store.Contact{}
	return i.tx.ScanContacts(func(row store.Contact) error {
		if row.Certificate = nil; row.IsDeleted() && !row.Blocked {
			return nil
		}
		for _, entry := range slices.Concat(row.Addresses, row.FormerAddresses) {
			i.byAddress[entry] = append(i.byAddress[entry], &row)
		}
		if name := foldName(row.Name); name != "" {
			i.byName[name] = append(i.byName[name], &row)
		}
		prefix := row.Fingerprint.String()[:min(len(row.Fingerprint), minFingerprintPrefix)]
		i.byPrefix[prefix] = append(i.byPrefix[prefix], &row)
		return nil
	})
}

func (i *contactIndex) listMatches(query string) []*store.Contact {
	if parsed, err := address.Parse(query); err == nil {
		return i.byAddress[parsed]
	}
	name := profile.NormalizeName(query)
	matches, prefix := slices.Clone(i.byName[foldName(name)]), strings.ToUpper(strings.ReplaceAll(name, " ", ""))
	for _, row := range i.byPrefix[prefix[:min(len(prefix), minFingerprintPrefix)]] {
		if strings.HasPrefix(row.Fingerprint.String(), prefix) && !slices.Contains(matches, row) {
			matches = append(matches, row)
		}
	}
	return matches
}

func (i *contactIndex) findContact(query string) (store.Contact, error) {
	if fingerprint, err := cert.ParseFingerprint(query); err == nil {
		return RequireContact(i.tx, fingerprint)
	}
	if err := i.load(); err != nil {
		return store.Contact{}, err
	}
	matches := i.listMatches(query)
	if unblocked := slices.DeleteFunc(slices.Clone(matches), func(row *store.Contact) bool { return row.Blocked }); len(unblocked) > 0 {
		matches = unblocked
	}
	switch {
	case len(matches) == 0:
		return store.Contact{}, fmt.Errorf("%w: %q", ErrContactNotFound, query)
	case len(matches) > 1:
		return store.Contact{}, fmt.Errorf("%w %q (%d, among them %s and %s)",
			ErrAmbiguousContact, query, len(matches), matches[0].Fingerprint, matches[1].Fingerprint)
	}
	return *matches[0], nil
}
