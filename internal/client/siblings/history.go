package siblings

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/outgoing"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/client/submit"
	"example.org/vostok/internal/format/pgpmime"
)

// The sizes are in bytes. A mail ends before the entry that would exceed maxMailSize, and a larger entry goes in fragments.
// After maxRoundSize the sibling has to ask again, so that its mailbox does not fill up.
const (
	maxMailSize  = 4 << 20
	maxRoundSize = 32 << 20
	// rowSize is about what a row takes beside its text.
	rowSize = 512
)

// maxFileCount leaves room for the document.
const maxFileCount = pgpmime.MaxAttachments - 1

// history is the first attachment of a mail. The files of its messages follow in order.
type history struct {
	Device   profile.DeviceID         `json:"device"`
	Contacts []outgoing.SyncedContact `json:"contacts,omitempty"`
	Groups   []*group.Group           `json:"groups,omitempty"`
	Messages []historyMessage         `json:"messages,omitempty"`
	// Timers is by chat. It has those of Groups that are on, of Contacts that were ever deleted, and of the chats of deleted Messages.
	Timers map[string]store.Timer `json:"timers,omitempty"`
	// Revisions are messages, without their files, that the sibling has in another state.
	Revisions []historyMessage `json:"revisions,omitempty"`
	// HasMore asks the sibling for another comparison.
	HasMore bool `json:"has_more,omitempty"`

	files      []pgpmime.Attachment
	size       int
	hasContact map[profile.Fingerprint]bool
	// groupsWithMembers has the IDs that addMembers has handled, also for the earlier mails of one call of sendHistory.
	groupsWithMembers []string
	// postponed has the entries that addEntry has left for the end.
	postponed []entry
}

// historyMessage is the part of a store.Message that is the same on every device.
type historyMessage struct {
	Contact   profile.Fingerprint  `json:"contact,omitempty"`
	Group     string               `json:"group,omitempty"`
	Outgoing  bool                 `json:"outgoing,omitempty"`
	MessageID string               `json:"message_id"`
	From      profile.Address      `json:"from,omitempty"`
	SentAt    time.Time            `json:"sent_at"`
	Text      string               `json:"text,omitempty"`
	Details   store.MessageDetails `json:"details,omitzero"`
	Kind      store.MessageKind    `json:"kind,omitempty"`
	Target    string               `json:"target,omitempty"`
	ExpiresAt time.Time            `json:"expires_at,omitzero"`
	// Deliveries has those that have not closed.
	Deliveries []historyDelivery `json:"deliveries,omitempty"`
	// Failure is the reason for a cancellation.
	Failure string `json:"failure,omitempty"`
	// StoredAt is that of the sending device, and zero for a tombstone.
	StoredAt time.Time `json:"stored_at,omitzero"`
}

// round is what a relay has accepted of the history that answers one request.
type round struct {
	Items []ledger.Item `json:"items,omitempty"`
	Size  int           `json:"size,omitempty"`
}

// addMail records the entries that were added to mail, except those that it has postponed.
func (r *round) addMail(mail history, entries []entry) {
	postponed := newInventory(mail.postponed)
	for _, added := range entries {
		if !postponed.Contains(added.item) {
			r.Items = append(r.Items, added.item)
		}
	}
	r.Size += mail.size
}

