package shutdown

import (
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/relay/store"
)

// certificateTable stores up to one certificate per account, with an index by fingerprint.
type certificateTable struct{ rows, index store.Table }

var (
	subscribers = certificateTable{tableSubscribers, tableFingerprints}
	// candidates has the certificate of each account's latest unanswered challenge. It proves nothing.
	candidates = certificateTable{tableCandidates, tableCandidateFingerprints}
)

func (t certificateTable) buildKey(owner address.Address) store.Key {
	return store.NewKey(t.rows).AppendString(owner.Local())
}

func (t certificateTable) buildIndexPrefix(fingerprint cert.Fingerprint) store.Key {
	return store.NewKey(t.index).AppendString(fingerprint.String())
}

func decodeSubscriber(value []byte) (*cert.Certificate, error) {
	row := store.NewDecoder(value, 1)
	encoded := row.ReadBytes()
	if err := row.Finish(); err != nil {
		return nil, err
	}
	return cert.ParseTrusted(encoded)
}

// loadCertificate returns nil if owner has no row.
func (t certificateTable) loadCertificate(reader store.Reader, owner address.Address) (*cert.Certificate, error) {
	value, found, err := reader.Get(t.buildKey(owner))
	if err != nil || !found {
		return nil, err
	}
	return decodeSubscriber(value)
}

func (t certificateTable) saveCertificate(tx *store.Tx, owner address.Address, certificate *cert.Certificate) {
	tx.Set(t.buildKey(owner), store.NewEncoder(1).PutBytes(certificate.CompactBytes()).Bytes())
	tx.Set(t.buildIndexPrefix(certificate.Fingerprint()).AppendString(owner.Local()), nil)
}

func (t certificateTable) removeCertificate(tx *store.Tx, owner address.Address) {
	// An index row that stays is harmless: the callers of listOwners check the certificate.
	if stored, _ := t.loadCertificate(tx, owner); stored != nil {
		tx.Delete(t.buildIndexPrefix(stored.Fingerprint()).AppendString(owner.Local()))
	}
	tx.Delete(t.buildKey(owner))
}

// listOwners returns up to cert.MaxAddresses addresses at domain that are indexed under fingerprint.
func (t certificateTable) listOwners(reader store.Reader, fingerprint cert.Fingerprint, domain string) (owners []address.Address, err error) {
	prefix := t.buildIndexPrefix(fingerprint)
	err = reader.Scan(prefix, prefix.End(), func(key, _ []byte) (bool, error) {
		fields := store.NewKeyDecoder(key)
		fields.ReadString()
		owners = append(owners, address.Address(fields.ReadString()+"@"+domain))
		return len(owners) < cert.MaxAddresses, nil
	})
	return owners, err
}

// hasKey reports whether the row of owner is usable, and has the key of certificate.
func (t certificateTable) hasKey(reader store.Reader, owner address.Address, certificate *cert.Certificate) bool {
	stored, _ := t.loadCertificate(reader, owner)
	return stored != nil && stored.Fingerprint() == certificate.Fingerprint()
}
