package store

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// spanBoundaries separate the largest tables, so that the compactions of one do not rewrite another.
// The queue's log and backlog are apart from its receipts, so that their tombstones fill whole files,
// which Pebble then compacts. A file for every table would make it do so for the blobs after each flush.
var spanBoundaries = [...]Table{
	tableBlobs, tableBlobReferences, TableAccount, TableMailbox, TableMessages, TableMessages + 1, tableMailboxJournal, tableMailboxJournal + 1,
	TableQueue, tableQueueReceipts, TableFederation, TableRecord,
}

// The packages of these tables name them too.
const tableMailboxJournal, tableQueueReceipts = TableMailbox + 9, TableQueue + 6

// findSpanEnd is a pebble.SpanPolicyFunc that ends files at spanBoundaries.
func findSpanEnd(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	for _, boundary := range spanBoundaries {
		if len(startKey) == 0 || Table(startKey[0]) < boundary {
			return policy, NewKey(boundary), nil
		}
	}
	return policy, nil, nil
}

// compactionStepBytes bounds the tables that start in one step of compactRange, and so
// the disk space that it needs.
const compactionStepBytes = 64 << 20

// compactRange compacts a key range, and returns early once intactRows ends.
//
// Pebble panics if it is offered a grant for a manual compaction that was withdrawn
// after it was picked. A failure withdraws the other parts of a split compaction, so
// only one is ever requested. A cancellation follows the scheduler's last offer.
func (d *Disk) compactRange(lower, upper []byte) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(d.intactRows, func() {
		d.scheduler.Unregister()
		cancel()
	})()
	tables, err := d.listTables()
	if err != nil {
		return err
	}
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var stepBytes uint64
	for _, table := range tables {
		key := table.Smallest.UserKey
		if bytes.Compare(key, lower) <= 0 || bytes.Compare(key, upper) >= 0 {
			continue
		}
		if stepBytes += table.Size; stepBytes > compactionStepBytes {
			if err := d.db.Compact(ctx, lower, key, false); err != nil {
				return err
			}
			lower, stepBytes = key, table.Size
		}
	}
	return d.db.Compact(ctx, lower, upper, false)
}

// serialScheduler is a pebble.CompactionScheduler that runs one compaction at a
// time. Pebble's own polls every 100 ms for a raised concurrency limit, which
// would be most of an idle relay's CPU time.
type serialScheduler struct {
	db pebble.DBForCompaction
	// isStopped returns true once a table is damaged, which Pebble would try to
	// compact again and again.
	isStopped func() bool

	mutex          sync.Mutex
	isUnregistered bool
	// isGranted is true while a compaction runs or the next is being offered.
	isGranted bool
	// wasRefused is true if TrySchedule has failed since the last offer began.
	wasRefused bool
	offers     sync.WaitGroup
}

func (s *serialScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// Unregister returns after the last offer. It may be called repeatedly.
func (s *serialScheduler) Unregister() {
	s.mutex.Lock()
	s.isUnregistered = true
	s.mutex.Unlock()
	s.offers.Wait()
}

func (s *serialScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isUnregistered || s.isGranted || s.isStopped() {
		s.wasRefused = true
		return false, nil
	}
	s.isGranted = true
	return true, s
}

// Done passes the grant to a waiting compaction. Pebble does not repeat a refused
// TrySchedule, so a refusal during an offer causes another offer.
func (s *serialScheduler) Done() {
	for isFirst := true; s.beginOffer(isFirst); isFirst = false {
		isWaiting, _ := s.db.GetWaitingCompaction()
		isAccepted := isWaiting && s.db.Schedule(s)
		if s.offers.Done(); isAccepted {
			return
		}
	}
}

// beginOffer releases the grant if it returns false.
func (s *serialScheduler) beginOffer(isFirst bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isGranted = !s.isUnregistered && !s.isStopped() && (isFirst || s.wasRefused); s.isGranted {
		s.offers.Add(1)
	}
	s.wasRefused = false
	return s.isGranted
}

func (*serialScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*serialScheduler) Started()                                          {}
func (*serialScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*serialScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
