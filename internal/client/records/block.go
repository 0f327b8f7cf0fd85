package records

import (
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
