package contacts

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/vcard"
)

const (
	// minUserRevision separates the revisions of a name from cards, which count up
	// from 1, and those of the user, which therefore win on every device.
	minUserRevision = 1 << 32
)

var (
	// ErrContactNotFound means that no contact matches a query or a fingerprint.
	ErrContactNotFound = errors.New("no such contact")
	// ErrAmbiguousContact means that several contacts match a query.
	ErrAmbiguousContact = errors.New("several contacts match")
)

func newContact(row store.Contact) types.Contact {
	return types.Contact{
		Fingerprint: row.Fingerprint,
		Name:        row.Name,
		Addresses:   row.Addresses,
		Version:     row.Version,
		LastSeen:    row.LastSeen,
		Blocked:     row.Blocked,
		Bio:         row.Bio,
	}
}

// ExportContact returns the user's own vCard, with the current relay list.
func (c *Service) ExportContact() ([]byte, error) {
	certificate, err := profile.Read(c.Profile, profile.GetOwnCertificate)
	if err != nil {
		return nil, err
	}
	return vcard.Format(vcard.Card{
		Name:        c.Name,
		Address:     certificate.RelayList().Addresses[0],
		Certificate: certificate,
		Revision:    c.Clock.Now(),
	}), nil
}

// ImportContacts stores the contacts of a vCard file, in one transaction. An
// unusable card blocks no other. A contact counts as seen now, and as active at the
// card's REV. A card with an older relay list leaves the stored list as it is, and no
// card replaces a name that the user gave. The file may instead hold OpenPGP keys
// and revocations of contacts' keys.
func (c *Service) ImportContacts(reader io.Reader) (types.ImportResult, error) {
	cards, cardErrors, err := vcard.Parse(reader)
	if err != nil {
		return types.ImportResult{}, profile.NewArgumentError("%w", err)
	}
	result := types.ImportResult{Rejected: cardErrors}
	err = c.Store.Update(context.Background(), func(tx *store.Tx) error {
		now, err := c.GetLastSeenTime(tx, time.Time{})
		if err != nil {
			return err
		}
		var fingerprints []profile.Fingerprint
		for _, card := range cards {
			if card.Revocation != nil {
				if card.Certificate, err = verifyRevocation(tx, *card.Revocation); errors.Is(err, ErrContactNotFound) && len(cards) > 1 {
					result.Rejected = append(result.Rejected, err)
					continue
				} else if err != nil {
					return err
				}
			}
			if card.Certificate.Fingerprint() == c.Fingerprint() {
				result.Rejected = append(result.Rejected, fmt.Errorf("card %q holds this profile's own key", card.Name))
				continue
			}
			revisedAt := clock.Earliest(card.Revision, now)
			contact, err := c.MergeCertificate(tx, card.Certificate, types.SourceVCard, func(contact *store.Contact) {
				setCardName(contact, profile.NormalizeName(card.Name))
				merged, err := card.Certificate, error(nil)
				if !bytes.Equal(contact.Certificate, merged.Bytes()) {
					merged, err = cert.ParseTrusted(contact.Certificate)
				}
				if err == nil && merged.HasRevokedAddress(card.Address) {
					// The card is older than the stored key. Without another User ID, the address stays.
					_, card.Address, _ = cert.SplitUserID(merged.UserID())
				}
				// In a tie with a message, the card wins.
				c.ApplyDescription(contact, Description{Address: card.Address, Date: revisedAt.Add(time.Millisecond)})
				imported := store.Eligibility{ApprovedAt: contact.OrderAfterDeletion(now)}
				if !card.Revision.IsZero() {
					imported.ActiveAt = revisedAt
				}
				contact.MergeEligibility(imported)
				AdvanceLastSeen(contact, card.Address, imported.ApprovedAt)
			})
			if err != nil {
				return err
			}
			result.Contacts = append(result.Contacts, newContact(contact))
			fingerprints = append(fingerprints, contact.Fingerprint)
		}
		return c.QueueContactChanges(tx, fingerprints...)
	})
	if err != nil {
		return types.ImportResult{}, err
	}
	return result, nil
}

// verifyRevocation returns the certificate that carries revocation.
func verifyRevocation(tx *store.Tx, revocation cert.Revocation) (*cert.Certificate, error) {
	holders, err := tx.ListSigners(revocation.KeyID)
	if err != nil {
		return nil, err
	}
	for _, holder := range holders {
		if revoked, err := revocation.Verify(holder); err == nil {
			return revoked, nil
		}
	}
	return nil, fmt.Errorf("%w: the revocation is not signed by a contact's key (key ID %016X)", ErrContactNotFound, revocation.KeyID)
}

