package mailbox

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// The slices of one pack are stored as one row of the journal, with their UIDs. They
// form the tails of their mailboxes, until [Service.IndexJournal] or another change of
// a mailbox moves them to runs. An entry of the journal is obsolete once the header row
// of its mailbox has passed its UID.
//
// A row is the version and a count, followed by pairs of a local part and an entry.
const journalVersion = 2

// journalBounds are the sequence numbers [first, next) of the journal's rows.
type journalBounds struct{ first, next uint64 }

func loadJournalBounds(reader store.Reader) (journalBounds, error) {
	value, found, err := reader.Get(store.NewKey(tableJournalBounds))
	if err != nil || !found {
		return journalBounds{}, err
	}
	row := store.NewDecoder(value, 1)
	return journalBounds{row.ReadUint(), row.ReadUint()}, row.Finish()
}

func (b journalBounds) save(tx *store.Tx) {
	tx.Set(store.NewKey(tableJournalBounds), store.NewEncoder(1).PutUint(b.first).PutUint(b.next).Bytes())
}

func buildJournalKey(sequence uint64) store.Key {
	return store.NewKey(tableJournal).AppendUint64(sequence)
}

func scanJournal(reader store.Reader, bounds journalBounds, visit func(sequence uint64, row []byte) error) error {
	return reader.Scan(buildJournalKey(bounds.first), buildJournalKey(bounds.next), func(key, value []byte) (bool, error) {
		return true, visit(store.NewKeyDecoder(key).ReadUint64(), value)
	})
}

// journalCache holds the rows of the journal in memory. It is only a cache: each
// reader takes the bounds from its own state, so it sees no later row, and reads
// from the store what the cache lacks.
type journalCache struct {
	mutex sync.RWMutex
	// generations are consecutive, oldest first, and cover bounds.
	generations     []*generation
	bounds          journalBounds
	indexedSequence uint64
	generationCount uint32
	revived         atomic.Pointer[generation]
}

func (c *journalCache) getBounds() journalBounds {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.bounds
}

// synchronize makes the cache reach the end of reader's journal, and returns its
// bounds. In a transaction it also drops the rows that were rolled back.
func (c *journalCache) synchronize(reader store.Reader) (journalBounds, error) {
	bounds, err := loadJournalBounds(reader)
	if err != nil {
		return bounds, err
	}
	cached := c.getBounds()
	if _, isTransaction := reader.(*store.Tx); isTransaction && cached.next > bounds.next {
		c.truncate(bounds.next)
	} else if missing := (journalBounds{max(cached.next, bounds.first), bounds.next}); missing.first < missing.next {
		err = scanJournal(reader, missing, func(sequence uint64, row []byte) error { return c.addRow(bounds, sequence, row, nil) })
		if err == nil && c.getBounds().next < bounds.next {
			err = fmt.Errorf("journal row %d is missing: %w", c.getBounds().next, store.ErrCorrupt)
		}
	}
	return bounds, err
}

// addRow does nothing unless row continues the cache, or begins a journal that the
// cache has nothing of.
func (c *journalCache) addRow(bounds journalBounds, sequence uint64, row []byte, slots []*journalSlot) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bounds.next < bounds.first {
		c.generations, c.bounds = nil, journalBounds{bounds.first, bounds.first}
	}
	if sequence != c.bounds.next {
		return nil
	}
	if len(c.generations) == 0 || c.generations[len(c.generations)-1].isSealed {
		c.generationCount++
		c.generations = append(c.generations, &generation{id: c.generationCount, firstSequence: sequence})
	}
	err := c.generations[len(c.generations)-1].addRow(row, slots)
	if err == nil {
		c.bounds.next++
	}
	return err
}

func (c *journalCache) truncate(nextSequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.bounds.next > nextSequence && len(c.generations) > 0 {
		last := c.generations[len(c.generations)-1]
		if len(last.rowEnds) > 0 {
			last.removeLastRow()
			c.bounds.next--
		}
		if len(last.rowEnds) == 0 {
			c.generations = c.generations[:len(c.generations)-1]
		}
	}
}

