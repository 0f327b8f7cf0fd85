package holder

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/internal/relay/store"
)

// The tables of the holder, which follow those of package outbox.
const (
	// tableUploads maps an owner and a version to an upload.
	tableUploads = store.TableAnnouncement + 8 + iota
	// tableActive has the same keys, for the uploads with work left. It is all that
	// a starting relay reads.
	tableActive
	tableExpiry
)

const (
	rowVersion = 1
	// maxInlineBytes is the size above which a group is stored in chunks, outside the transaction.
	maxInlineBytes = store.ChunkBytes
)

func buildOwnerKey(table store.Table, owner address.Address) store.Key {
	return store.NewKey(table).AppendString(owner.String())
}

func (i identifier) buildKey(table store.Table) store.Key {
	return buildOwnerKey(table, i.owner).AppendUint32(i.version)
}

func parseKey(key []byte) (identifier, error) {
	decoder := store.NewKeyDecoder(key)
	return identifier{address.Address(decoder.ReadString()), decoder.ReadUint32()}, decoder.Err()
}

// activeRow is the value in tableActive.
type activeRow struct {
	dueAt time.Time
	// publishedSequence is the greatest release record that two record relays have confirmed.
	publishedSequence uint64
}

func (a activeRow) encode() []byte {
	return store.NewEncoder(rowVersion).PutTime(a.dueAt).PutUint(a.publishedSequence).Bytes()
}

func decodeActiveRow(value []byte) (activeRow, error) {
	decoder := store.NewDecoder(value, rowVersion)
	return activeRow{decoder.ReadTime(), decoder.ReadUint()}, decoder.Finish()
}

// loadUpload returns nil if the upload does not exist.
func loadUpload(reader store.Reader, id identifier) (*upload, error) {
	value, found, err := reader.Get(id.buildKey(tableUploads))
	if err != nil || !found {
		return nil, err
	}
	return decodeUpload(id, value)
}

// listUploads returns the uploads of owner from firstVersion on, in ascending order.
func listUploads(reader store.Reader, owner address.Address, firstVersion uint32) (uploads []*upload, err error) {
	prefix := buildOwnerKey(tableUploads, owner)
	err = reader.Scan(prefix.AppendUint32(firstVersion), prefix.End(), func(key, value []byte) (bool, error) {
		id, err := parseKey(key)
		if err != nil {
			return false, err
		}
		decoded, err := decodeUpload(id, value)
		uploads = append(uploads, decoded)
		return true, err
	})
	return uploads, err
}

// saveUpload also releases the blobs of the groups without recipients.
func saveUpload(tx *store.Tx, u *upload) (err error) {
	u.groups = slices.DeleteFunc(u.groups, func(entry group) bool {
		if len(entry.destinations) == 0 {
			err = errors.Join(err, tx.ReleaseBlob(entry.blob, 1))
		}
		return len(entry.destinations) == 0
	})
	tx.Set(u.buildKey(tableUploads), encodeUpload(u))
	return err
}

func deleteUpload(tx *store.Tx, u *upload) (err error) {
	for _, entry := range u.groups {
		err = errors.Join(err, tx.ReleaseBlob(entry.blob, 1))
	}
	tx.Delete(u.buildKey(tableUploads))
	tx.Delete(u.buildKey(tableActive))
	return err
}

func loadGroup(reader store.Reader, blob store.BlobID) (api.Group, error) {
	encoded, err := reader.GetBlob(blob)
	if err != nil {
		return api.Group{}, err
	}
	stored, _, err := api.ReadGroup(encoded)
	return stored, err
}

// selectRecipients returns the entries of stored that target still holds.
func selectRecipients(selected []api.TaggedRecipient, stored api.Group, target *destination) ([]api.TaggedRecipient, error) {
	for _, held := range target.recipients {
		if int(held.index) >= len(stored.Recipients) {
			return nil, fmt.Errorf("upload refers to recipient %d of a group with %d", held.index, len(stored.Recipients))
		}
		selected = append(selected, stored.Recipients[held.index])
	}
	return selected, nil
}

func putStrings(encoder *store.Encoder, values []string) {
	encoder.PutUint(uint64(len(values)))
	for _, value := range values {
		encoder.PutString(value)
	}
}

func readStrings(decoder *store.Decoder) (values []string) {
	for range decoder.ReadCount() {
		values = append(values, decoder.ReadString())
	}
	return values
}

