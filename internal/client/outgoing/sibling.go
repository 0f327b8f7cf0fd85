package outgoing

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/parallel"
)

// The user's devices learn each other's contacts and sent messages from mail
// that is signed by and encrypted to the user's own key.
const (
	ContactSyncFormat = "1"

	// maxSyncedContacts keeps a mail near 1 MB with Ed25519 keys, and
	// maxSyncedSize keeps it within the relays' limit with any keys.
	maxSyncedContacts = 500
	maxSyncedSize     = 8 << 20
)

// SyncedContact is the whole state of a contact. Merging is commutative and
// idempotent, so mail may be repeated and reordered.
type SyncedContact struct {
	Certificate []byte `json:"certificate"`
	// Address counts only for a certificate without a relay list.
	Address       profile.Address `json:"address,omitempty"`
	LastSeen      time.Time       `json:"last_seen,omitzero"`
	Name          string          `json:"name,omitempty"`
	NameRevision  int64           `json:"name_revision,omitempty"`
	Blocked       bool            `json:"blocked,omitempty"`
	BlockRevision int64           `json:"block_revision,omitempty"`
	DeletedAt     time.Time       `json:"deleted_at,omitzero"`
	// DescribedAt orders Address, and a Name without a revision.
	DescribedAt time.Time `json:"described_at,omitzero"`
	// Eligibility is nil from an earlier release.
	Eligibility *store.Eligibility `json:"eligibility,omitempty"`
	// Erased has the messages that the deletions of the contact have erased.
	Erased *chat.ErasedMessages `json:"erased,omitempty"`
}

// NewSyncedContact returns the state of contact, without its deletion.
func NewSyncedContact(contact store.Contact) SyncedContact {
	synced := SyncedContact{
		Certificate: contact.Certificate, LastSeen: contact.LastSeen, DescribedAt: contact.DescribedAt, Eligibility: &contact.Eligibility,
		Name: contact.Name, NameRevision: contact.NameRevision,
		Blocked: contact.Blocked, BlockRevision: contact.BlockRevision,
	}
	if contact.Version == 0 && len(contact.Addresses) > 0 {
		synced.Address = contact.Addresses[0]
	}
	return synced
}

// LoadSyncedContact returns the whole state of contact, and about its size in bytes.
func LoadSyncedContact(tx *store.Tx, contact store.Contact) (synced SyncedContact, size int, err error) {
	synced = NewSyncedContact(contact)
	synced.DeletedAt = contact.DeletedAt
	synced.Erased, size, err = chat.ListErasedMessages(tx, contact)
	return synced, size + len(contact.Certificate), err
}

// mergeInto breaks ties by the greater name, and in favour of blocking.
func (s SyncedContact) mergeInto(contact *store.Contact, service *contacts.Service) {
	description := contacts.Description{Address: s.Address, Name: s.Name, Date: s.DescribedAt}
	// An earlier release sends no date. A later LastSeen with an unknown address counts as a change.
	if s.DescribedAt.IsZero() && s.Address != "" && s.LastSeen.After(contact.LastSeen) && !slices.Contains(slices.Concat(contact.Addresses, contact.FormerAddresses), s.Address) {
		description = contacts.Description{Address: s.Address, Date: s.LastSeen}
	}
	service.ApplyDescription(contact, description)
	switch {
	case !s.LastSeen.After(contact.DeletedAt):
	case s.Eligibility != nil:
		contact.MergeEligibility(*s.Eligibility)
	case contact.LastSeen.IsZero():
		contact.MergeEligibility(store.Eligibility{ApprovedAt: s.LastSeen, ActiveAt: s.LastSeen})
	}
	contacts.AdvanceLastSeen(contact, s.Address, s.LastSeen)
	isOutdated := s.NameRevision == 0 && contact.Name != "" && s.DescribedAt.Before(contact.DescribedAt)
	if !isOutdated && cmp.Or(cmp.Compare(s.NameRevision, contact.NameRevision), cmp.Compare(s.Name, contact.Name)) > 0 {
		contact.Name, contact.NameRevision = s.Name, s.NameRevision
	}
	if s.BlockRevision > contact.BlockRevision || (s.BlockRevision == contact.BlockRevision && s.Blocked) {
		contact.Blocked, contact.BlockRevision = s.Blocked, s.BlockRevision
	}
}

