package chat

import (
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// blockCutoff has the arrival time of the first mail that announced the block with Revision.
type blockCutoff struct {
	Revision  int64     `json:"revision"`
	ArrivedAt time.Time `json:"arrived_at"`
}

func formatBlockStateName(contact profile.Fingerprint) string {
	return "block_cutoff " + contact.String()
}

// RecordBlockCutoff records that a mail with the block of contact at revision has reached a mailbox
// at arrivedAt. The clock of the blocking device may be ahead of that.
func RecordBlockCutoff(tx *store.Tx, contact profile.Fingerprint, revision int64, arrivedAt time.Time) error {
	cutoff, err := profile.LoadJSONState[blockCutoff](tx, formatBlockStateName(contact))
	if err != nil || arrivedAt.IsZero() || revision < cutoff.Revision || revision == cutoff.Revision && !arrivedAt.Before(cutoff.ArrivedAt) {
		return err
	}
	return profile.SaveJSONState(tx, formatBlockStateName(contact), blockCutoff{Revision: revision, ArrivedAt: arrivedAt})
}

// precedesBlock reports whether incoming was waiting in a mailbox when sender was blocked. Every device applies
// such mail, in whichever order it reads the mail and the block from its mailboxes.
func precedesBlock(tx *store.Tx, sender store.Contact, incoming *IncomingMail) (bool, error) {
	if !hasArrivedBefore(incoming, time.UnixMilli(sender.BlockRevision)) {
		return false, nil
	}
	cutoff, err := profile.LoadJSONState[blockCutoff](tx, formatBlockStateName(sender.Fingerprint))
	if err != nil {
		return false, err
	}
	if cutoff.Revision == sender.BlockRevision {
		return !incoming.ArrivedAt.After(cutoff.ArrivedAt), nil
	}
	// The siblings learn of the block from a mail that is still to be sent.
	return tx.HasQueuedContactChange(sender.Fingerprint)
}

func hasArrivedBefore(incoming *IncomingMail, blockedAt time.Time) bool {
	if incoming.ArrivedAt.IsZero() || incoming.ArrivedAt.After(blockedAt) {
		return false
	}
	// The relay dates an arrival in whole seconds, so the sender's date decides within the second of the block.
	return blockedAt.Sub(incoming.ArrivedAt) >= time.Second || !decodeRow(incoming.Received, blockedAt).SentAt.After(blockedAt)
}
