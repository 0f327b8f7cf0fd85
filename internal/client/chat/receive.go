package chat

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// CheckSignature sets incoming.Err unless the signature of a message proves its
// sender, given the revocations that the profile holds. It keeps a mail that a later
// certificate may verify.
func CheckSignature(tx *store.Tx, incoming *IncomingMail) error {
	received := incoming.Received
	reason := received.SignatureError
	if received.Kind == pgpmime.KindChat {
		stored, err := tx.GetKnownCertificate(received.Sender.Fingerprint())
		if err != nil {
			return err
		}
		merged, _, err := cert.Merge(stored, received.Sender)
		if err != nil {
			return err
		}
		reason = received.CheckSender(merged)
	}
	if reason != nil {
		incoming.Err = fmt.Errorf("%w: %w", ErrUnverified, reason)
	}
	if !errors.Is(reason, pgpmime.ErrUnknownSigner) && !errors.Is(reason, cert.ErrExpired) {
		return nil
	}
	incoming.Err = fmt.Errorf("%w; it appears once you import the sender's current key (ID %016X)", incoming.Err, received.GetIssuerKeyID())
	return tx.PutUnverifiedMail(store.UnverifiedMail{KeyID: received.GetIssuerKeyID(), ArrivedAt: incoming.ArrivedAt, Raw: incoming.Raw})
}

// ApplyChat stores the effects of a message with a verified sender. If it is a new message from
// another user, and no handshake, writer is the sender's row from before the message.
func (c *Service) ApplyChat(tx *store.Tx, mailbox profile.Address, incoming *IncomingMail) (writer *store.Contact, err error) {
	received := incoming.Received
	sender := received.Sender.Fingerprint()
	isOwn := sender == c.Fingerprint()
	for _, gossip := range received.Gossip {
		if _, err := c.Contacts.MergeCertificate(tx, gossip.Certificate, types.SourceGossip, nil); err != nil {
			return nil, err
		}
	}
	contact, _, err := tx.GetContact(sender)
	if err != nil {
		return nil, err
	}
	isIgnored := false
	if !isOwn && isJoinRequest(received.Headers) {
		used, err := c.findRequestedInvitation(tx, received)
		if err != nil {
			return nil, err
		}
		isIgnored = used == nil
	}
	isBlocked, err := c.isSenderBlocked(tx, contact, incoming)
	if err != nil {
		return nil, err
	}
	var row store.Message
	if isBlocked {
		err = c.discardBlockedMessage(tx, incoming)
	} else if !isIgnored {
		row, err = c.storeReceivedMessage(tx, incoming)
	}
	if err != nil {
		return nil, err
	}
	if row.ID == 0 {
		// A replay or a blocked message does not show that its sender is active.
		_, err := c.Contacts.MergeCertificate(tx, received.Sender, types.SourceChat, nil)
		return nil, err
	}
	if isOwn {
		if row.Kind == store.KindShown {
			c.EmitOnCommit(tx, types.MessageSynced{Message: NewMessage(row)})
		}
		return nil, nil
	}
	if err := c.recordSender(tx, incoming, row); err != nil {
		return nil, err
	}
	if row.Kind == store.KindShown {
		c.EmitOnCommit(tx, types.MessageStored{Message: NewMessage(row), Mailbox: mailbox})
	}
	if row.Kind == store.KindHandshake {
		return nil, c.applyStep(tx, incoming)
	}
	return &contact, nil
}

