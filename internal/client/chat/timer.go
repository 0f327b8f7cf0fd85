package chat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/clock"
)

// Every message carries its chat's timer. A change is announced by a message with this header,
// which does not disappear itself.
const (
	headerContent      = "chat-content"
	contentTimerChange = "ephemeral-timer-changed"
	// headerTimerChangedAt shows which of two members has missed a change.
	headerTimerChangedAt = "vostok-timer-changed-at"
	// maxTimerTimestamp leaves room for later changes. A greater value of that header counts as one of Delta Chat's dates.
	maxTimerTimestamp = 1 << 46
)

func isTimerChange(row store.Message) bool {
	return row.Details.Headers[headerContent] == contentTimerChange
}

// computeExpiry starts the timer when the device stores a message.
func computeExpiry(row store.Message) time.Time {
	if row.Details.Timer == 0 || row.Kind == store.KindDeletion || row.Kind == store.KindHandshake || isTimerChange(row) || group.IsChange(row.Details.Headers) {
		return time.Time{}
	}
	return row.StoredAt.Add(time.Duration(row.Details.Timer) * time.Second)
}

// restoredDeviceStateName holds the ID of the device that a restore has created.
const restoredDeviceStateName = "restored_device"

// MarkRestored records that the profile was restored from a backup as the device id.
func MarkRestored(tx *store.Tx, id profile.DeviceID) error {
	return profile.SaveJSONState(tx, restoredDeviceStateName, string(id))
}

// resumeTimer backdates the expiry of row if another device had stored incoming before this one
// existed. A restored profile must not give it a second lifetime.
func (c *Service) resumeTimer(tx *store.Tx, row *store.Message, incoming *IncomingMail) error {
	if !incoming.IsAcknowledged || incoming.ArrivedAt.IsZero() || row.ExpiresAt.IsZero() || row.Kind != store.KindShown {
		return nil
	}
	if restored, err := profile.LoadJSONState[string](tx, restoredDeviceStateName); err != nil || restored != string(c.GetDeviceID()) {
		return err
	}
	stored, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	for _, device := range stored.State.Devices {
		if device.ID == c.GetDeviceID() && incoming.ArrivedAt.Before(device.LinkedAt.Time().Truncate(time.Second)) {
			row.ExpiresAt = row.ExpiresAt.Add(min(incoming.ArrivedAt.Sub(row.StoredAt), 0))
		}
	}
	return nil
}

// applyTimer adopts the timer of a new message from a member, unless its sender had not yet
// seen the latest change.
func applyTimer(tx *store.Tx, row store.Message) error {
	if row.Details.IgnoresTimer || row.Details.IsFromNonMember || row.Kind == store.KindHandshake || row.Kind == store.KindTombstone {
		return nil
	}
	stored, err := tx.GetTimer(row.GetChat())
	if err != nil {
		return err
	}
	if changedAt := row.Details.TimerChangedAt; row.Details.Stamp != 0 && changedAt > 0 && changedAt <= maxTimerTimestamp {
		// The sender dates a change above the previous one. In a tie, the shorter timer wins, and 0 is the longest.
		if cmp.Or(cmp.Compare(changedAt, stored.ChangedAt.UnixMilli()), cmp.Compare(stored.Seconds-1, row.Details.Timer-1)) <= 0 {
			return nil
		}
		return tx.PutTimer(row.GetChat(), store.Timer{Seconds: row.Details.Timer, ChangedAt: time.UnixMilli(changedAt)})
	}
	if changedAt := time.UnixMilli(row.Details.TimerChangedAt); row.Details.TimerChangedAt > 0 && !isTimerChange(row) {
		isNewer := changedAt.After(stored.ChangedAt) && !changedAt.After(row.StoredAt)
		if !stored.ChangedAt.IsZero() && (!isNewer || stored.Seconds == row.Details.Timer) {
			return nil
		}
		if !stored.ChangedAt.IsZero() {
			if isKnown, err := hasTimerNoticeSince(tx, row, changedAt); err != nil || isKnown {
				return err
			}
		}
		return tx.PutTimer(row.GetChat(), store.Timer{Seconds: row.Details.Timer, ChangedAt: clock.Earliest(changedAt, row.StoredAt)})
	}
	if !isTimerChange(row) {
		if isRevealed, err := revealsTimerChange(tx, row, stored); err != nil || !isRevealed {
			return err
		}
	}
	seenAt, err := findLatestSeenDate(tx, row)
	// A date from the future must not block later changes.
	changedAt := clock.Earliest(slices.MaxFunc([]time.Time{row.SentAt, seenAt}, time.Time.Compare), row.StoredAt)
	latest := changedAt
	if latest.Nanosecond() == 0 {
		latest = latest.Add(time.Second - time.Millisecond) // The fraction is unknown.
	}
	if err != nil || latest.Before(stored.ChangedAt) && !stored.ChangedAt.After(row.StoredAt) {
		return err
	}
	return tx.PutTimer(row.GetChat(), replaceTimer(stored, row.Details.Timer, clock.Earliest(changedAt, row.SortAt)))
}

