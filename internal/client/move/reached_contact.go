package move

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// approveReachedContacts approves the contacts from whom this device hides the list, but to whom a sibling's update
// was delivered. A sibling of release 013c8072 retires the locator without saying which contacts it takes along.
func (p *reconciliation) approveReachedContacts(ctx context.Context) error {
	if !p.account.State.HasSiblings() || p.account.State.GetLocatorRotationID() == "" {
		return nil
	}
	uploads, tagger := []api.UploadStatus{{Version: p.evidence.Version, Delivered: p.evidence.Delivered}}, p.keys.newTagger()
	for _, answer := range p.answers {
		uploads = append(uploads, answer.Uploads...)
	}
	reached := map[profile.Fingerprint]uint32{} // The greatest delivered version, which is a Unix time.
	for _, contact := range p.contacts {
		if !contact.LastSeen.IsZero() || contact.Blocked || contact.IsDeleted {
			continue
		}
		for _, mailbox := range slices.Concat(contact.Addresses, contact.FormerAddresses) {
			tag := tagger.ComputeTag(contact.Fingerprint, mailbox)
			for _, upload := range uploads {
				if upload.Delivered.Contains(tag) {
					reached[contact.Fingerprint] = max(reached[contact.Fingerprint], upload.Version)
				}
			}
		}
	}
	if len(reached) == 0 {
		return nil
	}
	err := p.Store.Update(ctx, func(tx *store.Tx) error {
		for fingerprint, version := range reached {
			contact, err := contacts.RequireContact(tx, fingerprint)
			if approvedAt := time.Unix(int64(version), 0); err == nil && contact.DeletedAt.IsZero() { // A later deletion prevails.
				contact.LastSeen = cmp.Or(contact.LastSeen, approvedAt)
				contact.MergeEligibility(store.Eligibility{ApprovedAt: approvedAt, ActiveAt: approvedAt})
				err = tx.PutContact(contact)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		_, err = p.reloadContacts(ctx)
	}
	return err
}
