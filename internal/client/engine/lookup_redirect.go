package engine

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/format/keyupdate"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentRedirects is low because each needs its own connection.
const maxConcurrentRedirects = 2

// redirectUpdates sends the update to each contact that lacks it and whose
// newer list the device now knows. While a newer change is pending it sends
// nothing, because the announcement of that change takes the new addresses.
func (r *lookupRound) redirectUpdates(ctx context.Context) error {
	if stage, _ := announce.FindCarrier(r.account.State); stage != announce.StageServed {
		return nil
	}
	contacts, err := r.client.readContacts(r.tracker.ListOpenTargets())
	if err != nil {
		return err
	}
	contacts = slices.DeleteFunc(contacts, func(contact store.Contact) bool {
		return contact.Blocked || !r.tracker.NeedsRedirect(move.NewLookupContact(contact))
	})
	carrier, _ := r.account.State.FindAnnouncement(r.tracker.Announcement)
	for _, mailbox := range listRedirectMailboxes(r.account, carrier) {
		if len(contacts) == 0 {
			break
		}
		contacts, err = r.redirectThrough(ctx, carrier, mailbox.Credentials, contacts)
	}
	return err
}

// listRedirectMailboxes returns the accounts to upload a redirect through. Siblings
// prefer the same relay, which refuses all but the first upload.
func listRedirectMailboxes(a *announce.Account, carrier account.Announcement) []announce.Mailbox {
	mailboxes := a.ListTrustedMailboxes()
	if index := slices.IndexFunc(mailboxes, func(mailbox announce.Mailbox) bool { return mailbox.Address == carrier.Outbox }); index > 0 {
		mailboxes[0], mailboxes[index] = mailboxes[index], mailboxes[0]
	}
	return mailboxes
}

// buildRedirectContent returns the current list as the relay of outbox sends it.
func (c *Client) buildRedirectContent(a *announce.Account, carrier account.Announcement, outbox profile.Address) (api.Content, error) {
	certificate, err := c.Records.Certify(a.State)
	if err != nil {
		return api.Content{}, err
	}
	carrier.Outbox = outbox
	content, err := move.BuildContent(carrier, certificate)
	content.Receipt = nil
	return content, err
}

// redirectThrough stops at the first failure, and returns the contacts that are left.
func (r *lookupRound) redirectThrough(ctx context.Context, carrier account.Announcement, login api.Credentials, contacts []store.Contact) ([]store.Contact, error) {
	content, err := r.client.buildRedirectContent(r.account, carrier, login.Address)
	if err != nil {
		return contacts, err
	}

	isAccepted := make([]bool, len(contacts))
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentRedirects)
	for index, contact := range contacts {
		uploads.Go(func() error {
			if err := uploadCtx.Err(); err != nil {
				return err
			}
			err := r.client.uploadRedirect(uploadCtx, "redirect", carrier, login, content, contact)
			isAccepted[index] = err == nil
			return err
		})
	}
	err = uploads.Wait()

	var remaining []store.Contact
	for index, contact := range contacts {
		if isAccepted[index] {
			r.tracker.MarkRedirected(contact.Fingerprint)
		} else {
			remaining = append(remaining, contact)
		}
	}
	return remaining, err
}

// uploadRedirect releases the update of carrier for one contact. The identifier
// is a function of purpose and of the contact's list, so a repetition, by any
// device, conflicts.
func (c *Client) uploadRedirect(ctx context.Context, purpose string, carrier account.Announcement, login api.Credentials, content api.Content, contact store.Contact) error {
	recipients, err := c.Moves.BuildRecipients(carrier, move.RecipientSet{Eligible: []keyupdate.Contact{move.NewCandidate(contact)}})
	if err != nil {
		return err
	}
	mac := hmac.New(sha256.New, carrier.Secret)
	fmt.Fprintf(mac, "%s %s %d", purpose, contact.Fingerprint, contact.Version)
	id := api.FormatRedirectID([12]byte(mac.Sum(nil)))

	ctx, cancel := context.WithTimeout(ctx, profile.AccountRequestTimeout)
	defer cancel()
	_, err = c.API.PutAnnouncement(ctx, login, id, api.Announcement{Content: content, Recipients: recipients})
	crashpoint.Reach("client.lookup.after-redirect")
	if err != nil && !api.HasCode(err, api.CodeConflict) {
		return profile.RelayFailure{Err: fmt.Errorf("redirect update: %w", err)}
	}
	return nil
}
