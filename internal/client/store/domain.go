package store

import (
	"encoding/binary"
	"slices"

	"example.org/vostok/internal/address"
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

// PutDomains stores reports that differ from the stored ones, requests the reviews that they may change, and notifies the watcher.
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
	return tx.requestReviewOfDomains(changed)
}

// watchedContact is a contact with an open delivery.
type watchedContact struct {
	fingerprint string
	addresses   []address.Address
}

// listWatchedContacts reads one index entry per contact, however many deliveries are open.
func (tx *Tx) listWatchedContacts() ([]watchedContact, error) {
	return listRows(tx, func(row rowScanner) (contact watchedContact, err error) {
		var addresses string
		err = row.Scan(&contact.fingerprint, &addresses)
		contact.addresses = decodeAddresses(addresses)
		return contact, err
	}, `WITH RECURSIVE watched (previous) AS (
			SELECT ''
			UNION ALL SELECT (SELECT contact FROM deliveries INDEXED BY open_deliveries WHERE `+isOpenDelivery+` AND contact > previous ORDER BY contact LIMIT 1)
			FROM watched WHERE previous IS NOT NULL)
		SELECT fingerprint, addresses FROM watched CROSS JOIN contacts ON fingerprint = previous`)
}

// ListWatchedDomains returns the domains of the contacts with an open delivery, sorted.
func (tx *Tx) ListWatchedDomains() (names []string, err error) {
	contacts, err := tx.listWatchedContacts()
	for _, contact := range contacts {
		for _, listed := range contact.addresses {
			names = append(names, listed.Domain())
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

// requestReviewOfDomains skips the deliveries whose receipts stay valid, so that the restart of a relay rewrites no row.
func (tx *Tx) requestReviewOfDomains(changed ledger.Domains) error {
	isChanged := func(listed address.Address) bool {
		_, found := changed[listed.Domain()]
		return found
	}
	contacts, err := tx.listWatchedContacts()
	for _, contact := range contacts {
		if err != nil || !slices.ContainsFunc(contact.addresses, isChanged) {
			continue
		}
		var deliveries []Delivery
		deliveries, err = listRows(tx, decodeDelivery, selectDeliveries+"INDEXED BY open_deliveries WHERE contact = ? AND "+isOpenDelivery, contact.fingerprint)
		for _, delivery := range deliveries {
			if err == nil && (delivery.State != ledger.StateDelivered || isChanged(delivery.Receipt.Address) && !changed.IsReceiptValid(delivery.Receipt) || delivery.HasInvalidCopy(changed)) {
				_, err = tx.execute("UPDATE deliveries SET review_at = ? WHERE message = ? AND contact = ?", reviewAfterChange, delivery.Message, contact.fingerprint)
			}
		}
	}
	return err
}