// recordSender makes the sender of a new message a contact who was just seen.
func (c *Service) recordSender(tx *store.Tx, incoming *IncomingMail, row store.Message) error {
	received := incoming.Received
	seenAt, err := c.Contacts.GetLastSeenTime(tx, incoming.ArrivedAt)
	if err != nil {
		return err
	}
	sender, _, err := tx.GetContact(received.Sender.Fingerprint())
	if err != nil {
		return err
	}
	eligibility, isHidden, err := c.Contacts.DeriveMailEligibility(tx, sender, ListKnownAddresses(received), incoming.ArrivedAt)
	if err != nil {
		return err
	}
	// Messages that the user never sees must not let strangers displace contacts from an update.
	isUnseen, isStranger := row.Kind != store.KindShown && !isJoinRequest(received.Headers), false
	_, err = c.Contacts.MergeCertificate(tx, received.Sender, types.SourceChat, func(contact *store.Contact) {
		if isStranger = contact.LastSeen.IsZero() && contact.DeletedAt.IsZero(); isStranger && (isHidden || isUnseen) {
			seenAt, eligibility = time.Time{}, store.Eligibility{} // The stranger gets updates once the user writes to them.
		}
		eligibility.ActiveAt = seenAt
		contact.MergeEligibility(eligibility)
		c.Contacts.ApplyDescription(contact, contacts.Description{Address: received.From, Name: profile.NormalizeName(received.FromName), Date: received.GetSigningTime()})
		if row.Kind == store.KindShown && received.Headers[headerIsFile] == "" {
			contact.Bio = truncateText(received.Bio, maxBioSize)
		}
		contacts.AdvanceLastSeen(contact, received.From, contact.OrderAfterDeletion(seenAt))
	})
	if err != nil || isUnseen || seenAt.IsZero() {
		return err
	}
	return contacts.CountStrangerMessage(tx, row, isStranger)
}

// truncateText returns at most maxSize bytes of text, in whole characters.
func truncateText(text string, maxSize int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxSize)], "")
}

// decodeRow returns the row for a message, without its chat.
func decodeRow(received *pgpmime.Received, now time.Time) store.Message {
	row := store.Message{
		Contact:   received.Sender.Fingerprint(),
		MessageID: received.MessageID,
		State:     types.MessageStateReceived,
		From:      received.From,
		SentAt:    received.Date,
		StoredAt:  now,
		Text:      received.Text,
		Details:   store.MessageDetails{Previous: received.Previous, Stamp: parseStamp(received.Headers[headerStamp]), Timer: received.Timer},
	}
	if milliseconds, err := strconv.Atoi(received.Headers[headerMilliseconds]); err == nil && milliseconds >= 0 && milliseconds < 1000 {
		row.SentAt = row.SentAt.Add(time.Duration(milliseconds) * time.Millisecond)
	}
	if row.MessageID == "" {
		digest := sha256.New()
		fmt.Fprintf(digest, "%d %s %q", row.SentAt.Unix(), received.Headers["chat-group-id"], row.Text)
		for _, attachment := range received.Attachments {
			digest.Write(attachment.Data)
		}
		row.MessageID = fmt.Sprintf("%x@content", digest.Sum(nil))
	}
	if row.SentAt.IsZero() {
		row.SentAt = now
	}
	if decodeAmendment(&row, received.Message); isHiddenStep(received.Headers) {
		row.Kind, row.Target = store.KindHandshake, ""
	}
	if row.Kind == store.KindShown {
		row.Details.Quote, row.Details.IsForwarded = received.Quote, received.IsForwarded
	}
	if received.Headers[headerContent] == contentTimerChange {
		row.Details.Headers = map[string]string{headerContent: contentTimerChange}
	}
	row.Details.TimerChangedAt, _ = strconv.ParseInt(received.Headers[headerTimerChangedAt], 10, 48)
	// A mail program knows nothing of the timer.
	row.Details.IgnoresTimer = !received.IsChat
	row.ExpiresAt = computeExpiry(row)
	return row
}

// decodeRowAndView returns a nil view for a one-to-one message.
func (c *Service) decodeRowAndView(incoming *IncomingMail) (store.Message, *group.View) {
	received := incoming.Received
	row, view := decodeRow(received, c.Clock.Now()), group.Decode(received.Message, received.Sender.Fingerprint())
	if !incoming.ArrivedAt.IsZero() {
		row.SortAt = incoming.ArrivedAt.Add(time.Second - time.Millisecond) // The fraction is unknown.
	}
	if view != nil {
		if row.Group = view.ID; group.IsChange(received.Headers) {
			row.ExpiresAt, row.Details.IsGroupChange = time.Time{}, true
		}
	}
	return row, view
}

