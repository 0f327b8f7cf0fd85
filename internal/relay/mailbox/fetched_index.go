package mailbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// The fetched index has the delivery IDs of the mail that all of a mailbox's devices have got,
// by the week on the expiry clock in which they were added. A row is a version and ascending
// IDs. Each week has at most one open row, which an acknowledgement rewrites. Its other rows
// never change.
const (
	fetchedRowVersion = 1
	// openRowSequence is below the sequence numbers of the other rows.
	openRowSequence = 0
	maxOpenRowIDs   = 64
	maxRowIDs       = 512
)

// ErrIndexFull is the error of AddFetchedIDs for a mailbox whose quota cannot hold the IDs.
var ErrIndexFull = errors.New("the fetched index is full")

// weekNumber counts the weeks of the expiry clock since 1970.
type weekNumber uint32

func computeWeek(now time.Time) weekNumber {
	return weekNumber(max(now.Unix(), 0) / int64(api.Week/time.Second))
}

// subtract stops at week 0.
func (w weekNumber) subtract(weekCount int) weekNumber { return w - min(w, weekNumber(weekCount)) }

func buildWeekKey(owner address.Address, week weekNumber) store.Key {
	return buildOwnerKey(tableFetchedIDs, owner).AppendUint32(uint32(week))
}

func encodeID(id api.DeliveryID) uint64 { return binary.BigEndian.Uint64(id[:]) }

func decodeID(number uint64) (id api.DeliveryID) {
	binary.BigEndian.PutUint64(id[:], number)
	return id
}

// fetchedRow is a row without its version.
type fetchedRow []byte

func parseFetchedRow(value []byte) (fetchedRow, error) {
	if len(value)%api.DeliveryIDSize != 1 || value[0] != fetchedRowVersion {
		return nil, fmt.Errorf("a row of the fetched index has %d bytes, expected version %d and whole IDs", len(value), fetchedRowVersion)
	}
	return value[1:], nil
}

func encodeFetchedRow(ids []api.DeliveryID) []byte {
	value := append(make([]byte, 0, 1+len(ids)*api.DeliveryIDSize), fetchedRowVersion)
	for _, id := range ids {
		value = append(value, id[:]...)
	}
	return value
}

func (r fetchedRow) countIDs() int { return len(r) / api.DeliveryIDSize }

func (r fetchedRow) getID(index int) api.DeliveryID {
	return api.DeliveryID(r[index*api.DeliveryIDSize:])
}

func (r fetchedRow) appendIDs(ids []api.DeliveryID) []api.DeliveryID {
	for index := range r.countIDs() {
		ids = append(ids, r.getID(index))
	}
	return ids
}

func (r fetchedRow) contains(id api.DeliveryID) bool {
	index := sort.Search(r.countIDs(), func(index int) bool { return encodeID(r.getID(index)) >= encodeID(id) })
	return index < r.countIDs() && r.getID(index) == id
}

// scanFetchedRows visits the rows from firstWeek on, oldest week first. key and row are valid
// only during the call.
func scanFetchedRows(reader store.Reader, current handle, firstWeek weekNumber, visit func(key []byte, week weekNumber, row fetchedRow) (more bool, err error)) error {
	if current.fetchedIDCount == 0 {
		return nil
	}
	prefix := buildOwnerKey(tableFetchedIDs, current.owner)
	return reader.Scan(buildWeekKey(current.owner, firstWeek), prefix.End(), func(key, value []byte) (bool, error) {
		row, err := parseFetchedRow(value)
		if err != nil {
			return false, err
		}
		return visit(key, weekNumber(store.NewKeyDecoder(key[len(prefix)-1:]).ReadUint32()), row)
	})
}

