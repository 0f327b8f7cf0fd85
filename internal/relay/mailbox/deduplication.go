package mailbox

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/store"
)

const (
	// containsSlice looks at the latest maxComparedUIDs of a mailbox, and at about
	// maxComparedEntries in one transaction.
	maxComparedUIDs    = 2048
	maxComparedEntries = 4096
	// maxSlicesPerTag bounds the slices that containsSlice reads for one key packet.
	maxSlicesPerTag = 16
	// minComparisonCost is the cost of starting a scan, in entries.
	minComparisonCost = 64
	// maxListedRecipients of a message share a row. Each further one has its own, so
	// that a delivery costs the same however many came before.
	maxListedRecipients = 16
)

// deliveryRecord lists the recipients that already got one message. It commits
// with the delivery, so a retry after a lost reply or a crash finds it.
type deliveryRecord struct {
	key        store.Key // nil if the message has no deduplication key
	updated    time.Time
	recipients map[string]bool
	// originals are only read. They are the records of Envelope.Original, and of the message with fewer extra
	// fields: neither a forward that was signed anew nor an altered copy suppresses the author's message.
	originals []deliveryRecord
}

func loadDeliveryRecord(reader store.Reader, message *envelope.Envelope, isUpload bool) (deliveryRecord, error) {
	record, err := loadOwnRecord(reader, message, isUpload)
	if isUpload || message.IsSliced() {
		return record, err
	}
	addOriginals := func(domain string, keys [][]byte) {
		for index := 0; index < len(keys) && err == nil; index++ {
			var original deliveryRecord
			original, err = loadOwnRecord(reader, &envelope.Envelope{SourceDomain: domain, DeduplicationKey: keys[index]}, false)
			record.originals = append(record.originals, original)
		}
	}
	addOriginals(message.SourceDomain, mailauth.ListPlainerKeys(message.DeduplicationKey))
	if original := message.Original; original != nil {
		addOriginals(original.SourceDomains[len(original.SourceDomains)-1], append(mailauth.ListPlainerKeys(original.DeduplicationKey), original.DeduplicationKey))
	}
	return record, err
}

// loadOwnRecord scopes the key to the sending relay, so that no relay can
// suppress another's mail. Uploads have a scope of their own, so a device can store
// again what its mailbox once received. Slices are identified by their payload alone,
// which makes them meet whichever drains they have passed.
func loadOwnRecord(reader store.Reader, message *envelope.Envelope, isUpload bool) (deliveryRecord, error) {
	if len(message.DeduplicationKey) == 0 {
		if message.IsSliced() {
			return deliveryRecord{}, nil // A repeated slice is harmless: merging is idempotent.
		}
		return deliveryRecord{recipients: map[string]bool{}}, nil
	}
	identity := store.NewEncoder(1).PutString(message.SourceDomain).PutBytes(message.DeduplicationKey)
	if message.IsSliced() {
		identity = store.NewEncoder(2).PutBytes(message.Data)
	} else if isUpload {
		identity.PutString(message.From.String())
	}
	digest := sha256.Sum256(identity.Bytes())
	key := store.NewKey(tableDeduplication).AppendBytes(digest[:16])
	value, found, err := bypassCache(reader).Get(key)
	if err != nil || !found {
		return deliveryRecord{key: key, recipients: map[string]bool{}}, err
	}
	return decodeDeliveryRecord(key, value)
}

// ListRetries reports for each recipient whether they have got the message before.
func (s *Service) ListRetries(reader store.Reader, message envelope.Envelope) ([]bool, error) {
	record, err := loadDeliveryRecord(reader, &message, false)
	isRetry := make([]bool, len(message.Recipients))
	for index := 0; index < len(isRetry) && err == nil; index++ {
		isRetry[index], err = record.contains(reader, &message, index)
	}
	return isRetry, err
}