// appendRow writes row to the journal. slots has an element for each of its entries.
func (c *journalCache) appendRow(tx *store.Tx, row []byte, slots []*journalSlot) error {
	bounds, err := c.synchronize(tx)
	if err != nil {
		return err
	}
	tx.Set(buildJournalKey(bounds.next), row)
	journalBounds{bounds.first, bounds.next + 1}.save(tx)
	return c.addRow(bounds, bounds.next, row, slots)
}

// listEntries returns the entries of owner with a UID of at least firstUID, in
// ascending order. It reuses buffer.
func (c *journalCache) listEntries(reader store.Reader, owner address.Address, firstUID uint32, buffer []tailEntry) ([]tailEntry, error) {
	entries, err := c.collectEntries(reader, buffer[:0], owner, firstUID, nil)
	slices.Reverse(entries)
	return entries, err
}

// findEntries returns those entries of listEntries that have one of ids, newest first.
func (c *journalCache) findEntries(reader store.Reader, owner address.Address, firstUID uint32, ids []api.DeliveryID) ([]tailEntry, error) {
	numbers := make([]int64, 0, len(ids))
	for _, id := range ids {
		if !id.IsZero() {
			numbers = append(numbers, int64(encodeID(id)))
		}
	}
	slices.Sort(numbers)
	return c.collectEntries(reader, nil, owner, firstUID, numbers)
}

// collectEntries is generation.collectEntries for all generations of reader's journal, newest first.
func (c *journalCache) collectEntries(reader store.Reader, entries []tailEntry, owner address.Address, firstUID uint32, ids []int64) ([]tailEntry, error) {
	bounds, err := c.synchronize(reader)
	if err != nil || bounds.first == bounds.next {
		return entries, err
	}
	c.mutex.RLock()
	for _, cached := range slices.Backward(c.generations) {
		entries = cached.collectEntries(entries, owner.Local(), firstUID, bounds, ids)
	}
	dropped := journalBounds{bounds.first, min(c.bounds.first, bounds.next)}
	c.mutex.RUnlock()
	if dropped.first < dropped.next { // The reader's state is older than the cache.
		old, err := c.reviveRows(reader, dropped)
		if err != nil {
			return nil, err
		}
		entries = old.collectEntries(entries, owner.Local(), firstUID, dropped, ids)
	}
	return entries, nil
}

// reviveRows returns rows that the cache has dropped. It keeps them briefly, since a
// reader that is this slow usually goes on to many more mailboxes.
func (c *journalCache) reviveRows(reader store.Reader, bounds journalBounds) (*generation, error) {
	const keepDuration = 10 * time.Second
	if old := c.revived.Load(); old != nil && old.firstSequence <= bounds.first && bounds.next <= old.getNextSequence() {
		return old, nil
	}
	old := &generation{firstSequence: bounds.first}
	if err := scanJournal(reader, bounds, func(_ uint64, row []byte) error { return old.addRow(row, nil) }); err != nil {
		return nil, err
	}
	c.revived.Store(old)
	time.AfterFunc(keepDuration, func() { c.revived.CompareAndSwap(old, nil) })
	return old, nil
}

// measure returns the bytes that the cache takes.
func (c *journalCache) measure() (byteCount int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, cached := range c.generations {
		byteCount += cached.measure()
	}
	return byteCount
}

// seal makes later rows start a new generation, and returns those so far.
func (c *journalCache) seal() []*generation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.generations {
		cached.isSealed = true
	}
	return slices.Clone(c.generations)
}

// markIndexed records that the store no longer has the rows before sequence.
func (c *journalCache) markIndexed(sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexedSequence = sequence
}

// dropIndexed forgets those rows.
func (c *journalCache) dropIndexed() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generations = slices.DeleteFunc(c.generations, func(cached *generation) bool { return cached.getNextSequence() <= c.indexedSequence })
	c.bounds.first = max(c.bounds.first, c.indexedSequence)
}
