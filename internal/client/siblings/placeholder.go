package siblings

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// A device that has deleted a message locally can only send a placeholder for it. That makes the
// digests equal, so each digest also lists its placeholders, for the siblings that have the messages.

func newMessageItem(m store.Message) ledger.Item {
	return ledger.NewItem("message", m.Contact, m.Outgoing, m.MessageID)
}

// encodePlaceholders returns the value of summary.Placeholders.
func encodePlaceholders(tx *store.Tx) ([]byte, error) {
	rows, err := tx.ListPlaceholders()
	items := make([]ledger.Item, len(rows))
	for index, row := range rows {
		items[index] = newMessageItem(row)
	}
	return ledger.NewInventory(items).Encode(), err
}

// answerPlaceholders sends the messages and the final tombstones that replace the placeholders of received.
func (s *Service) answerPlaceholders(ctx context.Context, received summary, sent *round) error {
	placeholders, err := ledger.ParseInventory(received.Placeholders)
	if err != nil || len(received.Placeholders) == 0 {
		return nil //nolint:nilerr // The fault is that of the mail.
	}
	entries, err := profile.Read(s.Profile, func(tx *store.Tx) ([]entry, error) { return listReplacements(tx, placeholders) })
	if err != nil {
		return err
	}
	return s.sendHistory(ctx, entries, sent)
}

func listReplacements(tx *store.Tx, placeholders ledger.Inventory) (entries []entry, err error) {
	var ids []int64
	err = tx.ScanMessageKeys(func(key store.Message) error {
		if placeholders.Contains(newMessageItem(key)) {
			ids = append(ids, key.ID)
		}
		return nil
	})
	for _, id := range ids {
		row, _, rowErr := tx.GetMessage(id)
		if err = errors.Join(err, rowErr); !row.IsLocalTombstone() {
			entries = append(entries, entry{item: newMessageItem(row), message: id})
		}
	}
	return entries, err
}

// deleteReplacedPlaceholders precedes the insertion of messages.
func deleteReplacedPlaceholders(tx *store.Tx, messages []historyMessage) (err error) {
	for _, message := range messages {
		if err == nil && !message.Details.IsPlaceholder {
			err = tx.DeletePlaceholder(message.buildRow(time.Time{}))
		}
	}
	return err
}
