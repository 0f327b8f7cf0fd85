package mailbox

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store"
)

// recentWeekCount is the part of the fetched index that a query reads first. Only a sender who was away for longer needs the rest.
const recentWeekCount = 26

// A request for minSortedLookups mailboxes reads them in the order of their rows. Fewer are too far apart to gain from that.
const minSortedLookups = 1024

var mailboxLookupCount = counter.New("mailbox_lookups", "Mailboxes that delivery queries have read, because the filter of IDs did not answer.")

// FindDeliveries returns the answer for each ID of each query. Each answer is linearizable. The
// status is DeliveryFetched, DeliveryStored with its position, DeliveryWait for a mailbox that
// would not take the mail, DeliveryRetryAfter for one whose turn has not come, or DeliveryAbsent. It
// reads each mailbox at most once.
func (s *Service) FindDeliveries(ctx context.Context, queries []api.DeliveryQuery) ([][]api.DeliveryAnswer, error) {
	answers, filter := api.AllocateAnswers(queries), s.idFilters.getFilter()
	coverages := s.idFilters.markAbsentIDs(filter, s.addressSuffix, queries, answers)
	lookups, queryLookups := map[address.Address]*lookup{}, make([]*lookup, len(queries))
	var ordered []*lookup
	for queryIndex, query := range queries {
		for index, id := range query.IDs {
			if answers[queryIndex][index].Status != "" {
				continue
			}
			current := lookups[query.Address]
			if current == nil {
				current = &lookup{owner: query.Address, coverage: coverages[queryIndex], statuses: make(map[api.DeliveryID]api.DeliveryStatus, len(query.IDs))}
				lookups[query.Address], ordered = current, append(ordered, current)
			}
			current.statuses[id], queryLookups[queryIndex] = api.DeliveryAbsent, current
		}
	}
	var position api.Position
	// The view also confirms the answers of the filter, which a deposed leader must not give.
	err := s.store.View(ctx, func(reader store.Reader) (err error) {
		if position, err = store.ReadPosition(reader); err != nil {
			return err
		}
		var doneCount int
		runLookups := func(reader store.Reader) (err error) {
			doneCount, err = s.runLookups(ctx, len(ordered), func(index int) error { return errors.Join(s.runLookup(reader, ordered[index], filter), ctx.Err()) })
			return err
		}
		if len(ordered) < minSortedLookups {
			err = runLookups(reader)
		} else {
			slices.SortFunc(ordered, compareLookups)
			err = store.ReadSequentially(reader, runLookups)
		}
		s.idFilters.countLookups(doneCount)
		mailboxLookupCount.Add(doneCount)
		for _, deferred := range ordered[doneCount:] {
			for id := range deferred.statuses {
				deferred.statuses[id] = api.DeliveryRetryAfter
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var relayCause api.DeliveryCause
	if s.store.CheckSpace() != nil {
		relayCause = api.CauseDiskFull
	}
	for queryIndex, query := range queries {
		for index, id := range query.IDs {
			answer, cause := &answers[queryIndex][index], relayCause
			if current := queryLookups[queryIndex]; answer.Status == "" {
				answer.Status, cause = current.statuses[id], cmp.Or(current.waitCause, relayCause)
			}
			if answer.Status == api.DeliveryStored {
				answer.Position = position
			} else if answer.Status == api.DeliveryAbsent && cause != "" {
				answer.Status, answer.Cause = api.DeliveryWait, cause
			}
		}
	}
	return answers, nil
}

// RunLookups runs other reads of mailboxes that a query needs within the same share of processor time; see lookupRunner.
func (s *Service) RunLookups(ctx context.Context, count int, lookUp func(index int) error) (doneCount int, err error) {
	return s.runLookups(ctx, count, lookUp)
}

// lookupRunner calls lookUp with the indexes below count, and may stop early. It returns the number of calls.
type lookupRunner func(ctx context.Context, count int, lookUp func(index int) error) (doneCount int, err error)

func runAllLookups(_ context.Context, count int, lookUp func(index int) error) (doneCount int, err error) {
	for ; doneCount < count && err == nil; doneCount++ {
		err = lookUp(doneCount)
	}
	return doneCount, err
}

// lookup is the IDs that one call of FindDeliveries looks for in one mailbox.
type lookup struct {
	owner    address.Address
	coverage coverage
	statuses map[api.DeliveryID]api.DeliveryStatus
	// waitCause is set if the mailbox takes no mail.
	waitCause api.DeliveryCause
}

// compareLookups orders lookups like the rows of their mailboxes.
func compareLookups(first, second *lookup) int {
	return cmp.Or(cmp.Compare(len(first.owner), len(second.owner)), cmp.Compare(first.owner, second.owner))
}

// canFetch reports whether the mail of holder can still reach its owner, as that of a retired account can.
func canFetch(holder account.Account) bool {
	return holder.State != account.Deleted && holder.Restriction != account.Banned
}

// runLookup adds a mailbox that lacks one of the IDs to filter, unless that is nil.
func (s *Service) runLookup(reader store.Reader, l *lookup, filter *idFilter) error {
	if l.coverage != covered {
		holder, found, err := s.accounts.Get(reader, l.owner)
		if !found || !holder.IsReceiving() {
			l.waitCause = api.CauseNoMailbox
		}
		if err != nil || !found || !canFetch(holder) {
			return err
		}
	}
	current, err := s.openHeader(reader, l.owner)
	if err != nil {
		return err
	}
	if current.isFull && l.waitCause == "" {
		l.waitCause = api.CauseMailboxFull
	}
	if err := s.matchMailbox(reader, current, l); err != nil {
		return err
	}
	if filter == nil || l.coverage != uncovered || l.waitCause != "" || !filter.canCover(current.header) || len(l.listAbsentIDs()) == 0 {
		return nil
	}
	// A row that cannot be read leaves the mailbox uncovered, and changes no answer.
	if ids, err := s.listDeliveryIDs(reader, current); err == nil {
		s.idFilters.coverMailbox(filter, l.owner, ids)
	}
	return nil
}

// listDeliveryIDs returns each ID that matchMailbox can find.
func (s *Service) listDeliveryIDs(reader store.Reader, current handle) (ids []api.DeliveryID, err error) {
	ids = make([]api.DeliveryID, 0, current.messageCount+current.fetchedIDCount)
	messageErr := s.scanMessages(reader, current, 0, func(message *Message) (bool, error) {
		ids = message.appendDeliveryIDs(ids)
		return true, nil
	})
	err = scanFetchedRows(reader, current, 0, func(_ []byte, _ weekNumber, row fetchedRow) (bool, error) {
		ids = row.appendIDs(ids)
		return true, nil
	})
	return ids, errors.Join(messageErr, err)
}

// matchMailbox sets the statuses of the IDs that the mailbox has.
func (s *Service) matchMailbox(reader store.Reader, current handle, l *lookup) error {
	absentCount, thisWeek := len(l.statuses), computeWeek(s.expiryClock.Now())
	matchWeeks := func(firstWeek, endWeek weekNumber) error {
		return scanFetchedRows(reader, current, firstWeek, func(_ []byte, week weekNumber, row fetchedRow) (bool, error) {
			status := api.DeliveryStored
			if week < thisWeek {
				status = api.DeliveryFetched
			}
			absentCount -= l.matchRow(row, status)
			return absentCount > 0 && week < endWeek, nil
		})
	}
	firstRecentWeek := thisWeek.subtract(recentWeekCount)
	if err := matchWeeks(firstRecentWeek, math.MaxUint32); err != nil || absentCount == 0 {
		return err
	}
	var ids []api.DeliveryID
	err := s.scanMessagesByID(reader, current, l.listAbsentIDs(), func(message *Message) (bool, error) {
		ids = message.appendDeliveryIDs(ids[:0])
		for _, id := range ids {
			if l.statuses[id] != api.DeliveryAbsent {
				continue
			}
			if isReadable, err := s.isReadable(reader, message); err != nil || !isReadable {
				return true, err
			}
			l.statuses[id], absentCount = api.DeliveryStored, absentCount-1
		}
		return absentCount > 0, nil
	})
	if err != nil || absentCount == 0 {
		return err
	}
	return matchWeeks(0, firstRecentWeek)
}

// matchRow gives status to the absent IDs that row has, and returns their number.
func (l *lookup) matchRow(row fetchedRow, status api.DeliveryStatus) (matchCount int) {
	// A binary search costs about as much as this many lookups in statuses.
	const searchCost = 4
	if len(l.statuses)*searchCost < row.countIDs() {
		for id, previous := range l.statuses {
			if previous == api.DeliveryAbsent && row.contains(id) {
				l.statuses[id], matchCount = status, matchCount+1
			}
		}
		return matchCount
	}
	for index := range row.countIDs() {
		if id := row.getID(index); l.statuses[id] == api.DeliveryAbsent {
			l.statuses[id], matchCount = status, matchCount+1
		}
	}
	return matchCount
}

func (l *lookup) listAbsentIDs() (ids []api.DeliveryID) {
	for id, status := range l.statuses {
		if status == api.DeliveryAbsent {
			ids = append(ids, id)
		}
	}
	return api.SortDeliveryIDs(ids)
}
