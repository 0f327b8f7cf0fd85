package records

import (
	"slices"

	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/store"
)

// ListBlocks returns the address book's edits of blocks.
func ListBlocks(tx *store.Tx) (blocks []account.Block, err error) {
	err = tx.ScanBlockEdits(func(contact store.Contact) error {
		blocks = append(blocks, account.Block{Contact: contact.Fingerprint, Revision: contact.BlockRevision, IsBlocked: contact.Blocked})
		return nil
	})
	return blocks, err
}

// applyBlocks copies the blocks that the state has gained since LoadAccount to the address book.
func (s *StoredAccount) applyBlocks(tx *store.Tx) error {
	for _, block := range s.State.Blocks {
		if slices.Contains(s.blocks, block) {
			continue
		}
		contact, found, err := tx.GetContact(block.Contact)
		if found && block.Overrides(contact.BlockRevision) {
			contact.Blocked, contact.BlockRevision = block.IsBlocked, block.Revision
			err = tx.PutContact(contact)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
