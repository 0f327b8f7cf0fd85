package client

import (
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/cert"
	"example.org/vostok/internal/client/store"
)

// maxFormerAddresses bounds the addresses that FindContact remembers per contact.
const maxFormerAddresses = 10

// introduction is what a vCard or a signed chat message says about its key's
// holder, besides the certificate.
type introduction struct {
	name string
	// replacesName is true if name may replace a name that the contact has.
	replacesName bool
	// address is used only while the certificate has no relay list.
	address Address
	seenAt  time.Time
}

// mergeCertificate is the only path by which a verified certificate enters the
// profile, whatever its source.
//
// With an introduction, the holder becomes a contact and counts as seen. Without
// one, as for updates and gossip, neither happens: the certificate of a stranger
// is only cached, so that it wins over an older vCard that is imported later.
// The result is the zero Contact in that case.
func (c *Client) mergeCertificate(tx *store.Tx, incoming *cert.Certificate, source CertificateSource, introduced *introduction) (store.Contact, error) {
	fingerprint := incoming.Fingerprint()
	if fingerprint == c.Fingerprint() {
		return store.Contact{}, nil
	}
	contact, isContact, err := tx.GetContact(fingerprint)
	if err != nil {
		return contact, err
	}
	encoded := contact.Certificate
	if !isContact {
		if encoded, _, err = tx.GetCachedCertificate(fingerprint); err != nil {
			return contact, err
		}
	}
	var stored *cert.Certificate
	if encoded != nil {
		if stored, err = cert.ParseTrusted(encoded); err != nil {
			return contact, fmt.Errorf("stored certificate %s: %w", fingerprint, err)
		}
	}
	merged, changed, err := cert.Merge(stored, incoming)
	if err != nil {
		// The sender controls incoming, so it must not fail the transaction.
		c.logger.Warn("certificate not merged", "source", source, "error", err)
		merged, changed = stored, false
	}

	switch {
	case introduced == nil && !changed:
		return contact, nil
	case introduced == nil && !isContact:
		return contact, tx.PutCachedCertificate(fingerprint, merged.Bytes())
	case !isContact && stored != nil:
		if err := tx.DeleteCachedCertificate(fingerprint); err != nil {
			return contact, err
		}
	}

	previous := contact
	setCertificate(&contact, merged)
	if introduced != nil {
		introduced.applyTo(&contact, merged)
	}
	if changed || !slices.Equal(previous.Addresses, contact.Addresses) {
		c.emitOnCommit(tx, ContactUpdated{Contact: newContact(contact), PreviousVersion: previous.Version, Source: source})
	}
	return contact, tx.PutContact(contact)
}

func (i *introduction) applyTo(contact *store.Contact, certificate *cert.Certificate) {
	if name := normalizeName(i.name); name != "" && (i.replacesName || contact.Name == "") {
		contact.Name = name
	}
	isLatest := !i.seenAt.Before(contact.LastSeen)
	if isLatest {
		contact.LastSeen = i.seenAt
	}
	if len(certificate.RelayList().Addresses) == 0 && i.address != "" && (isLatest || len(contact.Addresses) == 0) {
		setAddresses(contact, []Address{i.address})
	}
}

// setCertificate sets the fields of contact that follow from certificate.
func setCertificate(contact *store.Contact, certificate *cert.Certificate) {
	list := certificate.RelayList()
	contact.Fingerprint, contact.Certificate, contact.Version = certificate.Fingerprint(), certificate.Bytes(), list.Version
	if len(list.Addresses) > 0 {
		setAddresses(contact, list.Addresses)
	}
}

func setAddresses(contact *store.Contact, addresses []Address) {
	former := slices.DeleteFunc(slices.Concat(contact.Addresses, contact.FormerAddresses), func(entry Address) bool {
		return slices.Contains(addresses, entry)
	})
	contact.Addresses, contact.FormerAddresses = addresses, former[:min(len(former), maxFormerAddresses)]
}