// submitContactChanges sends the queued contact changes to the user's addresses.
func (c *Service) submitContactChanges(ctx context.Context) error {
	for {
		var mail Mail
		changes, err := profile.Read(c.Profile, func(tx *store.Tx) (changes []store.ContactChange, err error) {
			mail, changes, err = c.prepareContactSync(tx)
			return changes, err
		})
		if err != nil || len(changes) == 0 {
			return err
		}
		_, _, err = c.SubmitMail(ctx, mail)
		if err != nil {
			return fmt.Errorf("send contacts to your other devices: %w", err)
		}
		crashpoint.Reach("client.sibling.after-submit")
		err = c.Store.Update(context.WithoutCancel(ctx), func(tx *store.Tx) error {
			for _, change := range changes {
				if err := tx.DeleteContactChange(change.ID); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// prepareContactSync returns the next mail and the changes that it covers.
func (c *Service) prepareContactSync(tx *store.Tx) (mail Mail, changes []store.ContactChange, err error) {
	if changes, err = tx.ListQueuedContactChanges(maxSyncedContacts); err != nil || len(changes) == 0 {
		return mail, nil, err
	}
	var synced []SyncedContact
	for size := 0; len(synced) < len(changes) && size < maxSyncedSize; {
		contact, err := contacts.RequireContact(tx, changes[len(synced)].Contact)
		if err != nil {
			return mail, nil, err
		}
		next, nextSize, err := LoadSyncedContact(tx, contact)
		if err != nil {
			return mail, nil, err
		}
		synced, size = append(synced, next), size+nextSize
	}
	encoded, err := json.Marshal(synced)
	if err != nil {
		return mail, nil, err
	}
	mail, err = c.NewSiblingMail(tx, ContactSyncFormat, encoded, nil)
	return mail, changes[:len(synced)], err
}

// NewSiblingMail returns a mail to the user's own addresses whose attachments are a
// JSON document in the given format, and files.
func (c *Service) NewSiblingMail(tx *store.Tx, format string, document []byte, files []pgpmime.Attachment) (Mail, error) {
	mail, err := c.NewMail(tx, pgpmime.Message{
		MessageID:   pgpmime.NewMessageID(),
		Date:        c.Clock.Now(),
		Headers:     map[string]string{chat.HeaderContactSync: format},
		Attachments: append([]pgpmime.Attachment{{FileName: "sync.json", MediaType: "application/json", Data: document}}, files...),
	})
	if err == nil {
		mail.addOwnDevices()
	}
	return mail, err
}

// ApplyContactSync merges the contacts in a mail that the user's key has signed.
func (c *Service) ApplyContactSync(tx *store.Tx, incoming *chat.IncomingMail) error {
	received := incoming.Received
	if format := received.Headers[chat.HeaderContactSync]; format != ContactSyncFormat || len(received.Attachments) != 1 {
		incoming.Err = fmt.Errorf("contacts from another device have format %q, but this program reads %q", format, ContactSyncFormat)
		return nil
	}
	var synced []SyncedContact
	if incoming.Err = json.Unmarshal(received.Attachments[0].Data, &synced); incoming.Err != nil {
		return nil
	}
	return c.MergeContacts(tx, incoming, synced)
}

// MergeContacts merges the contacts that incoming has brought from a sibling. An invalid
// certificate is skipped, and named in incoming.Err.
func (c *Service) MergeContacts(tx *store.Tx, incoming *chat.IncomingMail, synced []SyncedContact) error {
	certificates, parseErrors := make([]*cert.Certificate, len(synced)), make([]error, len(synced))
	parallel.ForEach(len(synced), func(index int) {
		certificates[index], parseErrors[index] = cert.Parse(synced[index].Certificate)
	})
	incoming.Err = errors.Join(parseErrors...)
	for index, contact := range synced {
		if parseErrors[index] != nil {
			continue
		}
		merge := func(stored *store.Contact) { contact.mergeInto(stored, c.Contacts) }
		if _, err := c.Contacts.MergeCertificate(tx, certificates[index], types.SourceDevice, merge); err != nil {
			return err
		}
		if err := c.Chat.ApplyContactDeletion(tx, certificates[index].Fingerprint(), contact.DeletedAt, contact.Erased); err != nil {
			return err
		}
		if contact.Blocked {
			if err := chat.RecordBlockCutoff(tx, certificates[index].Fingerprint(), contact.BlockRevision, incoming.ArrivedAt); err != nil {
				return err
			}
		}
		if contact.DeletedAt.IsZero() {
			continue
		}
		if err := chat.LimitDeletionCutoff(tx, certificates[index].Fingerprint(), contact.DeletedAt, incoming.ArrivedAt); err != nil {
			return err
		}
		// The sibling may have seen the contact again since.
		if _, err := c.Contacts.MergeCertificate(tx, certificates[index], types.SourceDevice, merge); err != nil {
			return err
		}
	}
	// A held announcement may have to drop a contact who is now blocked.
	tx.NotifyWatcher()
	return nil
}

// IsCopyRequired reports whether the mail of a mailbox must be copied to a current
// one: its relay does not forward, and may expire the mail before a sibling has
// fetched it.
func (c *Service) IsCopyRequired(tx *store.Tx, owner profile.Address) (bool, error) {
	mailboxes, err := tx.ListMailboxes()
	if err != nil || !slices.ContainsFunc(mailboxes, func(mailbox store.Mailbox) bool { return mailbox.Address == owner && mailbox.Draining }) {
		return false, err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return false, err
	}
	// A drain that is merely unconfirmed may be forwarding, and a copy would repeat its mail.
	// A stock relay shows by the missing incarnation at the login, even while its web server is down.
	relay, err := tx.GetRelayState(owner)
	drain := stored.Progress.Drains[owner]
	isStock := drain.IsUnsupported() || relay.Incarnation == "" && !drain.Forwarding
	if err != nil || !isStock && !stored.State.IsUnforwarded(owner) {
		return false, err
	}
	return c.Records.HasLinkedSiblings(tx)
}

// uploadMailCopies appends the queued copies to the first current mailbox that
// takes them.
func (c *Service) uploadMailCopies(ctx context.Context) error {
	if mail, err := profile.Read(c.Profile, getNextMailCopy); err != nil || mail.ID == 0 {
		return err
	}
	mailboxes, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.Mailbox, error) { return listRoutes(tx, "") })
	for _, mailbox := range mailboxes {
		if err = c.uploadMailCopiesTo(ctx, mailbox); err == nil {
			break
		}
		err = fmt.Errorf("copy mail to %s: %w", mailbox.Address, err)
	}
	return err
}

// getNextMailCopy returns ID 0 at the end of the queue.
func getNextMailCopy(tx *store.Tx) (store.MailCopy, error) {
	mail, _, err := tx.GetNextMailCopy()
	return mail, err
}

func (c *Service) uploadMailCopiesTo(ctx context.Context, mailbox store.Mailbox) error {
	if err := c.VerifyLogin(ctx, profile.GetCredentials(mailbox)); err != nil {
		return err
	}
	session, err := fetch.Dial(ctx, c.Network, mailbox.Address, mailbox.Password)
	if err != nil {
		return err
	}
	defer session.Close()
	for {
		mail, err := profile.Read(c.Profile, getNextMailCopy)
		if err != nil || mail.ID == 0 {
			return err
		}
		if err := session.Append(ctx, mail.Raw); errors.Is(err, fetch.ErrMessageRefused) {
			c.Logger.Warn("mail not copied; other devices must fetch it from the old address", "error", err)
		} else if err != nil {
			return err
		}
		crashpoint.Reach("client.sibling.after-copy")
		if err := c.Store.Update(ctx, func(tx *store.Tx) error { return tx.DeleteMailCopy(mail.ID) }); err != nil {
			return err
		}
	}
}