// discardBlockedMessage leaves a tombstone, so that no copy of the message is shown later. In a
// group, its list of members and its change of the timer apply, since the user's messages depend on them.
func (c *Service) discardBlockedMessage(tx *store.Tx, incoming *IncomingMail) error {
	row, view := c.decodeRowAndView(incoming)
	tombstone := newTombstone(row, row.MessageID)
	tombstone.Details.IsDiscarded = true
	if err := errors.Join(c.InsertMessage(tx, &tombstone, nil), recordStampLead(tx, row)); err != nil {
		return err
	}
	if view == nil {
		if tombstone.ID == 0 || !isTimerChange(row) {
			return nil
		}
		return profile.SaveJSONState(tx, discardedChangeStatePrefix+row.GetChat(), clock.Earliest(row.SentAt, row.StoredAt).UnixMilli())
	}
	state, found, err := tx.GetGroup(view.ID)
	if err != nil || !found || !state.HasMember(c.Fingerprint()) {
		return err
	}
	view.Name, view.IsComplete, view.LacksKeys = "", false, false
	isMember, _, err := c.mergeView(tx, row, view, c.getArrivalTime(incoming), tombstone.ID != 0)
	if err != nil || !isMember || tombstone.ID == 0 || !isTimerChange(row) {
		return err
	}
	return applyTimer(tx, row)
}

// storeReceivedMessage stores a message from a contact or from another of the
// user's devices. The result has ID 0 for a duplicate, and for a message without
// content.
func (c *Service) storeReceivedMessage(tx *store.Tx, incoming *IncomingMail) (row store.Message, err error) {
	received := incoming.Received
	row, view := c.decodeRowAndView(incoming)
	if row.Contact == c.Fingerprint() {
		row.Outgoing, row.State, row.Contact = true, types.MessageStateSubmitted, ""
		row.Details.Headers = selectStoredHeaders(received.Headers)
		row.Details.SendDeadline = decodeSendDeadline(row, incoming)
		if row.Group == "" {
			if row.Contact, err = cert.ParseFingerprint(received.Headers[HeaderRecipient]); err != nil {
				return row, nil //nolint:nilerr // Another program that holds the user's key wrote it.
			}
		}
	}
	if row.ExpiresAt.IsZero() { // A late copy must not restart a timer. History has the true expiry.
		if err := tx.DeletePlaceholder(row); err != nil {
			return row, err
		}
	}
	isDuplicate, err := tx.HasMessage(row)
	if err != nil {
		return row, err
	}
	isMember := true
	var newcomers []profile.Fingerprint
	if view != nil {
		if isMember, newcomers, err = c.mergeView(tx, row, view, c.getArrivalTime(incoming), !isDuplicate); err == nil && !isMember && !isDuplicate && group.IsChange(received.Headers) {
			err = keepEarlyChange(tx, view)
		}
		if err == nil && isMember && !isDuplicate {
			err = recordSharedLocators(tx, view, received)
		}
		if err != nil {
			return row, err
		}
		recordGroupState(&row, &view.Group)
	}
	row.Details.IsFromNonMember = !isMember && !row.Outgoing
	isEmpty := row.Kind == store.KindShown && strings.TrimSpace(row.Text+row.Details.Quote) == "" && len(received.Attachments) == 0
	if isDuplicate || isEmpty {
		return row, tx.RevokeCancellation(row)
	}
	if err := errors.Join(c.resumeTimer(tx, &row, incoming), recordStampLead(tx, row)); err != nil {
		return row, err
	}
	if row.IsDeleted(row.StoredAt) {
		tombstone := newTombstone(row, row.MessageID)
		tombstone.From = row.From
		return row, errors.Join(c.InsertMessage(tx, &tombstone, nil), c.deleteRow(tx, tombstone))
	}
	var files []pgpmime.Attachment
	if row.Kind == store.KindShown {
		files = received.Attachments
	}
	if err := c.InsertMessage(tx, &row, files); err != nil {
		return row, err
	}
	if !row.Outgoing {
		return row, c.introduceUser(tx, row, newcomers)
	}
	recipients, unsent, err := c.readRecipients(tx, row, received.Message)
	if err == nil && setRecipients(&row, recipients) {
		err = tx.SetMessageContent(row)
	}
	if err != nil {
		return row, err
	}
	if err := c.recordWriting(tx, row, recipients, incoming.ArrivedAt); err != nil {
		return row, err
	}
	firstAddresses, err := c.readFirstAddresses(tx, row, received.To, view)
	omitted := c.readOmitted(received.Message)
	for _, recipient := range recipients {
		if err != nil || recipient == c.Fingerprint() {
			continue
		}
		var targets []profile.Address
		if !slices.Contains(unsent, recipient) {
			targets, err = listAssumedTargets(tx, recipient, firstAddresses[recipient])
		}
		targets = slices.DeleteFunc(targets, func(to profile.Address) bool { return slices.Contains(omitted, to) })
		delivery := ledger.AdoptSubmission(targets, row.From, c.Clock.Now())
		if received.Headers[HeaderDeliveryIDs] == "" && len(targets) > 0 {
			delivery.RecordReceipt(ledger.Receipt{Address: targets[0], SentAt: max(row.SentAt.Unix(), 1)}, c.Clock.Now())
		}
		err = cmp.Or(err, tx.PutDelivery(store.Delivery{DeliveryKey: store.DeliveryKey{Message: row.ID, Contact: recipient}, Delivery: delivery}))
	}
	return row, err
}

