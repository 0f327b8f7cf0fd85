package mailbox

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/keytable"
	"example.org/vostok/internal/relay/store"
)

// A relay that gets many queries keeps a Bloom filter of its delivery IDs, and answers "absent" from
// it without reading a row. The filter gets each ID that enters any mailbox after its creation. A
// mailbox is covered once a query has added its earlier IDs. Nothing is ever removed, so neither a
// rollback nor a deletion can make the filter exclude an ID that a covered mailbox has. See journal/takeover-cost.md.
const (
	// A filter with idsPerWord lets about 2% of the absent IDs pass.
	idsPerWord     = 6
	minFilterWords = 128
	// A full filter is dropped, and the next has filterGrowthFactor times its size.
	filterGrowthFactor = 8
	// A filter is created after one lookup for each wordsPerLookup of its size. Covering
	// the mailboxes then costs about as much as those lookups have.
	wordsPerLookup = 16
	// wordsPerMailbox makes the table of mailboxes at most about as large as the filter.
	wordsPerMailbox = 5
	// maxLockedQueries bounds the time for which a request keeps deliveries waiting.
	maxLockedQueries = 256
)

var filterSeed = maphash.MakeSeed()

// coverage is what a filter knows about one mailbox.
type coverage uint8

const (
	uncovered coverage = iota
	// covered means that the filter has all IDs of the mailbox, and that the mailbox takes mail.
	covered
	// uncoverable is final. The mailbox may have stopped taking mail since the filter was created.
	uncoverable
)

// idFilter is one blocked Bloom filter. Its fields and methods require idFilterCache.mutex.
type idFilter struct {
	// words is nil in the placeholder that stands for no filter.
	words     []uint64
	idCount   int
	mailboxes keytable.Table[coverage] // by local part
	// writerCount counts the unfinished transactions that add to this filter.
	writerCount int
}

func (f *idFilter) locateID(id api.DeliveryID) (word *uint64, mask uint64) {
	hash := maphash.Comparable(filterSeed, encodeID(id))
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *idFilter) addID(id api.DeliveryID) {
	word, mask := f.locateID(id)
	// Without a branch on the word, the cache misses of successive calls overlap.
	*word, f.idCount = *word|mask, f.idCount+int(min(mask&^*word, 1))
}

func (f *idFilter) excludesID(id api.DeliveryID) bool {
	word, mask := f.locateID(id)
	return *word&mask != mask
}

func (f *idFilter) getCoverage(local string) coverage {
	if index, found := f.mailboxes.Find(local); found {
		return *f.mailboxes.At(index)
	}
	return uncovered
}

func (f *idFilter) raiseCoverage(local string, state coverage) {
	stored := f.mailboxes.At(f.mailboxes.FindOrAdd(local))
	*stored = max(*stored, state)
}

// canCover reports whether a mailbox with the header row current leaves room for the others. It needs no mutex.
func (f *idFilter) canCover(current *header) bool {
	return int64(current.messageCount)+int64(current.fetchedIDCount) <= int64(len(f.words)*idsPerWord/filterGrowthFactor)
}

// idFilterCache holds the current filter. It is safe for concurrent use.
type idFilterCache struct {
	mutex   sync.Mutex
	current *idFilter
	// staleWriterCount counts the unfinished transactions that add to an earlier filter. A view may
	// lack their IDs too, so no query uses current until they have ended.
	staleWriterCount int
	// lookupCount counts the mailboxes that queries have read since the last filter was dropped.
	lookupCount                 int
	nextWordCount, maxWordCount int

	// writer is the latest transaction that has used writerFilter.
	writer       *store.Tx
	writerFilter *idFilter
}

func newIDFilterCache(maxBytes int) *idFilterCache {
	const wordBytes = 8
	maxWordCount := max(maxBytes/wordBytes, 1)
	return &idFilterCache{current: &idFilter{}, nextWordCount: min(minFilterWords, maxWordCount), maxWordCount: maxWordCount}
}

// replaceFilter requires c.mutex.
func (c *idFilterCache) replaceFilter(next *idFilter) {
	c.current, c.staleWriterCount, c.lookupCount = next, c.staleWriterCount+c.current.writerCount, 0
}