// replaceTimer returns the timer that follows stored, dated at the latest of dates and above stored.
func replaceTimer(stored store.Timer, seconds uint32, dates ...time.Time) store.Timer {
	return store.Timer{Seconds: seconds, ChangedAt: slices.MaxFunc(append(dates, stored.ChangedAt.Add(time.Millisecond)), time.Time.Compare)}
}

// hasTimerNoticeSince reports whether the chat of row has a change to another timer that was made
// from changedAt to row.StoredAt. Timer.ChangedAt does not show that, because it is clamped to the
// device's clock.
func hasTimerNoticeSince(tx *store.Tx, row store.Message, changedAt time.Time) (bool, error) {
	rows, err := tx.ListChatRows(row.GetChat())
	var newest store.Message
	for _, notice := range rows {
		if !isTimerChange(notice) || notice.Details.IsFromNonMember || notice.Details.Timer == row.Details.Timer || notice.SentAt.After(row.StoredAt) {
			continue
		}
		if !notice.SentAt.Before(changedAt) {
			return true, err
		}
		if notice.ID > newest.ID {
			newest = notice
		}
	}
	// Delta Chat dates a change by its own clock, which may be slow.
	seenAt, seenErr := findLatestSeenDate(tx, newest)
	return !seenAt.Before(changedAt) && !seenAt.After(row.StoredAt), errors.Join(err, seenErr)
}

// discardedChangeStatePrefix and a fingerprint name the date, in Unix milliseconds, of the last change
// of the timer that a block of that contact has discarded.
const discardedChangeStatePrefix = "discarded_timer_change "

// followsDiscardedMessage reports whether a block has discarded a change of the timer
// between changedAt and row.
func followsDiscardedMessage(tx *store.Tx, row store.Message, changedAt time.Time) (bool, error) {
	discardedAt, err := profile.LoadJSONState[int64](tx, discardedChangeStatePrefix+row.GetChat())
	return discardedAt > max(changedAt.UnixMilli(), 0) && discardedAt <= row.SentAt.UnixMilli(), err
}

// revealsTimerChange reports whether row, which neither announces nor dates its timer, shows a change that the device
// has missed. Its sender may be the one who has missed a change, so it can only shorten the timer,
// unless the device has discarded their change. In a group, their changes apply in spite of a block.
func revealsTimerChange(tx *store.Tx, row store.Message, stored store.Timer) (bool, error) {
	if row.Group == "" && !row.Outgoing && row.Details.Timer != stored.Seconds {
		if isMissed, err := followsDiscardedMessage(tx, row, stored.ChangedAt); err != nil || isMissed {
			return isMissed, err
		}
	}
	if row.Details.Timer == 0 || stored.Seconds != 0 && row.Details.Timer >= stored.Seconds {
		return false, nil
	}
	if stored.ChangedAt.IsZero() {
		return true, nil
	}
	parents, err := tx.ListMessagesByID(row.GetChat(), row.Details.Previous)
	return row.Details.Previous != "" && len(parents) == 0, err
}

