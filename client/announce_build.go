package client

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
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
)

// recipientSet is a snapshot of the address book.
type recipientSet struct {
	all, eligible []keyupdate.Contact
	// rows has every contact.
	rows map[Fingerprint]store.Contact
	// digest is equal on devices whose eligible contacts and addresses are.
	digest []byte
}

func (c *Client) readRecipients(ctx context.Context, a *announce.Account) (recipientSet, error) {
	set := recipientSet{rows: make(map[Fingerprint]store.Contact)}
	err := c.store.View(ctx, func(tx *store.Tx) error {
		return tx.ScanContacts(func(contact store.Contact) error {
			set.all = append(set.all, newCandidate(contact))
			set.rows[contact.Fingerprint] = contact
			return nil
		})
	})
	if err != nil {
		return recipientSet{}, err
	}
	set.eligible = keyupdate.SelectEligible(set.all, a.ComputeEligibilityTime(c.clock.Now()))
	hash := sha256.New()
	for _, contact := range set.eligible {
		fmt.Fprintln(hash, contact.Fingerprint, address.Join(contact.Addresses, " "))
	}
	set.digest = hash.Sum(nil)
	return set, nil
}

func newCandidate(contact store.Contact) keyupdate.Contact {
	return keyupdate.Contact{
		Fingerprint: contact.Fingerprint,
		Certificate: contact.Certificate,
		Addresses:   contact.Addresses,
		LastSeen:    contact.LastSeen,
		Blocked:     contact.Blocked,
	}
}

func newLookupContact(contact store.Contact) lookup.Contact {
	return lookup.Contact{
		Fingerprint:     contact.Fingerprint,
		Version:         contact.Version,
		Addresses:       contact.Addresses,
		FormerAddresses: contact.FormerAddresses,
	}
}

func (s recipientSet) listEligibleForLookup() []lookup.Contact {
	contacts := make([]lookup.Contact, len(s.eligible))
	for index, contact := range s.eligible {
		contacts[index] = newLookupContact(s.rows[contact.Fingerprint])
	}
	return contacts
}

// indexContacts returns the contactIndexes of announce.MergeRecipients.
func (s recipientSet) indexContacts() map[address.Address]int {
	indexes := make(map[address.Address]int, len(s.all))
	for index, contact := range s.all {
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

func (c *Client) buildRecipients(entry account.Announcement, set recipientSet) (api.Recipients, error) {
	chunks, skipped, err := keyupdate.BuildChunks(deriveSessionKey(entry), set.eligible, rand.Reader)
	if err != nil {
		return api.Recipients{}, err
	}
	if len(skipped) > 0 {
		c.logger.Warn("contacts without a usable key get no update", "count", len(skipped), "first_cause", skipped[0].Reason)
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

// buildContent encrypts the user's certificate, and asks for a receipt at the
// addresses in it.
func buildContent(entry account.Announcement, certificate *cert.Certificate) (api.Content, error) {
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