// dropFullFilter requires c.mutex.
func (c *idFilterCache) dropFullFilter() {
	if f := c.current; f.idCount > len(f.words)*idsPerWord || f.mailboxes.Len() > len(f.words)/wordsPerMailbox+1 {
		c.nextWordCount = min(len(f.words)*filterGrowthFactor, c.maxWordCount)
		c.replaceFilter(&idFilter{})
	}
}

// modifyFilter calls modify with the filter of tx, if there is one.
func (c *idFilterCache) modifyFilter(tx *store.Tx, modify func(*idFilter)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer != tx {
		used := c.current
		c.writer, c.writerFilter, used.writerCount = tx, used, used.writerCount+1
		endWrite := func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if used.writerCount--; used != c.current {
				c.staleWriterCount--
			}
		}
		tx.OnCommit(endWrite)
		tx.OnRollback(endWrite)
	}
	if c.writerFilter.words != nil {
		modify(c.writerFilter)
		c.dropFullFilter()
	}
}

// addIDs must be called in each transaction that gives a mailbox ids.
func (c *idFilterCache) addIDs(tx *store.Tx, ids ...api.DeliveryID) {
	c.modifyFilter(tx, func(f *idFilter) {
		for _, id := range ids {
			f.addID(id)
		}
	})
}

// addMessageIDs is addIDs for the IDs of messages.
func (c *idFilterCache) addMessageIDs(tx *store.Tx, messages ...Message) {
	c.modifyFilter(tx, func(f *idFilter) {
		for index := range messages {
			for _, id := range messages[index].appendDeliveryIDs(nil) {
				f.addID(id)
			}
		}
	})
}

// uncoverMailbox must be called in each transaction after which the mailbox of owner may not take mail.
func (c *idFilterCache) uncoverMailbox(tx *store.Tx, owner address.Address) {
	c.modifyFilter(tx, func(f *idFilter) { f.raiseCoverage(owner.Local(), uncoverable) })
}

// getFilter returns a filter for the views that begin afterwards, or nil.
func (c *idFilterCache) getFilter() *idFilter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current.words == nil && c.lookupCount > c.nextWordCount/wordsPerLookup {
		c.replaceFilter(&idFilter{words: make([]uint64, c.nextWordCount)})
	}
	if c.current.words == nil || c.staleWriterCount > 0 {
		return nil
	}
	return c.current
}

// countLookups notes that a query has read count mailboxes.
func (c *idFilterCache) countLookups(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lookupCount += count
}

// coverMailbox takes all IDs that the mailbox of owner has in a view that began after getFilter had returned f.
func (c *idFilterCache) coverMailbox(f *idFilter, owner address.Address, ids []api.DeliveryID) {
	// A large mailbox keeps no delivery waiting for long.
	for chunk := range slices.Chunk(ids, 16*maxLockedQueries) {
		c.mutex.Lock()
		for _, id := range chunk {
			f.addID(id)
		}
		c.mutex.Unlock()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f.raiseCoverage(owner.Local(), covered)
	c.dropFullFilter()
}

// markAbsentIDs sets the status of each answer whose ID f excludes to DeliveryAbsent, and returns the
// coverage of each query's mailbox. f may be nil. addressSuffix is that of the relay's own addresses.
func (c *idFilterCache) markAbsentIDs(f *idFilter, addressSuffix string, queries []api.DeliveryQuery, answers [][]api.DeliveryAnswer) []coverage {
	coverages := make([]coverage, len(queries))
	for start := 0; start < len(queries) && f != nil; start += maxLockedQueries {
		chunk := queries[start:min(start+maxLockedQueries, len(queries))]
		c.mutex.Lock()
		f.mailboxes.Prefetch(func(yield func(string) bool) {
			for _, query := range chunk {
				if !yield(query.Address.Local()) {
					return
				}
			}
		})
		for offset, query := range chunk {
			if local, isLocal := strings.CutSuffix(string(query.Address), addressSuffix); isLocal {
				coverages[start+offset] = f.getCoverage(local)
			}
		}
		for offset, query := range chunk {
			for index := 0; index < len(query.IDs) && coverages[start+offset] == covered; index++ {
				if f.excludesID(query.IDs[index]) {
					answers[start+offset][index].Status = api.DeliveryAbsent
				}
			}
		}
		c.mutex.Unlock()
	}
	return coverages
}
