package holder

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// The tables of the announcements that clients of 7266670 sent instead of uploads. Keys start with
// the owner and an ID. ReleaseAnnouncements empties them, and all others before tableUploads.
const (
	// tableAnnouncementContents has the payloads.
	tableAnnouncementContents = store.TableAnnouncement + 1
	// tableAnnouncementChunks has the recipients, while the announcement is held.
	tableAnnouncementChunks = store.TableAnnouncement + 2
	// tableAnnouncementCounts counts the announcements by state.
	tableAnnouncementCounts = store.TableAnnouncement + 6

	announcementRowVersion = 1
)

// CountHeldAnnouncements returns the number that [ReleaseAnnouncements] has yet to finish with.
func CountHeldAnnouncements(reader store.Reader) (uint64, error) {
	return store.GetUint(reader, store.NewKey(tableAnnouncementCounts).AppendString("held"))
}

// ReleaseAnnouncements converts the held announcements in a store of an earlier release into
// queued updates from domain, and deletes all rows of that protocol. Each chunk is queued in the
// transaction that deletes it, so an interrupted call can be repeated. It is no store.Migration,
// because it needs the running queue.
func ReleaseAnnouncements(ctx context.Context, database *store.Store, outgoing *queue.Queue, domain string) error {
	chunks := store.NewKey(tableAnnouncementChunks)
	err := consumeRows(ctx, database, chunks, chunks.End(), func(tx *store.Tx, key, value []byte) error {
		message, err := decodeAnnouncementChunk(tx, key, value)
		if err != nil {
			return err
		}
		message.From, message.SourceDomain = address.UpdateSender(domain), domain
		return outgoing.Enqueue(tx, message, queue.Origin{})
	})
	if err != nil {
		return err
	}
	return consumeRows(ctx, database, store.NewKey(store.TableAnnouncement), store.NewKey(tableUploads), func(*store.Tx, []byte, []byte) error { return nil })
}

// consumeRows calls visit for each row from lower to upper, and deletes the row in the same transaction.
func consumeRows(ctx context.Context, database *store.Store, lower, upper store.Key, visit func(tx *store.Tx, key, value []byte) error) error {
	const pageLength = 64
	for {
		var keys, values [][]byte
		err := database.ViewLocal(ctx, func(reader store.Reader) error {
			return reader.Scan(lower, upper, func(key, value []byte) (bool, error) {
				keys, values = append(keys, slices.Clone(key)), append(values, slices.Clone(value))
				return len(keys) < pageLength, nil
			})
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		err = database.Update(ctx, func(tx *store.Tx) error {
			defer tx.UseReserve(store.HalfReserve)()
			for index, key := range keys {
				if err := visit(tx, key, values[index]); err != nil {
					return err
				}
				tx.Delete(key)
			}
			return nil
		})
		if err != nil {
			return err
		}
		lower = keys[len(keys)-1]
	}
}

// decodeAnnouncementChunk returns the update, without a sender, of a row of tableAnnouncementChunks.
func decodeAnnouncementChunk(reader store.Reader, key, value []byte) (envelope.Envelope, error) {
	fields := store.NewKeyDecoder(key)
	content, _, err := reader.Get(store.NewKey(tableAnnouncementContents).AppendString(fields.ReadString()).AppendString(fields.ReadString()))
	if err != nil {
		return envelope.Envelope{}, err
	}
	row := store.NewDecoder(content, announcementRowVersion)
	row.ReadUint() // The version of the relay list.
	payloads := keyupdate.Payloads{V1: row.ReadBytes(), V2: row.ReadBytes()}
	row.ReadRemainingBytes() // The receipt for the owner.

	chunk := store.NewDecoder(value, announcementRowVersion)
	message := envelope.Envelope{Class: envelope.Update, Data: payloads.Select(int(chunk.ReadUint()))}
	for range chunk.ReadCount() {
		message.Recipients = append(message.Recipients, address.Address(chunk.ReadString()))
		message.KeyPackets = append(message.KeyPackets, chunk.ReadBytes())
	}
	return message, errors.Join(row.Finish(), chunk.Finish())
}