// ListContacts returns all contacts, blocked ones included, ordered by name and
// then by fingerprint.
func (c *Service) ListContacts() ([]types.Contact, error) {
	contacts := []types.Contact{}
	err := c.Store.View(context.Background(), func(tx *store.Tx) error {
		return tx.ScanContacts(func(row store.Contact) error {
			if !row.IsDeleted() || row.Blocked {
				contacts = append(contacts, newContact(row))
			}
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(contacts, func(first, second types.Contact) int {
		return cmp.Or(cmp.Compare(first.Name, second.Name), cmp.Compare(first.Fingerprint, second.Fingerprint))
	})
	return contacts, nil
}

// GetContact returns the contact with the given fingerprint, or
// ErrContactNotFound.
func (c *Service) GetContact(fingerprint profile.Fingerprint) (types.Contact, error) {
	row, err := profile.Read(c.Profile, func(tx *store.Tx) (store.Contact, error) { return RequireContact(tx, fingerprint) })
	return newContact(row), err
}

// RequireContact returns a stored contact, or ErrContactNotFound.
func RequireContact(tx *store.Tx, fingerprint profile.Fingerprint) (store.Contact, error) {
	contact, found, err := tx.GetContact(fingerprint)
	if err == nil && !found {
		err = fmt.Errorf("%w: %q", ErrContactNotFound, fingerprint)
	}
	return contact, err
}

// FindContact returns the contact that query names: by fingerprint, by current
// or former address, by name, or by the first 8 or more digits of the
// fingerprint. Letter case makes no difference.
//
// Anyone can claim any name or address, so FindContact never picks among several
// matches: it returns ErrAmbiguousContact, unless only one is not blocked.
func (c *Service) FindContact(query string) (types.Contact, error) {
	matches, err := c.FindContacts([]string{query})
	if err != nil {
		return types.Contact{}, err
	}
	return matches[0], nil
}

// FindContacts is FindContact for each of queries, in one pass over the contacts.
func (c *Service) FindContacts(queries []string) ([]types.Contact, error) {
	return profile.Read(c.Profile, func(tx *store.Tx) ([]types.Contact, error) {
		index := newContactIndex(tx, queries)
		results := make([]types.Contact, len(queries))
		for queryIndex, query := range queries {
			row, err := index.findContact(query)
			if err != nil {
				return nil, err
			}
			results[queryIndex] = newContact(row)
		}
		return results, nil
	})
}

// Block discards the contact's future messages and leaves the contact out of the
// user's announcements. The contact's own relay list is still followed.
func (c *Service) Block(fingerprint profile.Fingerprint) error {
	return c.editContact(fingerprint, func(contact *store.Contact) { c.setBlocked(contact, true) })
}

// Unblock reverses Block. Messages that were discarded meanwhile stay lost.
func (c *Service) Unblock(fingerprint profile.Fingerprint) error {
	return c.editContact(fingerprint, func(contact *store.Contact) { c.setBlocked(contact, false) })
}

// RenameContact sets the name of a contact.
func (c *Service) RenameContact(fingerprint profile.Fingerprint, name string) error {
	return c.editContact(fingerprint, func(contact *store.Contact) { c.setName(contact, profile.NormalizeName(name)) })
}

func (c *Service) editContact(fingerprint profile.Fingerprint, edit func(*store.Contact)) error {
	return c.Store.Update(context.Background(), func(tx *store.Tx) error {
		contact, err := RequireContact(tx, fingerprint)
		if err != nil {
			return err
		}
		edit(&contact)
		if err := errors.Join(tx.PutContact(contact), confirmLastSeen(tx, fingerprint)); err != nil {
			return err
		}
		return c.QueueContactChanges(tx, fingerprint)
	})
}

func (c *Service) setBlocked(contact *store.Contact, blocked bool) {
	contact.Blocked, contact.BlockRevision = blocked, c.computeNextRevision(contact.BlockRevision)
}

func (c *Service) setName(contact *store.Contact, name string) {
	contact.Name, contact.NameRevision = name, max(c.computeNextRevision(contact.NameRevision), minUserRevision)
}

// setCardName sets the name from a card, unless the user has given one.
func setCardName(contact *store.Contact, name string) {
	if name != "" && (name != contact.Name || contact.NameRevision == 0) && contact.NameRevision < minUserRevision {
		contact.Name, contact.NameRevision = name, contact.NameRevision+1
	}
}

// computeNextRevision makes an edit win over the one that it replaces whatever
// the clocks say, and over a concurrent one if it is later.
func (c *Service) computeNextRevision(previous int64) int64 {
	return max(previous+1, c.Clock.Now().UnixMilli())
}
