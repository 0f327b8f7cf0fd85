package chat

import (
	"time"

	"example.org/vostok/internal/client/store"
)

// precedesUnpublishedBlock reports whether incoming was waiting in a mailbox when this device blocked sender
// without having fetched it. The siblings apply such mail, because they learn of the block from a later one.
func precedesUnpublishedBlock(tx *store.Tx, sender store.Contact, incoming *IncomingMail) (bool, error) {
	blockedAt := time.UnixMilli(sender.BlockRevision)
	if incoming.ArrivedAt.IsZero() || incoming.ArrivedAt.After(blockedAt) {
		return false, nil
	}
	// The relay dates an arrival in whole seconds, so the sender's date decides within the second of the block.
	if blockedAt.Sub(incoming.ArrivedAt) < time.Second && decodeRow(incoming.Received, blockedAt).SentAt.After(blockedAt) {
		return false, nil
	}
	return tx.HasQueuedContactChange(sender.Fingerprint)
}