// appendFetchedIDs takes over ids. It makes room by deleting the oldest, so that the index never
// keeps mail out. The caller saves the header.
func (s *Service) appendFetchedIDs(tx *store.Tx, current handle, week weekNumber, ids []api.DeliveryID) error {
	if len(ids) == 0 {
		return nil
	}
	if excessCount := int64(current.fetchedIDCount) + int64(len(ids)) - s.getMaxFetchedIDs(); excessCount > 0 {
		if err := evictFetchedIDs(tx, current, week, min(excessCount, 2*int64(len(ids)))); err != nil {
			return err
		}
	}
	weekKey := buildWeekKey(current.owner, week)
	openKey := weekKey.AppendUint64(openRowSequence)
	var open fetchedRow
	value, found, err := tx.Get(openKey)
	if found {
		open, err = parseFetchedRow(value)
	}
	if err != nil {
		return err
	}
	ids = api.SortDeliveryIDs(open.appendIDs(ids))
	if current.fetchedIDCount += uint32(len(ids) - open.countIDs()); len(ids) < maxOpenRowIDs {
		tx.Set(openKey, encodeFetchedRow(ids))
		return nil
	}
	if found {
		tx.Delete(openKey)
	}
	for chunk := range slices.Chunk(ids, maxRowIDs) {
		sequence, err := tx.NextID(tableFetchedIDs)
		if err != nil {
			return err
		}
		tx.Set(weekKey.AppendUint64(sequence), encodeFetchedRow(chunk))
	}
	return nil
}

// getMaxFetchedIDs returns the limit of one mailbox's index.
func (s *Service) getMaxFetchedIDs() int64 {
	return min(s.limits.Load().UpdateQuotaBytes/4/api.DeliveryIDSize, api.MaxFetchedIndexIDs)
}

// evictFetchedIDs deletes the oldest rows until idCount IDs are gone. It keeps the open row of openWeek, which has the latest.
func evictFetchedIDs(tx *store.Tx, current handle, openWeek weekNumber, idCount int64) error {
	openKey := buildWeekKey(current.owner, openWeek).AppendUint64(openRowSequence)
	return scanFetchedRows(tx, current, 0, func(key []byte, _ weekNumber, row fetchedRow) (bool, error) {
		if !bytes.Equal(key, openKey) {
			tx.Delete(key)
			current.fetchedIDCount, idCount = current.fetchedIDCount-uint32(row.countIDs()), idCount-int64(row.countIDs())
		}
		return idCount > 0, nil
	})
}

// recordFetchedIDs adds ids, which it takes over, to this week, and saves the header.
func (s *Service) recordFetchedIDs(tx *store.Tx, current handle, ids []api.DeliveryID) error {
	if len(ids) == 0 {
		return nil
	}
	if err := s.appendFetchedIDs(tx, current, computeWeek(s.expiryClock.Now()), ids); err != nil {
		return err
	}
	return s.saveHeader(tx, current)
}

// indexAcknowledgedMail adds the IDs of the mail that every linked device has by now, from at most
// maxIndexedEntries entries.
func (s *Service) indexAcknowledgedMail(tx *store.Tx, current *state) (hasMore bool, err error) {
	lastUID := current.getFetchedUID()
	if lastUID <= current.indexedUID {
		return false, nil
	}
	var ids []api.DeliveryID
	entryCount := 0
	err = s.scanMessages(tx, current.handle, current.indexedUID+1, func(message *Message) (bool, error) {
		if message.UID > lastUID {
			return false, nil
		}
		ids, entryCount = message.appendDeliveryIDs(ids), entryCount+1
		if hasMore = message.UID < lastUID && max(entryCount, len(ids)) >= maxIndexedEntries; hasMore {
			lastUID = message.UID
		}
		return message.UID < lastUID, nil
	})
	if err == nil {
		err = s.appendFetchedIDs(tx, current.handle, computeWeek(s.expiryClock.Now()), ids)
	}
	if current.indexedUID = lastUID; err != nil {
		return false, err
	}
	return hasMore, s.saveHeader(tx, current.handle)
}

// getFirstKeptWeek returns the week before which the index has expired at the time now.
func getFirstKeptWeek(now time.Time) weekNumber {
	return computeWeek(now).subtract(api.FetchedIndexWeeks)
}

func hasFetchedIDsBefore(reader store.Reader, current handle, firstKeptWeek weekNumber) (found bool, err error) {
	err = scanFetchedRows(reader, current, 0, func(_ []byte, week weekNumber, _ fetchedRow) (bool, error) {
		found = week < firstKeptWeek
		return false, nil
	})
	return found, err
}

// deleteFetchedIDs deletes up to maxDeletions rows of the weeks before firstKeptWeek.
func (s *Service) deleteFetchedIDs(tx *store.Tx, current handle, firstKeptWeek weekNumber) (hasMore bool, err error) {
	rowCount := 0
	err = scanFetchedRows(tx, current, 0, func(key []byte, week weekNumber, row fetchedRow) (bool, error) {
		if week >= firstKeptWeek {
			return false, nil
		}
		tx.Delete(key)
		current.fetchedIDCount, rowCount = current.fetchedIDCount-uint32(row.countIDs()), rowCount+1
		return rowCount < maxDeletions, nil
	})
	if err != nil || rowCount == 0 {
		return false, err
	}
	return rowCount == maxDeletions, s.saveHeader(tx, current)
}

