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
		expected, err := rebuildState(reader, holder.Address)
		if err != nil {
			return false, err
		}
		actual := state{owner: holder.Address}
		err = actual.scanMessages(reader, 0, func(message Message) (bool, error) {
			actual.addTotals(message, 1)
			body, err := reader.GetBlob(message.blob)
			if size := int64(len(body) + len(message.keyPacket)); err == nil && size != message.Size {
				err = fmt.Errorf("message %d has %d bytes, expected %d", message.UID, size, message.Size)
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
