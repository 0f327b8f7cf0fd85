package shutdown

import (
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/notice"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// The notice of a minimal relay has a date in the past, so that devices of every release move at once.

// buildAnnouncedDateKey has the date that a relay had announced before it became minimal ahead of that.
func buildAnnouncedDateKey() store.Key {
	return store.NewKey(tableState).AppendString("announced date")
}

// GetAnnouncedDate returns the closing date as the operator has last given it, or zero.
func GetAnnouncedDate(reader store.Reader) (time.Time, error) {
	value, found, err := reader.Get(buildAnnouncedDateKey())
	if err != nil {
		return time.Time{}, err
	} else if !found {
		return GetClosingDate(reader)
	}
	row := store.NewDecoder(value, 1)
	return row.ReadTime(), row.Finish()
}

// BuildClosedNotice returns announced as the notice of a relay that has stopped taking mail by now.
func BuildClosedNotice(announced api.ShutdownNotice, now time.Time) *api.ShutdownNotice {
	if now = now.UTC().Truncate(time.Second); announced.Date.IsZero() || announced.Date.After(now) {
		announced.Date, announced.AnnouncedAt = now, now
	}
	return &announced
}

// SaveClosedNotice makes closed the notice of the minimal relay that replaces source, without starting a mailing.
func SaveClosedNotice(source store.Reader, tx *store.Tx, closed *api.ShutdownNotice) error {
	tx.Set(store.NewKey(tableState), State{Notice: closed}.encode())
	saveDetails(tx, closed)
	date, err := GetAnnouncedDate(source)
	if !date.IsZero() {
		tx.Set(buildAnnouncedDateKey(), store.NewEncoder(1).PutTime(date).Bytes())
	}
	return err
}

// storeNextPage is mailNextPage for a minimal relay, whose addresses are retired and take nothing from the queue.
func (s *Service) storeNextPage(tx *store.Tx, state State) error {
	var owners []address.Address
	visitedCount := 0
	err := s.options.Accounts.Scan(tx, state.mailedThrough, func(holder account.Account) (bool, error) {
		if holder.State != account.Deleted {
			owners = append(owners, holder.Address)
		}
		state.mailedThrough = holder.Address
		visitedCount++
		return visitedCount < maxPageAccounts, nil
	})
	if err != nil {
		return err
	}
	state.IsMailing = visitedCount == maxPageAccounts
	domain, now, subscriberCount := s.options.Accounts.Domain(), s.options.Clock.Now(), 0
	text := notice.FormatClosed(domain, state.Notice)
	cleartext := notice.FormatMail(domain, state.Notice, now, text)
	for _, owner := range owners {
		messages := []mailbox.Imported{{Envelope: envelope.Envelope{Data: cleartext}, Received: now}}
		encrypted, encryptErr := s.EncryptForSubscriber(tx, owner, text)
		if encrypted != nil {
			messages = append(messages, mailbox.Imported{Envelope: envelope.Envelope{Data: encrypted}, Received: now})
			subscriberCount++
		}
		if _, err := s.options.Mailboxes.Import(tx, owner, messages); err != nil || encryptErr != nil {
			return errors.Join(encryptErr, err)
		}
		if subscriberCount == maxPageSubscribers {
			state.mailedThrough, state.IsMailing = owner, true
			break
		}
	}
	s.save(tx, state)
	return nil
}