// VisitFetchedIDs visits the rows of owner's fetched index, oldest week first, until visit returns
// false. It starts after the row that cursor names, or at the age of maxAge weeks if cursor is empty.
func (s *Service) VisitFetchedIDs(reader store.Reader, owner address.Address, maxAge int, cursor string, visit func(week api.FetchedWeek, cursor string) (more bool)) error {
	current, err := s.openHeader(reader, owner)
	if err != nil {
		return err
	}
	thisWeek, prefixLength := computeWeek(s.expiryClock.Now()), len(buildOwnerKey(tableFetchedIDs, owner))
	return scanFetchedRows(reader, current, thisWeek.subtract(maxAge), func(key []byte, week weekNumber, row fetchedRow) (bool, error) {
		rowCursor := fmt.Sprintf("%x", key[prefixLength:])
		return rowCursor <= cursor || visit(api.FetchedWeek{Age: int(thisWeek.subtract(int(week))), IDs: row.appendIDs(nil)}, rowCursor), nil
	})
}

// ReadFetchedPage returns as much of VisitFetchedIDs as fits in one page.
func (s *Service) ReadFetchedPage(reader store.Reader, owner address.Address, maxAge int, cursor string) (page api.FetchedPage, _ error) {
	current, err := s.openHeader(reader, owner)
	if err != nil {
		return page, err
	}
	page.UID = current.indexedUID
	idCount := 0
	err = s.VisitFetchedIDs(reader, owner, maxAge, cursor, func(row api.FetchedWeek, rowCursor string) bool {
		if idCount += len(row.IDs); idCount > api.MaxFetchedPageIDs {
			page.Cursor = cursor
			return false
		}
		if len(page.Weeks) == 0 || page.Weeks[len(page.Weeks)-1].Age != row.Age {
			page.Weeks = append(page.Weeks, api.FetchedWeek{Age: row.Age})
		}
		last := &page.Weeks[len(page.Weeks)-1]
		last.IDs, cursor = append(last.IDs, row.IDs...), rowCursor
		return true
	})
	return page, err
}

// AddFetchedIDs adds the IDs that another mailbox of the same user has in its index, at their
// ages, unless this one has them already. It returns ErrIndexFull if the index
// would exceed api.MaxFetchedIndexIDs or a quarter of the update quota.
func (s *Service) AddFetchedIDs(tx *store.Tx, owner address.Address, weeks []api.FetchedWeek) error {
	current, err := s.openMailbox(tx, owner)
	if err != nil {
		return err
	}
	thisWeek := computeWeek(s.expiryClock.Now())
	newIDs := map[api.DeliveryID]weekNumber{}
	for _, added := range weeks {
		for _, id := range added.IDs {
			if week, found := newIDs[id]; !id.IsZero() && (!found || thisWeek.subtract(added.Age) < week) {
				newIDs[id] = thisWeek.subtract(added.Age)
			}
		}
	}
	err = scanFetchedRows(tx, current, 0, func(_ []byte, _ weekNumber, row fetchedRow) (bool, error) {
		for index := range row.countIDs() {
			delete(newIDs, row.getID(index))
		}
		return len(newIDs) > 0, nil
	})
	if err != nil || len(newIDs) == 0 {
		return err
	}
	idCount, maxIDCount := int64(current.fetchedIDCount)+int64(len(newIDs)), s.getMaxFetchedIDs()
	if idCount > maxIDCount {
		return fmt.Errorf("%w: it would have %d IDs, and the limit is %d", ErrIndexFull, idCount, maxIDCount)
	}
	idsByWeek := map[weekNumber][]api.DeliveryID{}
	for id, week := range newIDs {
		idsByWeek[week] = append(idsByWeek[week], id)
	}
	for _, week := range slices.Sorted(maps.Keys(idsByWeek)) {
		s.idFilters.addIDs(tx, idsByWeek[week]...)
		if err := s.appendFetchedIDs(tx, current, week, idsByWeek[week]); err != nil {
			return err
		}
	}
	return errors.Join(tx.CheckSpace(), s.saveHeader(tx, current))
}
