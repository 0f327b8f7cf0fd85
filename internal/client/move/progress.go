package move

import (
	"context"
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

// GetProgress returns the progress of the newest change, with times on the device's
// clock. With refresh it asks the relays first. It stores and uploads nothing.
func (c *Service) GetProgress(ctx context.Context, refresh bool) (announce.View, error) {
	return c.GetProgressAfter(ctx, refresh, func() {})
}

// GetProgressAfter is GetProgress for a caller with concurrent requests of its own. With refresh,
// the result covers the contacts as they are once waitForRequests has returned.
func (c *Service) GetProgressAfter(ctx context.Context, refresh bool, waitForRequests func()) (announce.View, error) {
	p := &reconciliation{Service: c, proxy: c.Records.NewRecordProxy()}
	if err := p.load(ctx); err != nil {
		return announce.View{}, err
	}
	if refresh && p.evidence != nil {
		p.gatherAnswers(ctx)
		p.applyHold()
		// After a failure, the stored states of the domains decide.
		p.input.IsForced = true
		p.assess()
		p.LogFailure(ctx, "ask about updates", p.queryDeliveries(ctx, false, true))
		waitForRequests()
		// Run may have learned an address during the requests, which may also have used up ctx.
		if _, err := p.reloadContacts(context.WithoutCancel(ctx)); err != nil {
			return announce.View{}, err
		}
	}
	return p.getView(), nil
}

func (p *reconciliation) getView() announce.View {
	switch {
	case p.account != nil && p.account.State.RequiredVersion() == 0:
		return announce.View{Stage: announce.StageUnchanged}
	case p.assessment == nil:
		return announce.View{Stage: announce.StageSaved}
	}
	view := p.assessment.View
	view.ReleaseAt, view.FailoverAt = records.ConvertToDeviceTime(p.account, view.ReleaseAt), records.ConvertToDeviceTime(p.account, view.FailoverAt)
	for index := range view.Contacts {
		view.Contacts[index].FailingSince = records.ConvertToDeviceTime(p.account, view.Contacts[index].FailingSince)
	}
	return view
}

// ListUnreached returns the contacts all of whose addresses failed at the last
// reconciliation, with the start of that on the device's clock. It reads no contact.
func ListUnreached(tx *store.Tx) (map[profile.Fingerprint]time.Time, error) {
	a, err := records.LoadAccount(tx)
	if err != nil || a.State.RequiredVersion() == 0 {
		return nil, err
	}
	evidence, err := loadEvidence(tx)
	for contact, since := range evidence.Unreached {
		evidence.Unreached[contact] = records.ConvertToDeviceTime(&a.Account, since)
	}
	return evidence.Unreached, err
}

func (c *Service) reopen(tx *store.Tx, a *records.StoredAccount, incident release.Tag, scopes ...release.Tag) error {
	reopened := account.Release{Version: a.State.RequiredVersion()}
	for _, scope := range scopes {
		reopened.Reopenings = append(reopened.Reopenings, account.Reopening{Scope: scope, Incident: incident})
	}
	if len(scopes) == 0 || !a.State.PutRelease(reopened) {
		return nil
	}
	tx.NotifyWatcher()
	return c.Records.SaveAccount(tx, a)
}

// ReopenLateWriter reopens the addresses of a contact who still writes only to removed
// addresses after a stock relay would have deleted their update, or after its deadline if they cannot look the user up, or
// who has had none when the uploads have expired. Each happens once per version. contact is the row from before the message.
func (c *Service) ReopenLateWriter(tx *store.Tx, contact store.Contact, message *pgpmime.Received) error {
	if isCurrent, err := chat.HasCurrentRecipient(tx, message); err != nil || isCurrent {
		return err
	}
	a, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	expiredAt, deadline := a.GetPublicationTime().Add(timing.StockRetention), a.GetPublicationTime().Add(timing.ReachDeadline)
	isRemoved := func(removed profile.Address) bool { return slices.Contains(chat.ListKnownAddresses(message), removed) }
	now := c.Records.GetCorrectedTime(&a.Account)
	// The sender may have restored a backup. In a group, the members name the former address on purpose.
	lacksLocator := a.State.GetLocatorRotationID() != "" && message.Headers["chat-group-id"] == "" && now.After(deadline) && message.Date.After(deadline)
	if now.Before(expiredAt) && !lacksLocator || !slices.ContainsFunc(a.State.ListRemovedAddresses(), isRemoved) {
		return nil
	}
	evidence, err := loadEvidence(tx)
	if err != nil {
		return err
	}
	evidence.Follow(&a.Account)
	tagger := c.deriveKeys(&a.Account).newTagger()
	var scopes []release.Tag
	for _, mailbox := range slices.Concat(contact.Addresses, contact.FormerAddresses) {
		scopes = append(scopes, tagger.ComputeTag(contact.Fingerprint, mailbox))
	}
	if !slices.ContainsFunc(scopes, func(tag release.Tag) bool { return evidence.Offered.Contains(tag) || evidence.Delivered.Contains(tag) }) {
		scopes = nil
	}
	if lacksLocator {
		if err := c.reopen(tx, a, tagger.ComputeTextTag("writer without a locator"), scopes...); err != nil || now.Before(expiredAt) {
			return err
		}
	}
	switch {
	case len(scopes) > 0 && message.Date.Before(expiredAt):
		return nil
	case len(scopes) > 0 && contact.ActiveAt.After(expiredAt):
		return nil // The contact's earlier message had this effect, or made them a late contact.
	case len(scopes) == 0 && a.HaveUploadsExpired(now):
		// Otherwise the sender would be left out, although their message came during the drain.
		sender, _, err := tx.GetContact(message.Sender.Fingerprint())
		if err != nil || !contacts.NewAddressPolicy(a.State).MayLearnAddress(sender) {
			return err
		}
		for _, mailbox := range sender.Addresses {
			scopes = append(scopes, announce.ComputeLateSenderScope(tagger.ComputeTag(sender.Fingerprint, mailbox)))
		}
	}
	return c.reopen(tx, a, tagger.ComputeTextTag("late writer"), scopes...)
}
