package holder

import (
	"bytes"
	"cmp"
	"errors"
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

// The tables of the holder, which follow those in announcements.go.
const (
	// tableUploads maps a rowID to an upload.
	tableUploads = store.TableAnnouncement + 8 + iota
	// tableActive has the same keys, for the uploads with work left. It is all that
	// a starting relay reads.
	tableActive
	tableExpiry
	// tableVersions has, by owner, the versions and serials in tableUploads.
	tableVersions
)

const (
	// rowVersion is that of tableUploads. The one before lacks lacksIDs and isOnWallClock, and conversion.go has the first.
	rowVersion = 3
	// activeRowVersion 1 has the same fields, with a time of the wall clock.
	activeRowVersion = 2
	// maxInlineBytes is the size above which a group is stored in chunks, outside the transaction.
	maxInlineBytes = store.ChunkBytes
)

func buildOwnerKey(table store.Table, owner address.Address) store.Key {
	return store.NewKey(table).AppendString(owner.String())
}

// rowID is the key of an upload in tableUploads and tableActive. The serial comes first, so that uploads which arrive
// and fall due together share their blocks, and new rows overlap no older files. It is 0 in a row of an earlier release.
type rowID struct {
	serial uint64
	identifier
}

func (i rowID) buildKey(table store.Table) store.Key {
	if i.serial == 0 {
		return buildOwnerKey(table, i.owner).AppendUint32(i.version)
	}
	return buildOwnerKey(table, "").AppendUint64(i.serial).AppendString(i.owner.String()).AppendUint32(i.version)
}

func parseKey(key []byte) (id rowID, err error) {
	decoder := store.NewKeyDecoder(key)
	if id.owner = address.Address(decoder.ReadString()); id.owner == "" {
		id.serial, id.owner = decoder.ReadUint64(), address.Address(decoder.ReadString())
	}
	id.version = decoder.ReadUint32()
	return id, decoder.Err()
}

// activeRow is the value in tableActive. It repeats what a starting relay needs of the upload.
type activeRow struct {
	dueAt             time.Time
	publishedSequence uint64
	isOnWallClock     bool
}

func saveActiveRow(tx *store.Tx, u *upload) {
	tx.Set(u.buildKey(tableActive), store.NewEncoder(activeRowVersion).PutTime(u.getDueTime()).PutUint(u.publishedSequence).Bytes())
}

func decodeActiveRow(value []byte) (activeRow, error) {
	version := store.SelectVersion(value, 1, activeRowVersion)
	decoder := store.NewDecoder(value, version)
	return activeRow{decoder.ReadTime(), decoder.ReadUint(), version < activeRowVersion}, decoder.Finish()
}

// indexReader returns the index of a group, or nil to leave the group without recipients.
type indexReader func(group) ([]byte, error)

// skipIndexes is the indexReader for an upload that is not saved afterwards.
func skipIndexes(group) ([]byte, error) { return nil, nil }

// acceptDamage reports whether err is damage to a blob that no other node can repair. The holder
// gives up its recipients. Devices then find them neither held nor delivered, and upload them again.
func (s *Service) acceptDamage(err error) bool {
	isFinal := errors.Is(err, store.ErrBlobLost)
	if isFinal {
		s.options.Logger.Error("recipients of an upload are damaged on disk", "error", err)
	}
	return isFinal
}

func (s *Service) readIndexes(reader store.Reader) indexReader {
	return func(entry group) ([]byte, error) {
		index, err := reader.GetBlobRange(entry.blob, int64(entry.indexOffset), int64(entry.indexLength))
		if s.acceptDamage(err) {
			return nil, nil
		}
		return index, err
	}
}

// listUploads returns the uploads of owner from firstVersion on, in ascending order.
func listUploads(reader store.Reader, owner address.Address, firstVersion uint32, readIndex indexReader) (uploads []*upload, err error) {
	ids, err := loadRowIDs(reader, owner)
	if err != nil {
		return nil, err
	}
	firstIndex, _ := findVersion(ids, firstVersion)
	for _, id := range ids[firstIndex:] {
		row, _, err := reader.Get(id.buildKey(tableUploads)) // A missing row fails to decode.
		if err != nil {
			return nil, err
		}
		decoded, err := decodeUpload(id, row, readIndex)
		if err != nil {
			return nil, err
		}
		uploads = append(uploads, decoded)
	}
	return uploads, nil
}

// saveUpload also releases the blobs of the groups without recipients. It returns the row, and
// writes it unless it equals stored, which must be nil for a new upload.
func (s *Service) saveUpload(tx *store.Tx, u *upload, stored []byte) (row []byte, err error) {
	if err := s.convertGroups(tx, u); err != nil {
		return nil, err
	}
	u.groups = slices.DeleteFunc(u.groups, func(entry group) bool {
		if len(entry.destinations) == 0 {
			err = errors.Join(err, tx.ReleaseBlob(entry.blob, 1))
		}
		return len(entry.destinations) == 0
	})
	if row = encodeUpload(u); !bytes.Equal(row, stored) {
		tx.Set(u.buildKey(tableUploads), row)
	}
	if stored == nil {
		err = errors.Join(err, indexVersion(tx, u.rowID, true))
	}
	return row, err
}

func deleteUpload(tx *store.Tx, u *upload) (err error) {
	for _, entry := range u.groups {
		err = errors.Join(err, tx.ReleaseBlob(entry.blob, 1))
	}
	tx.Delete(u.buildKey(tableUploads))
	tx.Delete(u.buildKey(tableActive))
	return errors.Join(err, indexVersion(tx, u.rowID, false))
}

func readTicket(row *store.Decoder) queue.Ticket {
	return queue.Ticket{Epoch: row.ReadUint(), Sequence: row.ReadUint()}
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
	const typicalRowBytes = 640
	row := store.NewEncoder(rowVersion).Grow(typicalRowBytes + release.TagSize*(len(u.skip)+len(u.delivered))).
		PutUint(u.nonce).PutTime(u.uploadedAt).PutTime(u.holdEnd).PutBool(u.isStandby).PutTime(u.expiresAt).
		PutBytes(u.releaseKey[:]).PutBytes(u.progressSeed[:]).PutBytes(u.encryptionKey[:]).
		PutUint(u.sealedRelease.Sequence).PutBytes(u.sealedRelease.Ciphertext).PutBytes(u.sealedRelease.Signature).
		PutBytes(u.skip.Append(nil)).PutBytes(u.delivered.Append(nil)).
		PutBool(u.needsReport).PutTime(u.sentAt).PutTime(u.leaseEnd).PutTime(u.progressAt).
		PutInt(int64(u.recipientCount)).PutInt(int64(u.leaseCount)).PutInt(int64(u.forcedCount)).PutInt(int64(u.takeoverCount))
	putStrings(row, u.recordRelays)
	row.PutUint(uint64(len(u.attempts)))
	for _, ticket := range u.attempts {
		row.PutUint(ticket.Epoch).PutUint(ticket.Sequence)
	}
	row.PutUint(uint64(len(u.exceptions)))
	for _, tag := range slices.Sorted(maps.Keys(u.exceptions)) {
		failure := u.exceptions[tag]
		row.PutUint(uint64(tag)).PutString(failure.Address.String()).PutBool(failure.Refused).PutString(failure.Reason)
	}
	row.PutUint(u.publishedSequence).PutBool(u.hasNewer).PutTime(u.waits.readySince).PutTime(u.waits.failingSince)
	row.PutUint(u.waits.claim.sequence).PutUint(u.waits.claim.claimant).PutTime(u.waits.claim.since).PutBool(u.isAdvisory).PutTime(u.waits.pausedSince)
	encodeRedirects(row.PutTime(u.waits.replacedSince), u.redirects)
	row.PutBytes(u.adopted.Append(nil)).PutBool(u.lacksIDs).PutBool(u.isOnWallClock).PutUint(uint64(len(u.groups)))
	for _, entry := range u.groups {
		entry.encodeState(row)
	}
	return row.Bytes()
}

func decodeUpload(id rowID, value []byte, readIndex indexReader) (*upload, error) {
	version := store.SelectVersion(value, legacyRowVersion, rowVersion)
	row := store.NewDecoder(value, version)
	u := &upload{rowID: id, nonce: row.ReadUint(), uploadedAt: row.ReadTime(), holdEnd: row.ReadTime(), isStandby: row.ReadBool(), expiresAt: row.ReadTime()}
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
		if u.attempts = append(u.attempts, readTicket(row)); version < rowVersion {
			readStrings(row) // The domains that had lost the attempt.
		}
	}
	if count := row.ReadCount(); count > 0 {
		u.exceptions = make(map[release.Tag]api.UndeliveredRecipient, count)
		for range count {
			tag := release.Tag(row.ReadUint())
			u.exceptions[tag] = api.UndeliveredRecipient{Address: address.Address(row.ReadString()), Refused: row.ReadBool(), Reason: row.ReadString()}
		}
	}
	if version == legacyRowVersion {
		u.groups, u.lacksIDs, u.isOnWallClock = decodeLegacyGroups(row), true, true
		return u, cmp.Or(row.Finish(), skipErr, deliveredErr)
	}
	u.publishedSequence, u.hasNewer, u.waits.readySince, u.waits.failingSince = row.ReadUint(), row.ReadBool(), row.ReadTime(), row.ReadTime()
	u.waits.claim, u.isAdvisory, u.waits.pausedSince = seenProgress{row.ReadUint(), row.ReadUint(), row.ReadTime()}, row.ReadBool(), row.ReadTime()
	u.waits.replacedSince = row.ReadTime()
	var redirectsErr, adoptedErr error
	u.redirects, redirectsErr = decodeRedirects(row)
	u.adopted, adoptedErr = release.ParseTagSet(row.ReadSharedBytes())
	u.lacksIDs = version < rowVersion || row.ReadBool()
	u.isOnWallClock = version < rowVersion || row.ReadBool()
	for range row.ReadCount() {
		entry, err := decodeGroup(row, readIndex, &u.arrays)
		if err != nil {
			return nil, err
		}
		u.groups = append(u.groups, entry)
	}
	return u, cmp.Or(row.Finish(), skipErr, deliveredErr, redirectsErr, adoptedErr)
}