func decodeDeliveryRecord(key store.Key, value []byte) (deliveryRecord, error) {
	row := store.NewDecoder(value, 1)
	record := deliveryRecord{key: key, updated: row.ReadTime(), recipients: map[string]bool{}}
	for range row.ReadCount() {
		record.recipients[row.ReadString()] = true
	}
	if err := row.Finish(); err != nil {
		return deliveryRecord{}, fmt.Errorf("read delivery record: %w", err)
	}
	return record, nil
}

// formatRecipient identifies the recipient at index within its message.
func formatRecipient(message *envelope.Envelope, index int) string {
	if !message.IsSliced() {
		return string(message.Recipients[index])
	}
	return hashRecipient(string(message.Recipients[index]) + " " + string(message.KeyPackets[index]))
}

func hashRecipient(recipient string) string {
	digest := sha256.Sum256([]byte(recipient))
	return string(digest[:12])
}

func (r *deliveryRecord) isFull() bool {
	return r.key != nil && len(r.recipients) >= maxListedRecipients
}

func (r *deliveryRecord) contains(reader store.Reader, message *envelope.Envelope, index int) (bool, error) {
	if r.recipients == nil {
		return false, nil
	}
	for _, original := range r.originals {
		if found, err := original.contains(reader, message, index); found || err != nil {
			return found, err
		}
	}
	recipient := formatRecipient(message, index)
	if r.recipients[recipient] || !r.isFull() {
		return r.recipients[recipient], nil
	}
	_, found, err := bypassCache(reader).Get(r.key.AppendString(hashRecipient(recipient)))
	return found, err
}

func (r *deliveryRecord) add(tx *store.Tx, message *envelope.Envelope, index int, now time.Time) {
	if r.isFull() {
		tx.Set(r.key.AppendString(hashRecipient(formatRecipient(message, index))), store.NewEncoder(1).PutTime(now).PutUint(0).Bytes())
	} else if r.recipients != nil {
		r.recipients[formatRecipient(message, index)] = true
	}
}

// save renews the row, which must outlive those of the further recipients.
func (r *deliveryRecord) save(tx *store.Tx, now time.Time) {
	if r.key == nil {
		return
	}
	row := store.NewEncoder(1).PutTime(now).PutUint(uint64(len(r.recipients)))
	for _, recipient := range slices.Sorted(maps.Keys(r.recipients)) {
		row.PutString(recipient)
	}
	tx.Set(r.key, row.Bytes())
}

// isCurrentMessage reports whether stored is a copy of the whole message that is being delivered.
func (d *delivery) isCurrentMessage(stored *Message) bool {
	return stored.sourceDomain == d.entry.sourceDomain && bytes.Equal(stored.deduplicationKey, d.entry.deduplicationKey)
}

// containsUpload reports whether the mailbox still has the current message, and is not
// about to expunge it. Its delivery record outlives it.
func (d *delivery) containsUpload(current handle) (found bool, err error) {
	var uid uint32
	value, hasUID, err := d.tx.BypassCache().Get(d.record.buildUploadKey())
	if hasUID {
		row := store.NewDecoder(value, 1)
		row.ReadTime()
		uid = uint32(row.ReadUint())
		err = row.Finish()
	}
	if err != nil {
		return false, err
	}
	err = d.scanMessages(d.tx, current, uid, func(stored *Message) (bool, error) {
		uid, found = stored.UID, d.isCurrentMessage(stored) && stored.From == d.entry.From && stored.Flags&FlagDeleted == 0 && !stored.isLost
		return !found && !hasUID, nil // Store format 3 has recorded no UID.
	})
	if found && !hasUID {
		d.record.saveUploadUID(d.tx, uid, d.now)
	}
	return found, err
}

func (r *deliveryRecord) buildUploadKey() store.Key { return r.key.AppendString("uid") }

// saveUploadUID records the UID of an upload's latest copy, in a row that expires like the record.
func (r *deliveryRecord) saveUploadUID(tx *store.Tx, uid uint32, now time.Time) {
	tx.Set(r.buildUploadKey(), store.NewEncoder(1).PutTime(now).PutUint(uint64(uid)).Bytes())
}

