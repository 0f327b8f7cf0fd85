package store

import (
	"encoding/binary"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/ledger"
)

// positionSize is the length of an encoded api.Position in bytes.
const positionSize = 16

// GetDomain returns the zero value if no relay has reported on the domain name.
func (tx *Tx) GetDomain(name string) (ledger.Domain, error) {
	domain, _, err := getRow(tx, func(row rowScanner) (domain ledger.Domain, err error) {
		var lineage []byte
		err = row.Scan(&domain.State, &lineage)
		for ; len(lineage) >= positionSize; lineage = lineage[positionSize:] {
			domain.Lineage = append(domain.Lineage, api.Position{Epoch: api.Epoch(binary.BigEndian.Uint64(lineage)), Sequence: binary.BigEndian.Uint64(lineage[8:])})
		}
		return domain, err
	}, "SELECT state, lineage FROM domains WHERE name = ?", name)
	return domain, err
}

// LoadDomains adds the stored report on each of names that domains lacks.
func (tx *Tx) LoadDomains(domains ledger.Domains, names ...string) error {
	for _, name := range names {
		if _, found := domains[name]; found {
			continue
		}
		domain, err := tx.GetDomain(name)
		if err != nil {
			return err
		}
		domains[name] = domain
	}
	return nil
}

// PutDomains stores reports that differ from the stored ones, and notifies the watcher.
func (tx *Tx) PutDomains(changed ledger.Domains) error {
	tx.Notify(TopicContact)
	for name, domain := range changed {
		lineage := slices.Grow([]byte{}, positionSize*len(domain.Lineage))
		for _, position := range domain.Lineage {
			lineage = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(lineage, uint64(position.Epoch)), position.Sequence)
		}
		if _, err := tx.execute("INSERT OR REPLACE INTO domains (name, state, lineage) VALUES (?, ?, coalesce(?, x''))", name, string(domain.State), lineage); err != nil {
			return err
		}
	}
	return nil
}
