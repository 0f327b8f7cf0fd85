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
			writtenAt := c.estimateWritingTime(row, stored.Progress.ClockOffset)
			for _, member := range added {
				contact, _, err := tx.GetContact(member.Fingerprint)
				if err != nil {
					return err
				}
				// Delta Chat dates an addition by its own clock, or not at all, so it also must have arrived before. In a tie, the member gets nothing.
				if !contact.Blocked && member.Fingerprint != c.Fingerprint() && max(member.ChangedAt, member.Origin.StoredAt) < writtenAt.Unix() {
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

// estimateWritingTime returns when row was queued, by the relays' clocks, or zero if that is unknown. The device's clock may have
// been wrong then, so it subtracts the row's age from the present. storedOffset counts only if no relay has told its time.
func (c *Service) estimateWritingTime(row store.Message, storedOffset time.Duration) time.Time {
	age := c.Clock.Now().Sub(row.StoredAt)
	if uptime, written := c.Clock.ReadUptime(), row.Details.UptimeAtWriting; uptime.BootID != "" && uptime.BootID == written.BootID {
		age = uptime.Elapsed - written.Elapsed
	}
	if age < 0 {
		return time.Time{}
	}
	if relayTimes := c.listRelayTimes(); len(relayTimes) > 0 {
		return slices.MinFunc(relayTimes, time.Time.Compare).Add(-age)
	}
	return c.Clock.Now().Add(min(storedOffset, 0) - age)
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