// removeFromDeliveryRecord makes the next retry of a whole message store it again.
func removeFromDeliveryRecord(tx *store.Tx, stored *Message) error {
	record, err := loadDeliveryRecord(tx, &envelope.Envelope{SourceDomain: stored.sourceDomain, DeduplicationKey: stored.deduplicationKey}, false)
	if recipient := stored.owner.String(); record.recipients[recipient] {
		// The placeholder keeps a full record full, so that its further rows are still read.
		delete(record.recipients, recipient)
		record.recipients[hashRecipient(fmt.Sprint(recipient, " ", stored.UID))] = true
		record.save(tx, record.updated)
	} else if record.isFull() {
		tx.Delete(record.key.AppendString(hashRecipient(recipient)))
	}
	return err
}

// mayBeUnfetched reports whether the current message, which the mailbox has stored earlier,
// may have reached no client yet.
func (d *delivery) mayBeUnfetched(current handle) (isUnfetched bool, err error) {
	const maxScannedEntries = 1 << 16
	devices, err := d.ListDevices(d.tx, current.owner)
	if err != nil {
		return false, err
	}
	var fetchedUID uint32
	for _, device := range devices {
		fetchedUID = max(fetchedUID, device.Cursor)
	}
	scannedCount := 0
	err = d.scanMessages(d.tx, current, fetchedUID+1, func(stored *Message) (bool, error) {
		// An entry of store format 2 has no key to compare.
		mayBeCopy := d.isCurrentMessage(stored) || len(stored.deduplicationKey) == 0 && stored.IsForwardable() && stored.From == d.entry.From
		scannedCount++
		isUnfetched = mayBeCopy && (len(devices) > 0 || stored.IsUnfetchedChat() && stored.Flags&FlagSeen == 0) || scannedCount == maxScannedEntries
		return !isUnfetched, nil
	})
	return isUnfetched, err
}

// sliceComparisons is what containsSlice and confirmRepeat have read in one transaction.
type sliceComparisons struct {
	tx *store.Tx
	// knownSlices has the slices of each mailbox by the tag of their key packet.
	knownSlices                    map[*header]map[uint16][]Message
	scannedCount, confirmationCost int
}

func (d *delivery) getComparisons() *sliceComparisons {
	if d.comparisons.tx != d.tx {
		d.comparisons = sliceComparisons{tx: d.tx, knownSlices: map[*header]map[uint16][]Message{}}
	}
	return &d.comparisons
}

// containsSlice reports whether the mailbox has the current payload with keyPacket, and with its ID.
// A slice's first forward leaves no delivery record, so only the mailbox can show
// that a later one repeats it.
func (d *delivery) containsSlice(current handle, keyPacket []byte) (bool, error) {
	known, isScanned := d.getComparisons().knownSlices[current.header]
	if !isScanned && d.comparisons.scannedCount < maxComparedEntries {
		known, d.comparisons.scannedCount = map[uint16][]Message{}, d.comparisons.scannedCount+minComparisonCost
		d.comparisons.knownSlices[current.header] = known
		err := d.scanMessages(d.tx, current, current.nextUID-min(current.nextUID, maxComparedUIDs), func(stored *Message) (bool, error) {
			tag := stored.pack.keyPacketTag
			if !stored.hasPackLocation() {
				tag = computeTag(stored.keyPacket)
			}
			if d.comparisons.scannedCount++; stored.IsSlice() && len(known[tag]) < maxSlicesPerTag {
				known[tag] = append(known[tag], *stored)
			}
			return true, nil
		})
		if err != nil {
			return false, err
		}
	}
	return slices.ContainsFunc(known[computeTag(keyPacket)], func(stored Message) bool {
		if stored.Size != d.entry.Size || !d.entry.DeliveryID.IsZero() && stored.DeliveryID != d.entry.DeliveryID {
			return false
		}
		payload, err := d.readBody(d.tx, &stored) // A copy that is damaged or evicted does not count.
		return err == nil && bytes.Equal(stored.keyPacket, keyPacket) && bytes.Equal(payload, d.message.Data)
	}), nil
}