// sendHistory sends the entries that sent lacks, and adds them to it, also if a later mail fails.
func (s *Service) sendHistory(ctx context.Context, entries []entry, sent *round) error {
	sentItems := ledger.NewInventory(slices.Clone(sent.Items))
	entries = slices.DeleteFunc(entries, func(e entry) bool { return sentItems.Contains(e.item) })
	var groupsWithMembers []string
	for len(entries) > 0 && sent.Size < maxRoundSize {
		candidates := entries
		mail := history{Device: s.GetDeviceID(), Timers: make(map[string]store.Timer), hasContact: make(map[profile.Fingerprint]bool), groupsWithMembers: groupsWithMembers}
		err := s.Store.View(ctx, func(tx *store.Tx) error {
			for ; len(entries) > 0; entries = entries[1:] {
				if isAdded, err := mail.addEntry(tx, entries[0], s.Clock.Now()); err != nil || !isAdded {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		added := candidates[:len(candidates)-len(entries)]
		if entries = append(entries, mail.postponed...); mail.size == 0 {
			continue
		}
		// A sibling ignores the revisions and cancelled messages that it has deleted, so those alone start no round.
		mail.HasMore = sent.Size+mail.size >= maxRoundSize && slices.ContainsFunc(entries, func(e entry) bool { return !e.isKnownToSibling && !e.mayDiffer })
		// A refused mail fills no mailbox, and must not end the round.
		if err := s.submitHistory(ctx, mail); err == nil {
			sent.addMail(mail, added)
			groupsWithMembers = mail.groupsWithMembers
		} else if err := s.dropRefusal(err); err != nil {
			return err
		}
	}
	return nil
}

// submitHistory sends smaller fragments after a refusal, which the relay's size limit may have caused.
func (s *Service) submitHistory(ctx context.Context, mail history) error {
	document, err := json.Marshal(mail)
	if err != nil {
		return err
	}
	firstLimit, err := profile.Read(s.Profile, s.getMailSizeLimit)
	if err != nil {
		return err
	}
	size := len(document)
	for _, file := range mail.files {
		size += len(file.Data)
	}
	for limit := firstLimit; ; limit = max(min(limit, size)/2, minFragmentSize) {
		if size > limit || len(mail.files) > maxFileCount {
			err = s.submitFragments(ctx, document, mail.files, limit)
		} else {
			err = s.send(ctx, formatHistory, document, mail.files)
		}
		if !errors.Is(err, submit.ErrRefused) || min(limit, size) <= minFragmentSize {
			return err
		}
	}
}

// addEntry returns false if the mail is too full.
func (h *history) addEntry(tx *store.Tx, added entry, now time.Time) (bool, error) {
	switch {
	case h.size >= maxMailSize:
		return false, nil
	case added.contact != "":
		return true, h.addContact(tx, added.contact, true)
	case added.group != "":
		return true, h.addGroup(tx, added.group)
	}
	row, found, err := tx.GetMessage(added.message)
	isCancelled := row.Outgoing && row.From == ""
	if err != nil || !found || isCancelled && row.IsDeleted(now) {
		return true, err
	}
	message := historyMessage{Contact: row.Contact, Group: row.Group, Outgoing: row.Outgoing, MessageID: row.MessageID, From: row.From, SentAt: row.SentAt, Kind: store.KindTombstone}
	message.Details.IsPlaceholder, message.Details.IsDiscarded = row.IsLocalTombstone(), row.Details.IsDiscarded
	size := rowSize
	if !row.IsDeleted(now) {
		message.Kind, message.Text, message.Details, message.Target, message.ExpiresAt = row.Kind, row.Text, row.Details, row.Target, row.ExpiresAt
		message.StoredAt = row.StoredAt
		size += len(row.Text) + 2*len(row.Details.Recipients)
	} else if h.Timers[row.GetChat()], err = tx.GetTimer(row.GetChat()); err != nil { // The message may have announced the timer.
		return false, err
	}
	if added.isKnownToSibling {
		message.Details.Attachments = nil
		h.Revisions, h.size = append(h.Revisions, message), h.size+size
		return true, nil
	}
	deliveries, deliveriesSize, err := exportDeliveries(tx, row, now)
	if err != nil {
		return false, err
	}
	message.Deliveries, size = deliveries, size+deliveriesSize
	for _, attachment := range message.Details.Attachments {
		size += attachment.Size
	}
	fileCount := len(message.Details.Attachments)
	// A transfer of many fragments must not delay the other entries.
	if size > maxMailSize && !added.isPostponed {
		added.isPostponed = true
		h.postponed = append(h.postponed, added)
		return true, nil
	}
	if h.size > 0 && (h.size+size > maxMailSize || len(h.files)+fileCount > maxFileCount) {
		return false, nil
	}
	for index := range message.Details.Attachments {
		data, _, err := tx.GetAttachmentData(row.ID, index)
		if err != nil {
			return false, err
		}
		h.files = append(h.files, pgpmime.Attachment{FileName: "file", MediaType: "application/octet-stream", Data: data})
	}
	if isCancelled {
		message.Failure = row.Failure
	}
	h.Messages, h.size = append(h.Messages, message), h.size+size
	// No other mail may have told the sibling of the group.
	if isCancelled && !slices.ContainsFunc(h.Groups, func(state *group.Group) bool { return state.ID == row.Group }) {
		if err := h.addGroup(tx, row.Group); err != nil {
			return false, err
		}
	}
	// The contact brings its own LastSeen.
	if row.Outgoing && row.Group != "" {
		return true, h.addMembers(tx, row.Group)
	}
	return true, h.addContact(tx, row.Contact, false)
}

// addMembers adds the members of a group who have been seen, as they are once the user has written there.
func (h *history) addMembers(tx *store.Tx, id string) error {
	if slices.Contains(h.groupsWithMembers, id) {
		return nil
	}
	h.groupsWithMembers = append(h.groupsWithMembers, id)
	state, found, err := tx.GetGroup(id)
	if !found {
		return err
	}
	for _, member := range state.Members {
		contact, _, err := tx.GetContact(member.Fingerprint)
		if err == nil && !contact.LastSeen.IsZero() && contact.DeletedAt.IsZero() {
			err = h.addContact(tx, member.Fingerprint, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *history) addGroup(tx *store.Tx, id string) error {
	state, found, err := tx.GetGroup(id)
	if !found {
		return err
	}
	h.Groups, h.size = append(h.Groups, state), h.size+rowSize*len(state.Members)
	timer, err := tx.GetTimer(id)
	if timer.Seconds != 0 {
		h.Timers[id] = timer
	}
	return err
}

func (h *history) addContact(tx *store.Tx, fingerprint profile.Fingerprint, includesDeletion bool) error {
	if h.hasContact[fingerprint] {
		return nil
	}
	contact, found, err := tx.GetContact(fingerprint)
	if h.hasContact[fingerprint] = true; !found {
		return err
	}
	synced, size := outgoing.NewSyncedContact(contact), len(contact.Certificate)
	if includesDeletion {
		synced, size, err = outgoing.LoadSyncedContact(tx, contact)
	}
	if err == nil && !synced.DeletedAt.IsZero() {
		h.Timers[fingerprint.String()], err = tx.GetTimer(fingerprint.String())
	}
	h.Contacts, h.size = append(h.Contacts, synced), h.size+rowSize+2*size
	return err
}

// applyHistory stores the history in attachments, which incoming has brought or completed.
func (s *Service) applyHistory(tx *store.Tx, incoming *chat.IncomingMail, attachments []pgpmime.Attachment) error {
	var received history
	files := attachments[1:]
	if incoming.Err = json.Unmarshal(attachments[0].Data, &received); incoming.Err != nil || received.Device == s.GetDeviceID() {
		return nil //nolint:nilerr // The fault is that of the mail.
	}
	for _, message := range received.Messages {
		fileCount := len(message.Details.Attachments)
		if fileCount > len(files) {
			incoming.Err = fmt.Errorf("history from another device has %d more files, expected at least %d", len(files), fileCount)
			return nil
		}
		files = files[fileCount:]
	}
	if err := s.Outgoing.MergeContacts(tx, incoming, received.Contacts); err != nil {
		return err
	}
	for _, state := range received.Groups {
		if err := s.Chat.MergeSiblingGroup(tx, state, received.Timers); err != nil {
			return err
		}
	}
	if err := deleteReplacedPlaceholders(tx, received.Messages); err != nil {
		return err
	}
	if err := s.eraseDeletedChats(tx, incoming, received.Messages); err != nil {
		return err
	}
	convertExpiry, err := s.Chat.NewExpiryConverter(tx, incoming)
	if err != nil {
		return err
	}
	files = attachments[1:]
	for _, message := range received.Messages {
		fileCount := len(message.Details.Attachments)
		message.ExpiresAt = convertExpiry(message.ExpiresAt, message.Details.Timer)
		if err := s.insertMessage(tx, message, files[:fileCount]); err != nil {
			return err
		}
		files = files[fileCount:]
	}
	for _, message := range received.Revisions {
		message.ExpiresAt = convertExpiry(message.ExpiresAt, message.Details.Timer)
		if err := s.Chat.MergeSiblingRevision(tx, message.buildRow(s.Clock.Now())); err != nil {
			return err
		}
	}
	if err := s.Chat.MergeSiblingTimers(tx, received.Timers); err != nil {
		return err
	}
	if received.HasMore {
		return s.RequestComparison(tx)
	}
	return nil
}

// eraseDeletedChats leaves tombstones of the messages that precede this device's deletion of their contact.
func (s *Service) eraseDeletedChats(tx *store.Tx, incoming *chat.IncomingMail, messages []historyMessage) error {
	clockLag := incoming.ComputeClockLag()
	var deleted []profile.Fingerprint
	for _, message := range messages {
		if message.StoredAt.IsZero() {
			continue
		}
		isErased, err := s.Chat.EraseMissedMessage(tx, message.buildRow(s.Clock.Now()), message.StoredAt.Add(clockLag))
		if err != nil {
			return err
		}
		if isErased && !slices.Contains(deleted, message.Contact) {
			deleted = append(deleted, message.Contact)
		}
	}
	for _, contact := range deleted {
		if err := s.Chat.RepeatContactDeletion(tx, contact); err != nil {
			return err
		}
	}
	return nil
}

func (m historyMessage) buildRow(now time.Time) store.Message {
	row := store.Message{
		Contact: m.Contact, Group: m.Group, Outgoing: m.Outgoing, MessageID: m.MessageID, From: m.From,
		SentAt: m.SentAt, Text: m.Text, Details: m.Details, Kind: m.Kind, Target: m.Target,
		ExpiresAt: m.ExpiresAt, State: types.MessageStateReceived, StoredAt: now,
	}
	if row.Details.Attachments = nil; row.Outgoing {
		row.State = types.MessageStateSubmitted
	}
	if row.Outgoing && row.From == "" {
		row.State, row.Failure = types.MessageStateFailed, m.Failure
	}
	return row
}

func (s *Service) insertMessage(tx *store.Tx, message historyMessage, files []pgpmime.Attachment) error {
	row := message.buildRow(s.Clock.Now())
	for index, described := range message.Details.Attachments {
		files[index].FileName, files[index].MediaType = described.Name, described.MediaType
	}
	if err := tx.DeleteObsoleteDiscard(row); err != nil {
		return err
	}
	if err := s.Chat.InsertMessage(tx, &row, files); err != nil {
		return err
	}
	if row.ID == 0 {
		return errors.Join(tx.RevokeCancellation(row), s.Chat.MergeSiblingRevision(tx, row))
	}
	if err := adoptDeliveries(tx, row.ID, message.Deliveries, s.Clock.Now()); err != nil {
		return err
	}
	if row.Details.IsPlaceholder {
		return s.RequestComparison(tx)
	}
	if row.Kind != store.KindShown || row.IsDeleted(s.Clock.Now()) {
		return nil
	}
	if row.Outgoing {
		s.EmitOnCommit(tx, types.MessageSynced{Message: chat.NewMessage(row)})
	} else {
		s.EmitOnCommit(tx, types.MessageStored{Message: chat.NewMessage(row)})
	}
	return nil
}
