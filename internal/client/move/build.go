package move

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/lookup"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
)

// RecipientSet is a snapshot of the address book.
type RecipientSet struct {
	All, Eligible []keyupdate.Contact
	// rows has every contact.
	rows map[profile.Fingerprint]store.Contact
	// digest is equal on devices whose eligible contacts and addresses are.
	digest []byte
}

// ReadRecipients returns the contacts that are eligible for an update.
func (c *Service) ReadRecipients(ctx context.Context, a *announce.Account) (RecipientSet, error) {
	set := RecipientSet{rows: make(map[profile.Fingerprint]store.Contact)}
	err := c.Store.View(ctx, func(tx *store.Tx) error {
		return tx.ScanContacts(func(contact store.Contact) error {
			set.All = append(set.All, NewCandidate(contact))
			set.rows[contact.Fingerprint] = contact
			return nil
		})
	})
	if err != nil {
		return RecipientSet{}, err
	}
	set.Eligible = keyupdate.SelectEligible(set.All, a.ComputeEligibilityTime(c.Clock.Now()))
	hash := sha256.New()
	for _, contact := range set.Eligible {
		fmt.Fprintln(hash, contact.Fingerprint, address.Join(contact.Addresses, " "))
	}
	set.digest = hash.Sum(nil)
	return set, nil
}

// NewCandidate converts a contact for the eligibility rule.
func NewCandidate(contact store.Contact) keyupdate.Contact {
	return keyupdate.Contact{
		Fingerprint: contact.Fingerprint,
		Certificate: contact.Certificate,
		Addresses:   contact.Addresses,
		LastSeen:    contact.LastSeen,
		Blocked:     contact.Blocked,
	}
}

// NewLookupContact converts a contact for the lookup schedule.
func NewLookupContact(contact store.Contact) lookup.Contact {
	return lookup.Contact{
		Fingerprint:     contact.Fingerprint,
		Version:         contact.Version,
		Addresses:       contact.Addresses,
		FormerAddresses: contact.FormerAddresses,
	}
}

// ListEligibleForLookup returns the recipients that can be looked up.
func (s RecipientSet) ListEligibleForLookup() []lookup.Contact {
	contacts := make([]lookup.Contact, len(s.Eligible))
	for index, contact := range s.Eligible {
		contacts[index] = NewLookupContact(s.rows[contact.Fingerprint])
	}
	return contacts
}

// indexContacts returns the contactIndexes of announce.MergeRecipients.
func (s RecipientSet) indexContacts() map[address.Address]int {
	indexes := make(map[address.Address]int, len(s.All))
	for index, contact := range s.All {
		for _, mailbox := range slices.Concat(contact.Addresses, s.rows[contact.Fingerprint].FormerAddresses) {
			indexes[mailbox] = index
		}
	}
	return indexes
}

func deriveSessionKey(entry account.Announcement) (key keyupdate.SessionKey) {
	copy(key[:], entry.Secret)
	return key
}

// BuildRecipients encrypts the session key for each recipient.
func (c *Service) BuildRecipients(entry account.Announcement, set RecipientSet) (api.Recipients, error) {
	chunks, skipped, err := keyupdate.BuildChunks(deriveSessionKey(entry), set.Eligible, rand.Reader)
	if err != nil {
		return api.Recipients{}, err
	}
	if len(skipped) > 0 {
		c.Logger.Warn("contacts without a usable key get no update", "count", len(skipped), "first_cause", skipped[0].Reason)
	}
	recipients := api.Recipients{Digest: set.digest}
	for _, chunk := range chunks {
		converted := api.Chunk{SEIPDVersion: chunk.SEIPDVersion, Recipients: make([]api.Recipient, len(chunk.Recipients))}
		for index, recipient := range chunk.Recipients {
			converted.Recipients[index] = api.Recipient(recipient)
		}
		recipients.Chunks = append(recipients.Chunks, converted)
	}
	return recipients, nil
}

// BuildContent encrypts the user's certificate, and asks for a receipt at the
// addresses in it.
func BuildContent(entry account.Announcement, certificate *cert.Certificate) (api.Content, error) {
	sessionKey, list := deriveSessionKey(entry), certificate.RelayList()
	payloads, err := keyupdate.BuildPayloads(sessionKey, certificate, address.UpdateSender(entry.Outbox.Domain()), rand.Reader)
	if err != nil {
		return api.Content{}, err
	}
	self := keyupdate.Contact{Certificate: certificate.Bytes(), Addresses: list.Addresses[:1]}
	chunks, skipped, err := keyupdate.BuildChunks(sessionKey, []keyupdate.Contact{self}, rand.Reader)
	if err != nil {
		return api.Content{}, err
	}
	if len(skipped) > 0 {
		return api.Content{}, fmt.Errorf("encrypt receipt: %w", skipped[0].Reason)
	}
	return api.Content{
		Version:  list.Version,
		Payloads: api.Payloads(payloads),
		Receipt:  &api.Receipt{To: list.Addresses, KeyPacket: chunks[0].Recipients[0].KeyPacket},
	}, nil
}
