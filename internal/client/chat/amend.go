package chat

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// An amendment is a hidden message that edits, deletes or reacts to another. It is stored
// like any message, and applied when both are there, so their order of arrival makes no
// difference. The formats are Delta Chat's.
const (
	headerEdit   = "chat-edit"
	headerDelete = "chat-delete"
	// Delta Chat sends a large file as a second mail, whose Message-ID then stands for both.
	headerFileID = "chat-post-message-id"
	headerIsFile = "chat-is-post-message"

	editPrefix   = "✏️"
	deletionText = "🚮"

	// maxReactionSize is in bytes, and fits any emoji.
	maxReactionSize = 64
	// maxDeletionCount bounds the tombstones that one message creates.
	maxDeletionCount = 10_000
)

// AmendmentPrefixes start the texts that a release without amendments shows for an edit and a deletion.
var AmendmentPrefixes = [2]string{editPrefix, deletionText}

// ErrNotOwnMessage means that an edit names a message that the user did not write.
var ErrNotOwnMessage = errors.New("only your own messages can be edited")

// decodeAmendment sets the Kind and the Target of row.
func decodeAmendment(row *store.Message, content pgpmime.Message) {
	edited, deleted := pgpmime.SplitMessageIDs(content.Headers[headerEdit]), pgpmime.SplitMessageIDs(content.Headers[headerDelete])
	switch files := pgpmime.SplitMessageIDs(content.Headers[headerFileID]); {
	case len(edited) > 0:
		row.Kind, row.Target, row.Text = store.KindEdit, edited[0], strings.TrimPrefix(row.Text, editPrefix)
	case len(deleted) > 0:
		row.Kind, row.Target, row.Text = store.KindDeletion, strings.Join(deleted[:min(len(deleted), maxDeletionCount)], " "), ""
	case content.IsReaction && content.InReplyTo != "":
		row.Kind, row.Target, row.Text = store.KindReaction, content.InReplyTo, truncateText(normalizeReaction(row.Text), maxReactionSize)
	case len(files) > 0 && files[0] != row.MessageID:
		row.Target = files[0]
	}
}

func encodeAmendment(content *pgpmime.Message, row store.Message) {
	switch row.Kind {
	case store.KindEdit:
		content.Headers[headerEdit], content.Text = "<"+row.Target+">", editPrefix+row.Text
	case store.KindDeletion:
		content.Headers[headerDelete], content.Text = "<"+row.Target+">", deletionText
	case store.KindReaction:
		content.IsReaction, content.InReplyTo = true, row.Target
	}
}

func normalizeReaction(text string) string { return strings.Join(strings.Fields(text), " ") }

func hasSameAuthor(first, second store.Message) bool {
	return first.Outgoing == second.Outgoing && first.Contact == second.Contact
}

// getReferenceID returns the Message-ID by which amendments name a shown row.
func getReferenceID(row store.Message) string {
	if row.Target != "" {
		return row.Target
	}
	return row.MessageID
}

// InsertMessage stores row of any kind with its files, and applies its timer and the
// amendments that concern it. It sets row.ID, which stays 0 for a duplicate.
func (c *Service) InsertMessage(tx *store.Tx, row *store.Message, files []pgpmime.Attachment) (err error) {
	if row.SortAt, err = computeSortTime(tx, *row); err != nil {
		return err
	}
	if err := insertRow(tx, row, files); err != nil || row.ID == 0 {
		return err
	}
	if err := errors.Join(moveSuccessors(tx, *row), applyTimer(tx, *row)); err != nil {
		return err
	}
	return c.applyRow(tx, row)
}

// applyRow applies a stored amendment, or the amendments of a stored shown row.
func (c *Service) applyRow(tx *store.Tx, row *store.Message) error {
	if !row.ExpiresAt.IsZero() {
		tx.Notify(store.TopicChat)
	}
	switch row.Kind {
	case store.KindDeletion:
		for messageID := range strings.FieldsSeq(row.Target) {
			if err := c.deleteForEveryone(tx, *row, messageID); err != nil {
				return err
			}
		}
	case store.KindEdit, store.KindReaction:
		return c.applyAmendments(tx, row, row.Target)
	case store.KindShown:
		return c.applyAmendments(tx, row, getReferenceID(*row))
	}
	return nil
}

// applyAmendments brings the messages under referenceID up to date after the insertion of
// newRow, which it updates too.
func (c *Service) applyAmendments(tx *store.Tx, newRow *store.Message, referenceID string) error {
	referring, err := tx.ListReferringMessages(newRow.GetChat(), referenceID)
	if err != nil || len(referring) == 0 {
		return err
	}
	targets, err := tx.ListMessagesByID(newRow.GetChat(), referenceID)
	if err != nil {
		return err
	}
	if newRow.Target != "" && slices.ContainsFunc(targets, func(target store.Message) bool {
		return target.Kind == store.KindTombstone && !target.Details.IsPlaceholder && hasSameAuthor(target, *newRow)
	}) && newRow.Kind != store.KindReaction {
		newRow.Kind = store.KindTombstone
		return tx.TombstoneMessage(*newRow)
	}
	for _, target := range slices.Concat(targets, referring) {
		if target.Kind != store.KindShown || !c.amendMessage(&target, referring) {
			continue
		}
		if err := tx.SetMessageContent(target); err != nil {
			return err
		}
		if target.ID == newRow.ID {
			*newRow = target
		} else {
			c.EmitOnCommit(tx, types.MessageChanged{Message: NewMessage(target)})
		}
	}
	return nil
}

