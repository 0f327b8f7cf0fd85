package chat

import (
	"bytes"
	"crypto/rand"
	"maps"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// headerMilliseconds refines Date, which cannot order the messages of one second.
const headerMilliseconds = "vostok-date-milliseconds"

// FilterRecipients returns those of recipients to whom the outgoing message may still go: none
// once it is deleted, superseded or expired, and nobody who is blocked or has left its group.
// An edit goes only to the recipients of its message.
// A recipient whose key has not arrived may get it.
func (c *Service) FilterRecipients(tx *store.Tx, message store.Message, recipients []profile.Fingerprint, now time.Time) (allowed []profile.Fingerprint, err error) {
	if message.IsDeleted(now) || message.Details.MayHaveExpired {
		return nil, nil
	}
	if isLate, err := isPastSendDeadline(tx, message, now); err != nil || isLate {
		return nil, err
	}
	if isSuperseded, err := c.isAmendmentSuperseded(tx, message); err != nil || isSuperseded {
		return nil, err
	}
	var state *group.Group
	if message.Group != "" {
		var found bool
		if state, found, err = tx.GetGroup(message.Group); err != nil || !found {
			return nil, err
		}
		if message.From == "" && group.IsChange(message.Details.Headers) && state.IsRemovedByOther(c.Fingerprint()) {
			return nil, nil
		}
	}
	if message.Kind == store.KindEdit {
		if recipients, err = filterEditRecipients(tx, message, state, recipients); err != nil {
			return nil, err
		}
	}
	for _, recipient := range recipients {
		// A removed member is told of the removal, and of nothing else.
		if state != nil && !state.HasMember(recipient) && recipient != group.GetRemovedMember(message.Details.Headers) {
			continue
		}
		contact, _, err := tx.GetContact(recipient)
		if err != nil {
			return nil, err
		}
		if !contact.Blocked {
			allowed = append(allowed, recipient)
		}
	}
	return allowed, nil
}

// Compose returns the content of an outgoing message that is not deleted, complete except
// for From. isRepeat says that it has been submitted before, or by another device: its
// recipients may then have missed all earlier gossip.
func (c *Service) Compose(tx *store.Tx, message store.Message, isRepeat bool) (pgpmime.Message, error) {
	content, err := c.composeForRecipients(tx, message, isRepeat)
	if err == nil {
		err = c.addRecipientMask(tx, &content, message)
	}
	return content, err
}

func (c *Service) composeForRecipients(tx *store.Tx, message store.Message, isRepeat bool) (pgpmime.Message, error) {
	content := pgpmime.Message{
		FromName: c.Name, MessageID: message.MessageID, Date: message.SentAt, EncryptedAt: c.Clock.Now(), Text: message.Text,
		InReplyTo: message.Details.Previous, Previous: message.Details.Previous, Timer: message.Details.Timer,
		Headers: map[string]string{headerMilliseconds: strconv.Itoa(message.SentAt.Nanosecond() / int(time.Millisecond))},
	}
	if changedAt := message.Details.TimerChangedAt; changedAt != 0 {
		content.Headers[headerTimerChangedAt] = strconv.FormatInt(changedAt, 10)
	}
	if stamp := message.Details.Stamp; stamp != 0 {
		content.Headers[headerStamp] = strconv.FormatInt(stamp, 10)
	}
	if err := encodeSendDeadline(tx, message, content.Headers); err != nil {
		return content, err
	}
	maps.Copy(content.Headers, message.Details.Headers)
	encodeAmendment(&content, message)
	for index := range message.Details.Attachments {
		file, err := ReadAttachment(tx, message, index)
		if err != nil {
			return content, err
		}
		content.Attachments = append(content.Attachments, pgpmime.Attachment{FileName: file.Name, MediaType: file.MediaType, Data: file.Data})
	}
	if message.Group != "" {
		return content, c.addGroupHeaders(tx, &content, message, isRepeat)
	}
	content.Headers[HeaderRecipient] = message.Contact.String()
	contact, _, err := tx.GetContact(message.Contact)
	content.To = contact.Addresses[:min(len(contact.Addresses), 1)]
	if err != nil || message.Kind != store.KindHandshake || len(content.To) == 0 {
		return content, err
	}
	// The recipient's own key shows that the step was written for them.
	key, err := c.ParseCertificate(contact)
	content.Gossip = []pgpmime.Gossip{{Address: content.To[0], Certificate: key}}
	return content, err
}

// selectStoredHeaders returns the headers of a sibling's message that Compose does not
// derive, so that this device can send it again.
func selectStoredHeaders(headers map[string]string) map[string]string {
	stored := maps.Clone(headers)
	maps.DeleteFunc(stored, func(name, _ string) bool {
		return !strings.HasPrefix(name, "secure-join") && name != headerContent && !group.IsChangeHeader(name)
	})
	return stored
}

// addGroupHeaders adds the group's state and the gossip that is due.
func (c *Service) addGroupHeaders(tx *store.Tx, content *pgpmime.Message, message store.Message, isRepeat bool) error {
	state, err := RequireGroup(tx, message.Group)
	if err != nil {
		return err
	}
	// The notice of a removal also goes to the removed member, who must learn no more.
	isRemoval := group.GetRemovedMember(message.Details.Headers) != ""
	if written := message.Details.GroupState; written != nil {
		state = written.Clone()
	}
	if self := state.FindMember(c.Fingerprint()); self != nil && self.Removed && !isRemoval && !state.IsRemovedByOther(self.Fingerprint) {
		// The departure must not precede what the user wrote as a member. The oldest timestamp undoes none.
		if hasLater, err := tx.HasLaterQueuedMessage(message); err != nil {
			return err
		} else if hasLater {
			self.Removed, self.ChangedAt = false, 0
		}
	}
	isGossiped := make(map[profile.Fingerprint]bool)
	for _, member := range message.Details.Gossip {
		isGossiped[member] = true
	}
	for index := range state.Members {
		member := &state.Members[index]
		if member.Fingerprint == c.Fingerprint() && !member.Removed {
			own, err := profile.GetOwnCertificate(tx)
			if err != nil {
				return err
			}
			member.Address = own.RelayList().Addresses[0]
			if err := addGossipPermission(tx, content, state); err != nil {
				return err
			}
			continue
		}
		if member.Removed && member.Address == "" {
			continue
		}
		public, err := c.selectIdentity(tx, message, state, *member)
		if err != nil {
			return err
		}
		if !public.isKnown && !member.Removed {
			content.Headers[group.HeaderLacksKeys] = "1"
		}
		isUpdated := public.address != "" && !member.Removed && !isRemoval
		if isUpdated || public.isOutdated {
			member.Address = public.address
		}
		if isUpdated && (isRepeat || message.Details.GossipsAll || isGossiped[member.Fingerprint]) {
			content.Gossip = append(content.Gossip, pgpmime.Gossip{Address: public.address, Certificate: public.certificate})
		}
	}
	state.EncodeHeaders(content)
	return nil
}

// planGossip decides which keys row carries, and stores state. The decision stays with the
// message, which is resent until it arrives, so no later message relies on a submission.
func (c *Service) planGossip(tx *store.Tx, row *store.Message, state *group.Group, isSmall bool) error {
	versions := make(map[profile.Fingerprint]uint32)
	for _, member := range state.ListMembers() {
		contact, found, err := tx.GetContact(member)
		if err != nil {
			return err
		}
		if found {
			versions[member] = contact.Version
		}
	}
	// A message may never arrive if it expires, or if it is too large for a mailbox. A reaction or an edit may go to some members only.
	isDurable := isSmall && row.Kind != store.KindReaction && row.Kind != store.KindEdit && row.ExpiresAt.IsZero() && group.GetRemovedMember(row.Details.Headers) == ""
	row.Details.Gossip, row.Details.GossipsAll = state.PlanGossip(versions, row.StoredAt, isDurable)
	return tx.PutGroup(state)
}

// certificateCache holds parsed certificates, so that a series of messages to a large group
// parses each once.
type certificateCache struct {
	mutex   sync.Mutex
	entries map[profile.Fingerprint]*cert.Certificate
	// validKeys has the last key of each contact that an encryption has succeeded with.
	validKeys map[profile.Fingerprint]string
}

// CanEncryptTo reports whether certificate has a usable encryption key at now. Only an
// encryption shows invalid key material, which would fail a mail for all its recipients.
func (c *Service) CanEncryptTo(certificate *cert.Certificate, now time.Time) bool {
	key, err := certificate.SelectEncryptionKey(now)
	if err != nil {
		return false
	}
	cache := &c.certificates
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.validKeys[certificate.Fingerprint()] == string(key.Fingerprint) {
		return true
	}
	if _, err := pgpmime.BuildKeyPacket(make([]byte, pgpmime.SessionKeySize), 1, key, rand.Reader); err != nil {
		return false
	}
	if cache.validKeys == nil {
		cache.validKeys = make(map[profile.Fingerprint]string)
	}
	cache.validKeys[certificate.Fingerprint()] = string(key.Fingerprint)
	return true
}

// ParseCertificate returns the parsed Certificate of contact.
func (c *Service) ParseCertificate(contact store.Contact) (*cert.Certificate, error) {
	cache := &c.certificates
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cached := cache.entries[contact.Fingerprint]; cached != nil && bytes.Equal(cached.Bytes(), contact.Certificate) {
		return cached, nil
	}
	parsed, err := cert.ParseTrusted(contact.Certificate)
	if err != nil {
		return nil, err
	}
	if cache.entries == nil || len(cache.entries) > 2*MaxGroupMembers { // A message also names the removed members.
		cache.entries = make(map[profile.Fingerprint]*cert.Certificate)
	}
	cache.entries[contact.Fingerprint] = parsed
	return parsed, nil
}
