package mailbox

import (
	"fmt"

	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// Totals counts the contents of all mailboxes.
type Totals struct {
	// Accounts excludes deleted ones.
	Accounts int `json:"accounts"`
	Messages int `json:"messages"`
}

// Verify checks that every message has its body, and that every mailbox's state
// agrees with its messages.
func (s *Service) Verify(reader store.Reader) (totals Totals, err error) {
	err = s.accounts.Scan(reader, "", func(holder account.Account) (bool, error) {
		expected, err := s.loadState(reader, holder.Address)
		if err != nil {
			return false, err
		}
		actual := state{owner: holder.Address, tailUID: expected.tailUID}
		err = s.scanMessages(reader, &actual, 0, func(message Message, _ bool) (bool, error) {
			actual.addTotals(&message, 1)
			size, err := reader.GetBlobSize(message.blob)
			if end := message.getBlobEnd(); err == nil && (size < end || size > end && !message.isPacked) {
				err = fmt.Errorf("the blob of message %d has %d bytes, expected %d", message.UID, size, end)
			}
			return true, err
		})
		if err == nil && (actual.messageCount != expected.messageCount || actual.chatBytes != expected.chatBytes || actual.updateBytes != expected.updateBytes) {
			err = fmt.Errorf("found %d messages of %d bytes, expected %d of %d", actual.messageCount, actual.chatBytes+actual.updateBytes,
				expected.messageCount, expected.chatBytes+expected.updateBytes)
		}
		if err != nil {
			return false, fmt.Errorf("mailbox of %s: %w", holder.Address, err)
		}
		if holder.State != account.Deleted {
			totals.Accounts++
		}
		totals.Messages += actual.messageCount
		return true, nil
	})
	return totals, err
}