// amendMessage applies to target the newest of the edits and reactions in referring.
func (c *Service) amendMessage(target *store.Message, referring []store.Message) (isChanged bool) {
	// Of a text and its separate file, the text gets the edits and the file the reactions.
	hasSeparateText := slices.ContainsFunc(referring, func(row store.Message) bool {
		return row.Kind == store.KindShown && row.ID != target.ID && hasSameAuthor(row, *target)
	})
	details := &target.Details
	for _, amendment := range referring {
		user := amendment.Contact
		if amendment.Outgoing {
			user = c.Fingerprint()
		}
		switch previous := details.Reactions[user]; {
		case amendment.Kind == store.KindEdit && hasSameAuthor(amendment, *target) && !hasSeparateText && !amendment.SentAt.Before(details.EditedAt):
			isChanged = isChanged || target.Text != amendment.Text || !amendment.SentAt.Equal(details.EditedAt)
			target.Text, details.EditedAt = amendment.Text, amendment.SentAt
		case amendment.Kind == store.KindReaction && target.Target == "" && !amendment.SentAt.Before(previous.SentAt):
			if details.Reactions == nil {
				details.Reactions = make(map[profile.Fingerprint]store.Reaction)
			}
			isChanged = isChanged || previous.Text != amendment.Text || !previous.SentAt.Equal(amendment.SentAt)
			details.Reactions[user] = store.Reaction{Text: amendment.Text, SentAt: amendment.SentAt}
		}
	}
	return isChanged
}

// isAmendmentSuperseded reports whether the user has replaced the outgoing edit or reaction row with
// a later one. Delta Chat applies them in their order of arrival.
func (c *Service) isAmendmentSuperseded(tx *store.Tx, row store.Message) (bool, error) {
	if row.Kind != store.KindEdit && row.Kind != store.KindReaction {
		return false, nil
	}
	targets, err := tx.ListMessagesByID(row.GetChat(), row.Target)
	return slices.ContainsFunc(targets, func(target store.Message) bool {
		if row.Kind == store.KindEdit {
			return target.Outgoing && target.Details.EditedAt.After(row.SentAt)
		}
		return target.Details.Reactions[c.Fingerprint()].SentAt.After(row.SentAt)
	}), err
}

// deleteByReference deletes the message under referenceID that has the author and the chat of
// template. If it has not arrived, a tombstone awaits it.
func (c *Service) deleteByReference(tx *store.Tx, template store.Message, referenceID string) error {
	targets, err := tx.ListMessagesByID(template.GetChat(), referenceID)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(targets, func(target store.Message) bool { return hasSameAuthor(target, template) }); index >= 0 {
		return c.deleteRow(tx, targets[index])
	}
	tombstone := newTombstone(template, referenceID)
	if _, _, err := tx.InsertMessage(tombstone); err != nil {
		return err
	}
	return c.deleteRow(tx, tombstone)
}

// newTombstone returns a tombstone for messageID with the author, the chat and the times of template.
func newTombstone(template store.Message, messageID string) store.Message {
	tombstone := store.Message{
		Kind: store.KindTombstone, MessageID: messageID, Contact: template.Contact, Group: template.Group, Outgoing: template.Outgoing,
		State: types.MessageStateReceived, SentAt: template.SentAt, StoredAt: template.StoredAt, SortAt: template.SortAt,
	}
	if tombstone.Outgoing {
		tombstone.State = types.MessageStateSubmitted
	}
	return tombstone
}

// deleteRow leaves a tombstone of row, and of its author's rows that hold its text.
func (c *Service) deleteRow(tx *store.Tx, row store.Message) error {
	referring, err := tx.ListReferringMessages(row.GetChat(), row.MessageID)
	if err != nil {
		return err
	}
	for _, next := range append(referring, row) {
		if (next.Kind == store.KindTombstone && !next.IsLocalTombstone()) || (next.ID != row.ID && (next.Kind == store.KindDeletion || !hasSameAuthor(next, row))) {
			continue
		}
		if err := tx.TombstoneMessage(next); err != nil {
			return err
		}
		if next.Kind != store.KindShown {
			continue
		}
		if err := forgetGossip(tx, next); err != nil {
			return err
		}
		next.Text, next.Details = "", store.MessageDetails{}
		c.EmitOnCommit(tx, types.MessageDeleted{Message: NewMessage(next)})
	}
	return nil
}

