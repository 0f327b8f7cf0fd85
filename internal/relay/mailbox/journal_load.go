package mailbox

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/relay/store"
)

const (
	// A relay serves nothing until it has loaded its journal, so up to maxLoadParts generations
	// of at least minPartRows are loaded in parallel. Each further one has its own table of mailboxes.
	maxLoadParts, minPartRows = 4, 64
	// prefetchedEntries is the number of entries whose mailboxes are looked up together.
	prefetchedEntries = 256
)

// load is synchronize for a relay that starts. No transaction may be using the cache. The
// result is nil, or has exactly the rows of reader's journal.
func (c *journalCache) load(reader store.Reader) (parts []*generation, _ error) {
	bounds, err := loadJournalBounds(reader)
	rowCount := bounds.next - bounds.first
	if err != nil || rowCount == 0 || c.getBounds().next > bounds.first {
		_, err = c.synchronize(reader)
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	partCount := min(max(rowCount/minPartRows, 1), maxLoadParts)
	var loaders errgroup.Group
	for index := range partCount {
		c.generationCount++
		part := &generation{id: c.generationCount, firstSequence: bounds.first + rowCount*index/partCount}
		parts = append(parts, part)
		loaders.Go(func() error { return part.loadRows(reader, bounds.first+rowCount*(index+1)/partCount) })
	}
	if err := loaders.Wait(); err != nil {
		return nil, err
	}
	c.generations, c.bounds = parts, bounds
	return parts, nil
}

// loadRows fills an empty generation with the rows before endSequence.
func (g *generation) loadRows(reader store.Reader, endSequence uint64) error {
	var finder slotFinder
	err := scanJournal(reader, journalBounds{g.firstSequence, endSequence}, func(sequence uint64, row []byte) error {
		if sequence != g.getNextSequence() {
			return nil
		}
		return g.appendEntries(row, finder.findSlots(g, row))
	})
	if err == nil && g.getNextSequence() < endSequence {
		err = fmt.Errorf("journal row %d is missing: %w", g.getNextSequence(), store.ErrCorrupt)
	}
	return err
}

// partialTail is what one generation has of the tail of a mailbox.
type partialTail struct {
	// header is nil if the cache lacks it. firstUID is its tailUID.
	header                    *header
	firstUID, nextUID, length uint32
	byteCount                 int64
}

// completeHeaders adds the tails in parts to the preloaded headers. The first
// delivery to each mailbox would otherwise follow its entries, while chat waits.
func (s *Service) completeHeaders(parts []*generation, uidSkip uint64) {
	tails := make([][]partialTail, len(parts))
	var readers sync.WaitGroup
	for index, part := range parts {
		readers.Go(func() { tails[index] = s.sumTails(part) })
	}
	readers.Wait()
	for _, partTails := range tails {
		for _, tail := range partTails {
			if h := tail.header; h != nil && tail.length > 0 {
				h.nextUID, h.tailLength, h.tailBytes = tail.nextUID, h.tailLength+tail.length, h.tailBytes+tail.byteCount
			}
		}
	}
	for _, partTails := range tails {
		for _, tail := range partTails {
			if h := tail.header; h != nil && !h.isComplete {
				h.markComplete(uidSkip)
			}
		}
	}
}

// sumTails counts, for each mailbox of g, the entries that collectEntries would return.
func (s *Service) sumTails(g *generation) []partialTail {
	headers := *s.headers // Prefetch writes to its receiver, and calls are concurrent.
	tails, locals := make([]partialTail, g.heads.Len()), make([]string, 0, prefetchedEntries)
	for first := 0; first < len(tails); first += len(locals) {
		for locals = locals[:0]; len(locals) < min(prefetchedEntries, len(tails)-first); {
			locals = append(locals, string(g.heads.GetKey(uint32(first+len(locals)))))
		}
		headers.Prefetch(slices.Values(locals))
		for index, local := range locals {
			if cached := headers.Get(nil, local); cached != nil {
				tails[first+index] = partialTail{header: cached, firstUID: cached.tailUID}
			}
		}
	}
	for mailbox := range tails {
		tail, list := &tails[mailbox], g.heads.At(uint32(mailbox))
		if list.length == 0 {
			continue
		}
		if tail.nextUID = g.slices.At(list.latest-1).uid + 1; list.firstUID >= tail.firstUID {
			tail.length, tail.byteCount = list.length, list.byteCount
			continue
		}
		for slice := g.slices.At(list.latest - 1); slice.uid >= tail.firstUID; slice = g.slices.At(slice.previous - 1) {
			tail.length, tail.byteCount = tail.length+1, tail.byteCount+int64(g.updates.At(slice.update).size)
		}
	}
	return tails
}

// slotFinder has the buffers of findSlots.
type slotFinder struct {
	text     []byte
	ends     []int
	locals   []string
	slots    []journalSlot
	pointers []*journalSlot
}

// findSlots returns a slot in g for each entry of value, which is valid until the next call. It looks up many
// mailboxes at a time, so that their cache misses overlap. It leaves the check of value to the caller.
func (f *slotFinder) findSlots(g *generation, value []byte) []*journalSlot {
	var codec entryCodec
	f.text, f.ends, f.locals, f.slots, f.pointers = f.text[:0], f.ends[:0], f.locals[:0], f.slots[:0], f.pointers[:0]
	row := store.NewDecoder(value, journalVersion)
	for range row.ReadCount() {
		f.text = append(f.text, row.ReadSharedBytes()...)
		f.ends = append(f.ends, len(f.text))
		codec.readNumbers(row)
	}
	text, start := string(f.text), 0
	for _, end := range f.ends {
		f.locals, start = append(f.locals, text[start:end]), end
	}
	for locals := range slices.Chunk(f.locals, prefetchedEntries) {
		g.heads.Prefetch(slices.Values(locals))
		for _, local := range locals {
			f.slots = append(f.slots, journalSlot{g.id, g.heads.FindOrAdd(local)})
		}
	}
	for index := range f.slots {
		f.pointers = append(f.pointers, &f.slots[index])
	}
	return f.pointers
}
