package chat

import (
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// addLateMembers gives the unsubmitted messages of the group id to those of added whose addition precedes them. The
// device had not read it, as when it was offline.
func (c *Service) addLateMembers(tx *store.Tx, id string, added []group.Member) error {
	rows, err := tx.ListUnsubmittedMessages(id)
	if err != nil || len(rows) == 0 {
		return err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	lateRecipients := make(map[string][]profile.Fingerprint) // by Message-ID
	for _, row := range rows {
		// An amendment follows its message. The notice of a removal has a list of members without the new ones.
		recipients := lateRecipients[row.Target]
		if row.Kind == store.KindShown && row.Details.GroupState == nil {
			for _, member := range added {
				contact, _, err := tx.GetContact(member.Fingerprint)
				if err != nil {
					return err
				}
				// A relay's clock dates the addition.
				if !contact.Blocked && member.Fingerprint != c.Fingerprint() && member.ChangedAt <= row.SentAt.Add(stored.Progress.ClockOffset).Unix() {
					recipients = append(recipients, member.Fingerprint)
				}
			}
			lateRecipients[row.MessageID] = recipients
		}
		if err := c.addRecipients(tx, row, recipients); err != nil {
			return err
		}
	}
	return nil
}

// addRecipients extends the recipients of row, which is not submitted.
func (c *Service) addRecipients(tx *store.Tx, row store.Message, added []profile.Fingerprint) (err error) {
	if len(added) == 0 {
		return nil
	}
	for _, recipient := range added {
		err = errors.Join(err, tx.AddDelivery(row.ID, recipient))
		if prefix := getRecipientPrefix(recipient); row.Details.Recipients != nil {
			row.Details.Recipients = slices.Concat(row.Details.Recipients, prefix[:])
		}
	}
	return errors.Join(err, tx.SetMessageContent(row), c.recordWriting(tx, row, added, time.Time{}))
}
