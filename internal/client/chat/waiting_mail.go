package chat

import (
	"time"

	"example.org/vostok/internal/client/store"
)

// precedesBlock reports whether incoming was waiting in a mailbox when sender was blocked. Every device applies
// such mail, in whichever order it reads the mail and the block from its mailboxes.
func (c *Service) precedesBlock(tx *store.Tx, sender store.Contact, incoming *IncomingMail) (bool, error) {
	blockedAt := time.UnixMilli(sender.BlockRevision)
	if !hasArrivedBefore(incoming, blockedAt) {
		return false, nil
	}
	if !blockedAt.After(c.Clock.Now()) {
		return true, nil
	}
	// The block is dated by a clock that was ahead. The siblings learn of it from a mail that is still to be sent.
	return tx.HasQueuedContactChange(sender.Fingerprint)
}

func hasArrivedBefore(incoming *IncomingMail, blockedAt time.Time) bool {
	if incoming.ArrivedAt.IsZero() || incoming.ArrivedAt.After(blockedAt) {
		return false
	}
	// The relay dates an arrival in whole seconds, so the sender's date decides within the second of the block.
	return blockedAt.Sub(incoming.ArrivedAt) >= time.Second || !decodeRow(incoming.Received, blockedAt).SentAt.After(blockedAt)
}
