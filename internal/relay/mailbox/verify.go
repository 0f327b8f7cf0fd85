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
		expected, err := s.openMailbox(reader, holder.Address)
		if err != nil {
			return false, err
		}
		// The scan must find the messages that the header does not count, too.
		var actual header
		err = s.scanMessages(reader, handle{&header{tailUID: expected.tailUID, messageCount: 1}, holder.Address}, 0, func(message *Message) (bool, error) {
			if actual.addTotals(message, 1); message.UID < expected.firstUID || message.UID >= expected.nextUID {
				return false, fmt.Errorf("message %d is outside the UIDs from %d to before %d", message.UID, expected.firstUID, expected.nextUID)
			}
			return true, verifyBody(reader, message)
		})
		if err == nil && (actual.messageCount != expected.messageCount || actual.chatBytes != expected.chatBytes || actual.updateBytes != expected.updateBytes) {
			err = fmt.Errorf("found %d messages of %d bytes, expected %d of %d", actual.messageCount, actual.chatBytes+actual.updateBytes,
				expected.messageCount, expected.chatBytes+expected.updateBytes)
		}
		if err == nil {
			err = verifyFetchedIndex(reader, expected)
		}
		if err != nil {
			return false, fmt.Errorf("mailbox of %s: %w", holder.Address, err)
		}
		if holder.State != account.Deleted {
			totals.Accounts++
		}
		totals.Messages += int(actual.messageCount)
		return true, nil
	})
	return totals, err
}

func verifyFetchedIndex(reader store.Reader, expected handle) error {
	idCount := 0
	err := scanFetchedRows(reader, handle{&header{fetchedIDCount: 1}, expected.owner}, 0, func(_ []byte, _ weekNumber, row fetchedRow) (bool, error) {
		idCount += row.countIDs()
		return true, nil
	})
	if err == nil && idCount != int(expected.fetchedIDCount) {
		err = fmt.Errorf("found %d fetched IDs, expected %d", idCount, expected.fetchedIDCount)
	}
	return err
}

func verifyBody(reader store.Reader, message *Message) error {
	if message.hasPackLocation() {
		blob, _, keyPacket, err := locateSlice(reader, message)
		if err != nil {
			return fmt.Errorf("message %d: %w", message.UID, err)
		}
		if size, err := reader.GetBlobSize(blob); err != nil {
			return err
		} else if size < int64(keyPacket.end) {
			return fmt.Errorf("the pack of message %d has %d bytes, expected at least %d", message.UID, size, keyPacket.end)
		} else if !message.hasBodyBlob() {
			return nil
		}
	}
	size, err := reader.GetBlobSize(message.blob)
	if err == nil && size != message.getBodySize() {
		err = fmt.Errorf("the blob of message %d has %d bytes, expected %d", message.UID, size, message.getBodySize())
	}
	return err
}
