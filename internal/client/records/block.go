package records

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// ReadExclusions returns a state that has only the address book's blocks and deletions.
func ReadExclusions(tx *store.Tx) (*account.State, error) {
	state := &account.State{}
	return state, tx.ScanBlockEdits(func(contact store.Contact) error {
		if contact.BlockRevision != 0 {
			state.Blocks = append(state.Blocks, account.Block{Contact: contact.Fingerprint, Revision: contact.BlockRevision, IsBlocked: contact.Blocked})
		}
		if !contact.DeletedAt.IsZero() {
			deletion := account.Block{Contact: contact.Fingerprint, Revision: contact.DeletedAt.UnixMilli(), IsBlocked: contact.IsDeleted()}
			if !deletion.IsBlocked {
				deletion.Revision++
			}
			state.Deletions = append(state.Deletions, deletion)
		}
		return nil
	})
}

// ScanContactsWithExclusions is Tx.ScanContacts with the blocks and deletions of the account
// state applied, which the address book lacks until a sibling's mail arrives.
func (c *Service) ScanContactsWithExclusions(tx *store.Tx, visit func(store.Contact) error) error {
	stored, err := LoadAccount(tx)
	if err != nil {
		return err
	}
	blocks, deletions := indexByContact(stored.State.Blocks), indexByContact(stored.State.Deletions)
	if err := dropUndoneDeletions(tx, deletions); err != nil {
		return err
	}
	return tx.ScanContacts(func(row store.Contact) error {
		if block := blocks[row.Fingerprint]; block.Overrides(row.BlockRevision) {
			row.Blocked, row.BlockRevision = block.IsBlocked, block.Revision
		}
		applyDeletion(&row, deletions[row.Fingerprint])
		return visit(row)
	})
}

// dropUndoneDeletions removes those that precede a message in the contact's chat.
func dropUndoneDeletions(tx *store.Tx, deletions map[cert.Fingerprint]account.Block) error {
	for contact, deletion := range deletions {
		last, found, err := tx.GetLastShownMessage(contact.String())
		if err != nil {
			return err
		}
		if found && last.StoredAt.UnixMilli() > deletion.Revision {
			delete(deletions, contact)
		}
	}
	return nil
}

// applyDeletion reports whether deletion is new to contact, who has not been seen since.
func applyDeletion(contact *store.Contact, deletion account.Block) (isApplied bool) {
	deletedAt := time.UnixMilli(deletion.Revision)
	if isApplied = deletion.IsBlocked && deletedAt.After(contact.DeletedAt) && !contact.LastSeen.After(deletedAt); isApplied {
		contact.DeletedAt = deletedAt
		contact.ClearLastSeen()
	}
	return isApplied
}

func indexByContact(blocks []account.Block) map[cert.Fingerprint]account.Block {
	index := make(map[cert.Fingerprint]account.Block, len(blocks))
	for _, block := range blocks {
		index[block.Contact] = block
	}
	return index
}

// ListUnadoptedBlocks returns the contacts whose block the account state changes, with that change. That includes
// the deletions that precede every linked device, since no sibling can confirm those to a restored profile.
func ListUnadoptedBlocks(tx *store.Tx) (changed []store.Contact, err error) {
	stored, err := LoadAccount(tx)
	if err != nil {
		return nil, err
	}
	blocks, deletions := indexByContact(stored.State.Blocks), indexByContact(stored.State.Deletions)
	maps.DeleteFunc(deletions, func(_ cert.Fingerprint, deletion account.Block) bool {
		return !deletion.IsBlocked || slices.ContainsFunc(stored.State.Devices, func(device account.Device) bool {
			return stored.State.IsLinked(device) && !device.Reserved && int64(device.LinkedAt) <= deletion.Revision
		})
	})
	if err := dropUndoneDeletions(tx, deletions); err != nil {
		return nil, err
	}
	for _, fingerprint := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(blocks)), maps.Keys(deletions))))) {
		contact, found, err := tx.GetContact(fingerprint)
		if err != nil {
			return nil, err
		}
		block := blocks[fingerprint]
		isNewBlock := block.Overrides(contact.BlockRevision) && (contact.Blocked != block.IsBlocked || contact.BlockRevision != block.Revision)
		if isNewBlock {
			contact.Blocked, contact.BlockRevision = block.IsBlocked, block.Revision
		}
		if found && (applyDeletion(&contact, deletions[fingerprint]) || isNewBlock) {
			changed = append(changed, contact)
		}
	}
	return changed, nil
}

// AdoptBlocks copies the blocks of the account state to the address book, because the sibling's mail
// may never arrive. Call it after a fetch, so that no block applies to mail that preceded it.
func (c *Service) AdoptBlocks(ctx context.Context) error {
	if changed, err := profile.Read(c.Profile, ListUnadoptedBlocks); err != nil || len(changed) == 0 {
		return err
	}
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		changed, err := ListUnadoptedBlocks(tx)
		for index := 0; err == nil && index < len(changed); index++ {
			err = tx.PutContact(changed[index])
		}
		return err
	})
}
