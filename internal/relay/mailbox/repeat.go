package mailbox

import (
	"bytes"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// A sender takes Delivered for proof that a query will find its ID. So a repeat that has an ID is
// dropped only if the mailbox shows that: a delivery record outlives mail that was damaged,
// evicted or fetched under another ID. In doubt the repeat is stored again, which clients tolerate,
// unless it may be a replay.

const (
	// maxConfirmationCost bounds the entries and index rows that one transaction reads to
	// confirm repeats. Starting a scan costs minComparisonCost.
	maxConfirmationCost = 1 << 20
	// maxAliasIDs bounds Message.aliasIDs.
	maxAliasIDs = 255
)

// confirmRepeat reports whether a query finds id in a mailbox that has got the current message
// before. If the mailbox has a readable copy without id, it adds id to that.
func (d *delivery) confirmRepeat(current handle, id api.DeliveryID) (isConfirmed bool, err error) {
	comparisons := d.getComparisons()
	if comparisons.confirmationCost += 2 * minComparisonCost; comparisons.confirmationCost > maxConfirmationCost {
		return false, nil
	}
	if err := d.unstageMailbox(current); err != nil {
		return false, err
	}
	var firstUID, copyUID uint32
	if current.lastEnvelope == d.envelopeCount {
		firstUID = current.firstNewUID
	}
	err = d.scanMessages(d.tx, current, firstUID, func(stored *Message) (_ bool, err error) {
		if comparisons.confirmationCost++; stored.hasDeliveryID(id) {
			isConfirmed, err = d.isReadable(d.tx, stored)
		} else if d.isCopy(stored) && len(stored.aliasIDs) < maxAliasIDs {
			var isReadable bool
			if isReadable, err = d.isReadable(d.tx, stored); isReadable {
				copyUID = stored.UID
			}
		}
		return !isConfirmed && copyUID == 0 && comparisons.confirmationCost < maxConfirmationCost, err
	})
	if err != nil || isConfirmed {
		return isConfirmed, err
	}
	if copyUID != 0 {
		return true, d.addDeliveryID(current, copyUID, id)
	}
	err = scanFetchedRows(d.tx, current, computeWeek(d.now.Add(-d.limits.Load().DeduplicationWindow)), func(_ []byte, _ weekNumber, row fetchedRow) (bool, error) {
		isConfirmed, comparisons.confirmationCost = row.contains(id), comparisons.confirmationCost+minComparisonCost/8
		return !isConfirmed && comparisons.confirmationCost < maxConfirmationCost, nil
	})
	return isConfirmed, err
}

// isReplay reports whether the current message, which owner has got before, is from a third party
// with an ID that no third party has delivered it with. Such an ID shows nothing about the earlier copy.
func (d *delivery) isReplay(owner address.Address) (bool, error) {
	if !d.message.IsFromThirdParty || d.record.key == nil {
		return false, nil
	}
	_, found, err := d.tx.BypassCache().Get(d.buildThirdPartyIDKey(owner))
	return !found, err
}

// recordThirdPartyID lets the same delivery be stored again if its copy is lost. The row expires like the delivery record.
func (d *delivery) recordThirdPartyID(owner address.Address) {
	if d.record.key != nil && !d.entry.DeliveryID.IsZero() {
		d.tx.Set(d.buildThirdPartyIDKey(owner), store.NewEncoder(1).PutTime(d.now).PutUint(0).Bytes())
	}
}

func (d *delivery) buildThirdPartyIDKey(owner address.Address) store.Key {
	return d.record.key.AppendString(hashRecipient(owner.String() + " " + string(d.entry.DeliveryID[:])))
}

// confirmRepeatInClosedMailbox is confirmRepeat for the mailbox of an account that takes no mail.
func (d *delivery) confirmRepeatInClosedMailbox(owner address.Address) (bool, error) {
	if d.entry.DeliveryID.IsZero() {
		return true, nil
	}
	holder, found, err := d.accounts.Get(d.tx.BypassCache(), owner)
	if err != nil || !found || !canFetch(holder) {
		return false, err
	}
	current, err := d.openMailbox(d.tx, owner)
	if err != nil {
		return false, err
	}
	return d.confirmRepeat(current, d.entry.DeliveryID)
}

// isCopy reports whether stored has the content of the current message, if that is whole.
func (d *delivery) isCopy(stored *Message) bool {
	switch original := d.message.Original; {
	case d.isSliced() || stored.IsSlice():
		return false
	case d.hasAppended && stored.blob == d.entry.blob:
		return true
	case len(stored.deduplicationKey) == 0:
		return false
	case original != nil && stored.sourceDomain == original.SourceDomains[len(original.SourceDomains)-1] && bytes.Equal(stored.deduplicationKey, original.DeduplicationKey):
		return true
	}
	return d.isCurrentMessage(stored)
}

// addDeliveryID gives the whole message at uid a further ID.
func (d *delivery) addDeliveryID(current handle, uid uint32, id api.DeliveryID) error {
	withDevices, err := d.loadState(d.tx, current.owner)
	if err != nil {
		return err
	}
	d.idFilters.addIDs(d.tx, id)
	var fetchedIDs []api.DeliveryID
	err = editMessages(d.tx, current, []uint32{uid}, func(stored *Message) (isKept bool, err error) {
		if stored.DeliveryID.IsZero() {
			stored.DeliveryID = id
		} else {
			stored.aliasIDs = append(stored.aliasIDs, id)
		}
		if uid <= current.indexedUID || len(withDevices.devices) == 0 && stored.isFetched {
			fetchedIDs = append(fetchedIDs, id)
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return d.recordFetchedIDs(d.tx, current, fetchedIDs)
}

func (m *Message) hasDeliveryID(id api.DeliveryID) bool {
	return m.DeliveryID == id || slices.Contains(m.aliasIDs, id)
}

func (m *Message) appendDeliveryIDs(ids []api.DeliveryID) []api.DeliveryID {
	if m.DeliveryID.IsZero() {
		return ids
	}
	return append(append(ids, m.DeliveryID), m.aliasIDs...)
}

// isReadable reports whether no damage to message is known. It reads only a slice whose pack or
// payload has some, since that may be in another slice.
func (s *Service) isReadable(reader store.Reader, message *Message) (bool, error) {
	if message.isLost {
		return false, nil
	}
	var isDamaged bool
	var err error
	if message.hasPackLocation() {
		var pack store.BlobID
		if pack, _, _, err = locateSlice(reader, message); err == nil {
			isDamaged, err = s.store.GetDisk().IsBlobDamaged(reader, pack)
		}
	}
	if err == nil && !isDamaged && message.hasBodyBlob() {
		isDamaged, err = s.store.GetDisk().IsBlobDamaged(reader, message.blob)
	}
	if err != nil || !isDamaged || !message.IsSlice() {
		return err == nil && !isDamaged, err
	}
	slice := *message
	_, err = s.readBody(reader, &slice)
	return err == nil, nil
}
