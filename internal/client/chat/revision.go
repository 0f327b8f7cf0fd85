package chat

import (
	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
)

// MergeSiblingRevision updates the stored copy of a message from a sibling's copy, which may reflect
// amendments that have expired since. It ignores a message that the device does not show.
func (c *Service) MergeSiblingRevision(tx *store.Tx, revision store.Message) error {
	rows, err := tx.ListMessagesByID(revision.GetChat(), revision.MessageID)
	for _, stored := range rows {
		if !hasSameAuthor(stored, revision) || stored.Kind != store.KindShown || stored.IsDeleted(c.Clock.Now()) {
			continue
		}
		switch revision.Kind {
		case store.KindEdit, store.KindReaction, store.KindDeletion:
			// A release without amendments has stored this one as a text.
			revision.ID = stored.ID
			if err := tx.ConvertToAmendment(revision); err != nil {
				return err
			}
			stored.Text = ""
			c.EmitOnCommit(tx, types.MessageDeleted{Message: NewMessage(stored)})
			return c.applyRow(tx, &revision)
		case store.KindShown:
			if c.amendMessage(&stored, listAppliedAmendments(revision)) {
				c.EmitOnCommit(tx, types.MessageChanged{Message: NewMessage(stored)})
				return tx.SetMessageContent(stored)
			}
		}
	}
	return err
}

// listAppliedAmendments returns an edit and reactions that give a message the state of shown.
func listAppliedAmendments(shown store.Message) (amendments []store.Message) {
	if editedAt := shown.Details.EditedAt; !editedAt.IsZero() {
		amendments = append(amendments, store.Message{Kind: store.KindEdit, Contact: shown.Contact, Outgoing: shown.Outgoing, Text: shown.Text, SentAt: editedAt})
	}
	for user, reaction := range shown.Details.Reactions {
		amendments = append(amendments, store.Message{Kind: store.KindReaction, Contact: user, Text: reaction.Text, SentAt: reaction.SentAt})
	}
	return amendments
}
