package siblings

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// entry is an item with the row that it stands for. One of message, contact and group
// is set, and the times only with message.
type entry struct {
	item             ledger.Item
	message          int64
	contact          profile.Fingerprint
	group            string
	sentAt, storedAt time.Time
	isPostponed      bool
}

// listEntries returns the contacts, the groups, and then the messages in the order of
// their IDs. An item covers only what devices converge on, so not the time of a sighting.
func listEntries(tx *store.Tx) (entries []entry, err error) {
	err = tx.ScanContacts(func(c store.Contact) error {
		item := ledger.NewItem("contact", c.Fingerprint, c.Version, c.NameRevision, c.Blocked, c.BlockRevision, c.DeletedAt.UnixMilli(), c.Name)
		entries = append(entries, entry{item: item, contact: c.Fingerprint})
		return nil
	})
	if err != nil {
		return nil, err
	}
	groups, err := tx.ListGroups()
	if err != nil {
		return nil, err
	}
	for _, state := range groups {
		entries = append(entries, entry{item: ledger.NewItem("group", state.ID, state.ListMembers(), state.Name), group: state.ID})
	}
	err = tx.ScanMessageKeys(func(m store.Message) error {
		item := ledger.NewItem("message", m.Contact, m.Outgoing, m.MessageID)
		entries = append(entries, entry{item: item, message: m.ID, sentAt: m.SentAt, storedAt: m.StoredAt})
		return nil
	})
	return entries, err
}

func newInventory(entries []entry) ledger.Inventory {
	items := make([]ledger.Item, len(entries))
	for index, entry := range entries {
		items[index] = entry.item
	}
	return ledger.NewInventory(items)
}

// computeDigest leaves out the messages that were sent after cutoff.
func computeDigest(tx *store.Tx, cutoff time.Time) ([]byte, error) {
	entries, err := listEntries(tx)
	return newInventory(slices.DeleteFunc(entries, func(e entry) bool { return e.sentAt.After(cutoff) })).ComputeDigest(), err
}