func encodeUpload(u *upload) []byte {
	const typicalRowBytes = 8 << 10
	row := store.NewEncoder(rowVersion).Grow(typicalRowBytes).
		PutUint(u.nonce).PutTime(u.uploadedAt).PutTime(u.holdEnd).PutBool(u.isStandby).PutTime(u.expiresAt).
		PutBytes(u.releaseKey[:]).PutBytes(u.progressSeed[:]).PutBytes(u.encryptionKey[:]).
		PutUint(u.sealedRelease.Sequence).PutBytes(u.sealedRelease.Ciphertext).PutBytes(u.sealedRelease.Signature).
		PutBytes(u.skip.Append(nil)).PutBytes(u.delivered.Append(nil)).
		PutBool(u.needsReport).PutTime(u.sentAt).PutTime(u.leaseEnd).PutTime(u.progressAt).
		PutInt(int64(u.recipientCount)).PutInt(int64(u.leaseCount)).PutInt(int64(u.forcedCount)).PutInt(int64(u.takeoverCount))
	putStrings(row, u.recordRelays)
	row.PutUint(uint64(len(u.attempts)))
	for _, entry := range u.attempts {
		putStrings(row.PutUint(entry.ticket.Epoch).PutUint(entry.ticket.Sequence), entry.resentDomains)
	}
	row.PutUint(uint64(len(u.exceptions)))
	for _, tag := range slices.Sorted(maps.Keys(u.exceptions)) {
		failure := u.exceptions[tag]
		row.PutUint(uint64(tag)).PutString(failure.Address.String()).PutBool(failure.Refused).PutString(failure.Reason)
	}
	row.PutUint(uint64(len(u.groups)))
	for _, entry := range u.groups {
		row.PutUint(uint64(entry.blob)).PutUint(uint64(len(entry.destinations)))
		for _, target := range entry.destinations {
			row.PutString(target.domain).PutUint(target.ticket.Epoch).PutUint(target.ticket.Sequence).PutTime(target.retryAt)
			row.PutUint(uint64(len(target.recipients)))
			for _, held := range target.recipients {
				row.PutUint(uint64(held.tag)).PutUint(uint64(held.counter)).PutUint(uint64(held.index)).PutUint(uint64(held.addressHash))
			}
		}
	}
	return row.Bytes()
}

func decodeUpload(id identifier, value []byte) (*upload, error) {
	row := store.NewDecoder(value, rowVersion)
	readTicket := func() queue.Ticket { return queue.Ticket{Epoch: row.ReadUint(), Sequence: row.ReadUint()} }
	u := &upload{identifier: id, nonce: row.ReadUint(), uploadedAt: row.ReadTime(), holdEnd: row.ReadTime(), isStandby: row.ReadBool(), expiresAt: row.ReadTime()}
	copy(u.releaseKey[:], row.ReadSharedBytes())
	copy(u.progressSeed[:], row.ReadSharedBytes())
	copy(u.encryptionKey[:], row.ReadSharedBytes())
	u.sealedRelease = record.Record{Sequence: row.ReadUint(), Ciphertext: row.ReadBytes(), Signature: row.ReadBytes()}
	var skipErr, deliveredErr error
	u.skip, skipErr = release.ParseTagSet(row.ReadSharedBytes())
	u.delivered, deliveredErr = release.ParseTagSet(row.ReadSharedBytes())
	u.needsReport, u.sentAt, u.leaseEnd, u.progressAt = row.ReadBool(), row.ReadTime(), row.ReadTime(), row.ReadTime()
	u.recipientCount, u.leaseCount, u.forcedCount, u.takeoverCount = int(row.ReadInt()), int(row.ReadInt()), int(row.ReadInt()), int(row.ReadInt())
	u.recordRelays = readStrings(row)
	for range row.ReadCount() {
		u.attempts = append(u.attempts, attempt{readTicket(), readStrings(row)})
	}
	if count := row.ReadCount(); count > 0 {
		u.exceptions = make(map[release.Tag]api.UndeliveredRecipient, count)
		for range count {
			tag := release.Tag(row.ReadUint())
			u.exceptions[tag] = api.UndeliveredRecipient{Address: address.Address(row.ReadString()), Refused: row.ReadBool(), Reason: row.ReadString()}
		}
	}
	// The destinations share one array, each with a capacity that ends at the next.
	var recipients []recipient
	for range row.ReadCount() {
		entry := group{blob: store.BlobID(row.ReadUint()), destinations: make([]destination, row.ReadCount())}
		for index := range entry.destinations {
			target := destination{domain: row.ReadString(), ticket: readTicket(), retryAt: row.ReadTime()}
			count := row.ReadCount()
			if cap(recipients) < count {
				recipients = make([]recipient, 0, max(count, min(u.recipientCount, len(value))))
			}
			for range count {
				recipients = append(recipients, recipient{release.Tag(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint()), uint32(row.ReadUint())})
			}
			target.recipients, recipients = recipients[:count:count], recipients[count:]
			entry.destinations[index] = target
		}
		u.groups = append(u.groups, entry)
	}
	return u, cmp.Or(row.Finish(), skipErr, deliveredErr)
}
