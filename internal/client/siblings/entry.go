package siblings

import (
	"crypto/sha256"
	"errors"
	"slices"

	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// entry is an item with the row that it stands for. One of message, contact and group
// is set.
type entry struct {
	item        ledger.Item
	message     int64
	contact     profile.Fingerprint
	group       string
	isPostponed bool
	// isKnownToSibling means that the sibling has the message, in another state.
	isKnownToSibling bool
	// mayDiffer marks an item that a local deletion or expiry removes, so no digest covers it.
	mayDiffer bool
}

// listEntries returns the contacts, the groups, and then the messages in the order of
// their IDs. An item covers only what devices converge on, so not LastSeen.
func listEntries(tx *store.Tx) (entries []entry, err error) {
	policy, err := contacts.LoadAddressPolicy(tx)
	if err != nil {
		return nil, err
	}
	err = tx.ScanContacts(func(c store.Contact) error {
		fields := []any{"contact", c.Fingerprint, c.Version, c.NameRevision, c.Blocked, c.BlockRevision, c.DeletedAt.UnixMilli(), c.Name}
		// The items of all other contacts equal those of an earlier release.
		if hasReturned, isHidden := !c.DeletedAt.IsZero() && !c.IsDeleted(), !c.IsDeleted() && policy.IsHiddenFrom(c); hasReturned || isHidden {
			fields = append(fields, hasReturned, isHidden)
		}
		entries = append(entries, entry{item: ledger.NewItem(fields...), contact: c.Fingerprint})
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
		entries = append(entries, entry{item: newMessageItem(m), message: m.ID})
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

// listRevisions returns the entries for what those of listEntries do not cover: the certificate and
// the address of a contact, the amendments of a message, and cancelled messages.
func listRevisions(tx *store.Tx) (entries []entry, err error) {
	contactsErr := tx.ScanContacts(func(c store.Contact) error {
		entries = append(entries, entry{item: ledger.NewItem("certificate", sha256.Sum256(c.Certificate), c.Addresses), contact: c.Fingerprint})
		return nil
	})
	err = tx.ScanRevisedMessages(chat.AmendmentPrefixes, func(m store.Message) error {
		reactionTimes := make(map[profile.Fingerprint]int64)
		for user, reaction := range m.Details.Reactions {
			reactionTimes[user] = reaction.SentAt.UnixMilli()
		}
		item := ledger.NewItem("revision", m.Contact, m.Outgoing, m.MessageID, m.Kind, m.Details.EditedAt.UnixMilli(), reactionTimes)
		// A device that lacks an amendment also lacks its row, unless it shows that as a text.
		isUnappliedAmendment := m.Kind == store.KindShown && m.Details.EditedAt.IsZero() && len(reactionTimes) == 0 && m.ExpiresAt.IsZero()
		entries = append(entries, entry{item: item, message: m.ID, isKnownToSibling: true, mayDiffer: !isUnappliedAmendment})
		return nil
	})
	cancelled, cancelledErr := tx.ListCancelledMessages()
	for _, m := range cancelled {
		entries = append(entries, entry{item: ledger.NewItem("cancelled", m.Contact, m.MessageID), message: m.ID, mayDiffer: true})
	}
	return entries, errors.Join(contactsErr, cancelledErr, err)
}

// catalog is everything that a device compares.
type catalog struct{ entries, revisions []entry }

func loadCatalog(tx *store.Tx) (catalog, error) {
	entries, entriesErr := listEntries(tx)
	revisions, err := listRevisions(tx)
	return catalog{entries, revisions}, errors.Join(entriesErr, err)
}

// computeDigest leaves out the messages with an ID above lastID.
func computeDigest(tx *store.Tx, lastID int64) (*summary, error) {
	own, err := loadCatalog(tx)
	hashEntries := func(entries []entry) []byte {
		return newInventory(slices.DeleteFunc(entries, func(e entry) bool { return e.mayDiffer || e.message > lastID })).ComputeDigest()
	}
	placeholders, placeholdersErr := encodePlaceholders(tx)
	return &summary{Value: hashEntries(own.entries), Revisions: hashEntries(own.revisions), Placeholders: placeholders}, errors.Join(err, placeholdersErr)
}

// listMissing returns the entries of own that the inventory encoded lacks, except the messages with an ID above
// lastID, which the sibling fetches by itself. lacksItems reports whether that has items beyond own.
func listMissing(own []entry, encoded []byte, lastID int64) (missing []entry, lacksItems bool, err error) {
	theirs, err := ledger.ParseInventory(encoded)
	if err != nil {
		return nil, false, err
	}
	lacksItems = !newInventory(own).Includes(theirs)
	return slices.DeleteFunc(own, func(candidate entry) bool {
		return theirs.Contains(candidate.item) || candidate.message > lastID
	}), lacksItems, nil
}

// compareInventory is listMissing for both parts of the catalog, which it consumes.
func (c catalog) compareInventory(received summary, lastID int64) (missing []entry, lacksItems bool, err error) {
	if missing, lacksItems, err = listMissing(c.entries, received.Value, lastID); err != nil {
		return missing, lacksItems, err
	}
	isSentWhole := make(map[entry]bool)
	for _, whole := range missing {
		isSentWhole[entry{message: whole.message, contact: whole.contact}] = true
	}
	revisions, lacksRevisions, err := listMissing(c.revisions, received.Revisions, lastID)
	revisions = slices.DeleteFunc(revisions, func(e entry) bool { return isSentWhole[entry{message: e.message, contact: e.contact}] })
	return append(missing, revisions...), lacksItems || lacksRevisions, err
}
