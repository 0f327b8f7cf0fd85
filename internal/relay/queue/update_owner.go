package queue

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/timing"
)

// An update does not name its owner, so a server that has accepted it sends a bounce to the update
// sender. The Message-ID starts with a digest of the payload, under which the queue finds the owner.

const payloadDigestLength = 16

// FormatPayloadDigest returns the start of the Message-ID of an update with payload.
func FormatPayloadDigest(payload []byte) string {
	digest := sha256.Sum256(payload)
	return hex.EncodeToString(digest[:payloadDigestLength/2])
}

// UpdateOwner is the account and the Origin.Reference of a holder's update.
type UpdateOwner struct {
	Address   address.Address
	Reference string
	savedAt   time.Time
}

func buildUpdateOwnerKey(digest string) store.Key {
	return store.NewKey(tableUpdateOwners).AppendString(digest)
}

// saveUpdateOwner is for an entry that a server without marks has accepted. It ignores all but a holder's.
func (q *Queue) saveUpdateOwner(tx *store.Tx, e *entry, payload []byte) {
	if !e.terms.NotAfter.IsZero() && len(e.terms.Origin.Reference) > 0 {
		row := store.NewEncoder(rowVersion).PutString(e.terms.Owner.String()).PutBytes(e.terms.Origin.Reference).PutTime(q.options.ExpiryClock.Now())
		tx.Set(buildUpdateOwnerKey(FormatPayloadDigest(payload)), row.Bytes())
	}
}

func decodeUpdateOwner(value []byte) (UpdateOwner, error) {
	row := store.NewDecoder(value, rowVersion)
	return UpdateOwner{address.Address(row.ReadString()), row.ReadString(), row.ReadTime()}, row.Finish()
}

// FindUpdateOwner returns the zero value unless the queue has handed over an update with messageID.
func FindUpdateOwner(reader store.Reader, messageID string) (UpdateOwner, error) {
	value, found, err := reader.Get(buildUpdateOwnerKey(messageID[:min(len(messageID), payloadDigestLength)]))
	if err != nil || !found {
		return UpdateOwner{}, err
	}
	return decodeUpdateOwner(value)
}

func (q *Queue) deleteExpiredUpdateOwners(ctx context.Context) error {
	now := q.options.ExpiryClock.Now()
	return q.deleteRowsIf(ctx, tableUpdateOwners, func(value []byte) bool {
		owner, _ := decodeUpdateOwner(value) // An invalid row has the zero time.
		return now.Sub(owner.savedAt) > timing.ReceiptLifetime
	})
}