// listAssumedTargets returns the addresses to which a sibling has submitted a message for recipient. first is
// the start of the list that it has used, or empty.
func listAssumedTargets(tx *store.Tx, recipient profile.Fingerprint, first profile.Address) ([]profile.Address, error) {
	contact, _, err := tx.GetContact(recipient)
	if first != "" && slices.Index(contact.Addresses, first) != 0 {
		return []profile.Address{first}, err
	}
	return contact.Addresses, err
}

// readFirstAddresses returns the start of the relay list that a sibling has used for each recipient of
// row. to and view are from its mail. See addGroupHeaders for the members that it names otherwise.
func (c *Service) readFirstAddresses(tx *store.Tx, row store.Message, to []profile.Address, view *group.View) (map[profile.Fingerprint]profile.Address, error) {
	addresses := make(map[profile.Fingerprint]profile.Address)
	if view == nil && len(to) == 1 {
		addresses[row.Contact] = to[0]
	}
	if view == nil || group.GetRemovedMember(row.Details.Headers) != "" {
		return addresses, nil
	}
	for _, member := range view.Members {
		if public, err := c.findPublicIdentity(tx, member.Fingerprint); err != nil {
			return nil, err
		} else if !public.isOutdated {
			addresses[member.Fingerprint] = member.Address
		}
	}
	return addresses, nil
}

// maxBioSize is in bytes.
const maxBioSize = 2000

// HeaderAccountSync marks a mail from the user's own key whose attachment is the
// account state, as in the account record.
const HeaderAccountSync = "vostok-account-sync"

// HeaderContactSync marks a mail whose attachment is a JSON array of
// syncedContact. Its value is contactSyncFormat.
const HeaderContactSync = "vostok-contact-sync"

// HeaderRecipient holds the fingerprint of a one-to-one message's recipient.
const HeaderRecipient = "vostok-recipient"

// HeaderDeliveryIDs marks a message that was submitted with delivery IDs, if the sender's relay takes them.
const HeaderDeliveryIDs = "vostok-delivery-ids"