// MergeSiblingTimers adopts a sibling's newer timers, whose notices may be deleted. timers is by chat.
func (c *Service) MergeSiblingTimers(tx *store.Tx, timers map[string]store.Timer) error {
	for chat, timer := range timers {
		isContact, contactErr := tx.HasContact(profile.Fingerprint(chat))
		_, isGroup, groupErr := tx.GetGroup(chat)
		stored, err := tx.GetTimer(chat)
		if err = errors.Join(contactErr, groupErr, err); err == nil && (isContact || isGroup) && timer.ChangedAt.After(stored.ChangedAt) {
			err = tx.PutTimer(chat, timer)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// GetTimer returns the time after which new messages of a chat disappear, or 0.
func (c *Service) GetTimer(chat types.Chat) (time.Duration, error) {
	timer, err := profile.Read(c.Profile, func(tx *store.Tx) (store.Timer, error) { return tx.GetTimer(cmp.Or(chat.Group, chat.Contact.String())) })
	return time.Duration(timer.Seconds) * time.Second, err
}

// ValidateTimer checks the arguments of QueueTimerChange.
func ValidateTimer(chat types.Chat, duration time.Duration) error {
	if (chat.Contact == "") == (chat.Group == "") {
		return profile.NewArgumentError("a chat needs either a contact or a group")
	}
	if duration < 0 || duration%time.Second != 0 || duration/time.Second > math.MaxUint32 {
		return profile.NewArgumentError("timer is %v, expected 0 or a whole number of seconds", duration)
	}
	return nil
}

// QueueTimerChange makes the later messages of chat disappear from every member's devices, each
// duration after that device has stored them. A duration of 0 turns the timer off.
func (c *Service) QueueTimerChange(tx *store.Tx, chat types.Chat, duration time.Duration) error {
	row := store.Message{
		Contact: chat.Contact, Group: chat.Group, Text: fmt.Sprintf("Messages now disappear after %s.", clock.FormatDuration(duration)),
		Details: store.MessageDetails{Headers: map[string]string{headerContent: contentTimerChange}},
	}
	if duration == 0 {
		row.Text = "Messages no longer disappear."
	}
	stored, storedErr := tx.GetTimer(row.GetChat())
	// No device has dated Delta Chat's last change after the position of its notice.
	last, _, err := tx.GetLastShownMessage(row.GetChat())
	timer := replaceTimer(stored, uint32(duration/time.Second), c.Clock.Now(), last.SortAt.Add(time.Millisecond))
	row.SentAt = clock.Earliest(timer.ChangedAt, c.Clock.Now().Add(orderWindow)).Truncate(time.Millisecond)
	if err := errors.Join(storedErr, err, tx.PutTimer(row.GetChat(), timer)); err != nil {
		return err
	}
	return c.queueInChat(tx, &row, nil)
}

// DeleteExpiredMessages erases the messages that have expired, which no read returns anyway.
// It returns the next expiry, or the zero time.
func (c *Service) DeleteExpiredMessages(ctx context.Context) (next time.Time, err error) {
	if next, err = c.tombstoneExpiredRows(ctx); err == nil {
		err = c.Store.EraseDeletedContent(ctx)
	}
	return next, err
}

func (c *Service) tombstoneExpiredRows(ctx context.Context) (next time.Time, err error) {
	const batchSize = 256
	for {
		first, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.Message, error) { return tx.ListExpiringMessages(1) })
		if err != nil || len(first) == 0 {
			return time.Time{}, err
		}
		now := c.Clock.Now()
		if !first[0].IsDeleted(now) {
			return first[0].ExpiresAt, nil
		}
		err = c.Store.Update(ctx, func(tx *store.Tx) error {
			rows, err := tx.ListExpiringMessages(batchSize)
			for _, row := range rows {
				if err != nil || !row.IsDeleted(now) {
					continue
				}
				var isKept bool
				if isKept, err = c.keepUnsentMessage(tx, row.ID); err == nil && !isKept {
					err = c.deleteRow(tx, row)
					c.warnIfUnsent(tx, row)
				}
			}
			return err
		})
		if err != nil {
			return time.Time{}, err
		}
	}
}

func (c *Service) warnIfUnsent(tx *store.Tx, expired store.Message) {
	if expired.Outgoing && expired.From == "" {
		tx.OnCommit(func() { c.Logger.Warn("a message expired before it could be sent", "id", expired.ID) })
	}
}
