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

// contactIndex answers a set of queries for contacts. It reads them at its first need, and keeps
// those that a query may match.
type contactIndex struct {
	tx       *store.Tx
	isLoaded bool
	// An address never matches a name, so that no name can stand in for one.
	byAddress        map[address.Address][]*store.Contact
	byName, byPrefix map[string][]*store.Contact
}

func newContactIndex(tx *store.Tx, queries []string) *contactIndex {
	i := &contactIndex{tx: tx, byAddress: map[address.Address][]*store.Contact{}, byName: map[string][]*store.Contact{}, byPrefix: map[string][]*store.Contact{}}
	for _, query := range queries {
		if parsed, err := address.Parse(query); err == nil {
			i.byAddress[parsed] = nil
		} else if name, digits := parseQuery(query); name != "" {
			i.byName[name], i.byPrefix[getPrefix(digits)] = nil, nil
		}
	}
	return i
}

// parseQuery returns query as a folded name, and as the start of a fingerprint.
func parseQuery(query string) (name, digits string) {
	name = profile.NormalizeName(query)
	return store.FoldCase(name), strings.ToUpper(strings.ReplaceAll(name, " ", ""))
}

func getPrefix(digits string) string { return digits[:min(len(digits), minFingerprintPrefix)] }

func isQueried[Key comparable](matches map[Key][]*store.Contact, key Key) bool {
	_, found := matches[key]
	return found
}

func appendIfQueried[Key comparable](matches map[Key][]*store.Contact, key Key, row *store.Contact) {
	if isQueried(matches, key) {
		matches[key] = append(matches[key], row)
	}
}

func (i *contactIndex) load() error {
	if i.isLoaded {
		return nil
	}
	i.isLoaded = true
	return i.tx.ScanContactNames(func(names store.Contact) error {
		if !isQueried(i.byName, store.FoldCase(names.Name)) && !isQueried(i.byPrefix, getPrefix(names.Fingerprint.String())) &&
			!slices.ContainsFunc(names.Addresses, func(entry address.Address) bool { return isQueried(i.byAddress, entry) }) {
			return nil
		}
		row, err := RequireContact(i.tx, names.Fingerprint)
		if err != nil || row.IsDeleted() && !row.Blocked {
			return err
		}
		for _, entry := range slices.Concat(row.Addresses, row.FormerAddresses) {
			appendIfQueried(i.byAddress, entry, &row)
		}
		appendIfQueried(i.byName, store.FoldCase(row.Name), &row)
		appendIfQueried(i.byPrefix, getPrefix(row.Fingerprint.String()), &row)
		return nil
	})
}

func (i *contactIndex) listMatches(query string) []*store.Contact {
	if parsed, err := address.Parse(query); err == nil {
		return i.byAddress[parsed]
	}
	name, digits := parseQuery(query)
	matches := slices.Clone(i.byName[name])
	for _, row := range i.byPrefix[getPrefix(digits)] {
		if strings.HasPrefix(row.Fingerprint.String(), digits) && !slices.Contains(matches, row) {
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
