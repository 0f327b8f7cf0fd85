package contacts

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// maxFormerAddresses bounds the addresses that FindContact remembers per contact.
const maxFormerAddresses = 10

// MergeCertificate is the only path by which a verified certificate enters the
// profile, whatever its source.
//
// With an edit function, the holder becomes a contact, and edit sets what else
// the source says about them. Without one, as for updates and gossip, the
// certificate of a stranger is only cached, so that it wins over an older vCard
// that is imported later. The result is the zero Contact in that case.
func (c *Service) MergeCertificate(tx *store.Tx, incoming *cert.Certificate, source types.CertificateSource, edit func(*store.Contact)) (store.Contact, error) {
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
		c.Logger.Warn("certificate not merged", "source", source, "error", err)
		merged, changed = stored, false
	}
	hasNewFormerAddress := err == nil && isContact && addSupersededAddresses(&contact, incoming.RelayList())

	if !isContact {
		if edit, err = extendForAwaitedKey(tx, merged, edit); err != nil {
			return contact, err
		}
	}
	if changed && isContact {
		if err := keepPublicCertificate(tx, stored, merged); err != nil {
			return contact, err
		}
	}

	switch {
	case edit == nil && !changed && !hasNewFormerAddress:
		return contact, nil
	case edit == nil && !isContact:
		return contact, tx.PutCachedCertificate(fingerprint, merged.Bytes())
	case !isContact && stored != nil:
		if err := tx.DeleteCachedCertificate(fingerprint); err != nil {
			return contact, err
		}
	}

	if changed || !isContact {
		if err := errors.Join(tx.IndexSigningSubkeys(merged), tx.ScheduleUnverifiedMail(merged)); err != nil {
			return contact, err
		}
	}
	previous := contact
	setCertificate(&contact, merged)
	if edit != nil {
		edit(&contact)
	}
	if isContact && edit != nil && source != types.SourceChat {
		if err := confirmLastSeen(tx, fingerprint); err != nil {
			return contact, err
		}
	}
	if err := tx.PutContact(contact); err != nil {
		return contact, err
	}
	if isContact && !changed && slices.Equal(previous.Addresses, contact.Addresses) {
		return contact, nil
	}
	c.EmitOnCommit(tx, types.ContactUpdated{Contact: newContact(contact), PreviousVersion: previous.Version, Source: source})
	if source == types.SourceLookup {
		if err := c.QueueContactChanges(tx, fingerprint); err != nil {
			return contact, err
		}
	}
	return contact, nil
}

// AdvanceLastSeen advances LastSeen. seenAddress counts only for a contact without any address.
func AdvanceLastSeen(contact *store.Contact, seenAddress profile.Address, seenAt time.Time) {
	if !seenAt.Before(contact.LastSeen) && (contact.DeletedAt.IsZero() || seenAt.After(contact.DeletedAt)) {
		contact.LastSeen = seenAt
	}
	if seenAddress != "" && len(contact.Addresses) == 0 {
		setAddresses(contact, []profile.Address{seenAddress})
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

// addSupersededAddresses records the addresses of a list that arrives after a newer one, because a
// sibling may have sent an update there. It reports whether it has added any.
func addSupersededAddresses(contact *store.Contact, list cert.RelayList) (hasAdded bool) {
	for _, entry := range list.Addresses {
		if list.Version < contact.Version && len(contact.FormerAddresses) < maxFormerAddresses && !contact.IsDeleted() &&
			!slices.Contains(contact.Addresses, entry) && !slices.Contains(contact.FormerAddresses, entry) {
			contact.FormerAddresses, hasAdded = append(contact.FormerAddresses, entry), true
		}
	}
	return hasAdded
}

func setAddresses(contact *store.Contact, addresses []profile.Address) {
	former := slices.DeleteFunc(slices.Concat(contact.Addresses, contact.FormerAddresses), func(entry profile.Address) bool {
		return slices.Contains(addresses, entry)
	})
	contact.Addresses, contact.FormerAddresses = addresses, former[:min(len(former), maxFormerAddresses)]
}