// forgetGossip makes the next group message carry the keys of a deleted one, which may not
// have arrived.
func forgetGossip(tx *store.Tx, deleted store.Message) error {
	if !deleted.Details.GossipsAll && len(deleted.Details.Gossip) == 0 {
		return nil
	}
	state, found, err := tx.GetGroup(deleted.Group)
	if err != nil || !found {
		return err
	}
	state.GossipedAt = 0
	return tx.PutGroup(state)
}

// QueueAmendment saves an amendment of the message with the given ID. text has passed
// ValidateEdit, is the result of ParseReaction, or is empty for a deletion.
func (c *Service) QueueAmendment(tx *store.Tx, id int64, kind store.MessageKind, text string) error {
	row, err := c.buildAmendment(tx, id, kind, text)
	if err == nil && kind == store.KindEdit {
		err = c.recordEarlyEdit(tx, id)
	} else if err == nil && kind == store.KindDeletion {
		err = c.checkRemovalAnnounced(tx, id)
	}
	if err != nil {
		return err
	}
	return c.queueInChat(tx, &row, nil)
}

func (c *Service) buildAmendment(tx *store.Tx, id int64, kind store.MessageKind, text string) (store.Message, error) {
	target, err := c.requireMessage(tx, id)
	if err == nil && kind == store.KindEdit && !target.Outgoing {
		err = ErrNotOwnMessage
	}
	row := store.Message{Kind: kind, Target: getReferenceID(target), Text: text, Group: target.Group}
	if row.Group == "" {
		row.Contact = target.Contact
	}
	// Amendments are ordered by their dates, and the previous one may be from a fast clock.
	switch kind {
	case store.KindEdit:
		row.SentAt, row.ExpiresAt = target.Details.EditedAt.Add(time.Millisecond), target.ExpiresAt
	case store.KindReaction:
		row.SentAt, row.ExpiresAt = target.Details.Reactions[c.Fingerprint()].SentAt.Add(time.Millisecond), target.ExpiresAt
	}
	if target.From == "" {
		row.Details.UptimeAtExpiry = target.Details.UptimeAtExpiry
	}
	return row, err
}

// ValidateEdit checks the new text of a message.
func ValidateEdit(text string) error { return validateText(text, false) }

// ParseReaction returns the normal form of a reaction. An empty one withdraws the previous.
func ParseReaction(text string) (string, error) {
	reaction := normalizeReaction(text)
	if reaction != truncateText(reaction, maxReactionSize) {
		return "", profile.NewArgumentError("reaction must be UTF-8 of at most %d bytes", maxReactionSize)
	}
	return reaction, nil
}

// DeleteOnThisDevice erases the message with the given ID, and tells nobody.
func (c *Service) DeleteOnThisDevice(tx *store.Tx, id int64) error {
	row, err := c.requireMessage(tx, id)
	if err := cmp.Or(err, c.checkRemovalAnnounced(tx, id)); err != nil {
		return err
	}
	return c.deleteLocally(tx, row)
}

// checkRemovalAnnounced refuses the deletion of the user's notice of a removal or a departure while someone may lack
// it whom no later message tells: a deleted message is not sent.
func (c *Service) checkRemovalAnnounced(tx *store.Tx, id int64) error {
	notice, _, err := tx.GetMessage(id)
	removed := group.GetRemovedMember(notice.Details.Headers)
	if err != nil || !notice.Outgoing || removed == "" {
		return err
	}
	unconfirmed, err := tx.ListUnconfirmedRecipients(id)
	if err == nil && (notice.State == types.MessageStateQueued || slices.Contains(unconfirmed, removed) || removed == c.Fingerprint() && len(unconfirmed) > 0) {
		return profile.NewArgumentError("message %d tells the group of the removal of a member, and can be deleted once it is delivered", id)
	}
	return err
}

// deleteShownParts is deleteByReference, and returns the shown rows that it has deleted: the message
// and its separate text.
func (c *Service) deleteShownParts(tx *store.Tx, template store.Message, referenceID string) ([]store.Message, error) {
	targets, targetsErr := tx.ListMessagesByID(template.GetChat(), referenceID)
	referring, err := tx.ListReferringMessages(template.GetChat(), referenceID)
	if err := errors.Join(targetsErr, err); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.Concat(targets, referring), func(part store.Message) bool {
		return part.Kind != store.KindShown || !hasSameAuthor(part, template)
	}), c.deleteByReference(tx, template, referenceID)
}

// deleteForEveryone applies deletion to one of its targets.
func (c *Service) deleteForEveryone(tx *store.Tx, deletion store.Message, referenceID string) error {
	parts, err := c.deleteShownParts(tx, deletion, referenceID)
	for _, part := range parts {
		if err == nil {
			err = contacts.WithdrawStrangerMessage(tx, part)
		}
	}
	return err
}

// deleteLocally deletes a shown row on this device only.
func (c *Service) deleteLocally(tx *store.Tx, row store.Message) error {
	parts, err := c.deleteShownParts(tx, row, getReferenceID(row))
	for _, part := range parts {
		if err == nil {
			err = tx.SetMessageContent(store.Message{ID: part.ID, Details: store.MessageDetails{IsDeletedLocally: true}})
		}
	}
	return err
}
