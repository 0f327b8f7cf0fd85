package records

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/vostok/internal/format/record"
)

// All unexported functions of this file need the mutex of the lookupService.

const (
	// An entry without a watcher lasts for a random time of up to maxUnwatchedAge, so that
	// the record relay does not see the keys of one device end together.
	maxUnwatchedAge = time.Hour
	// entryBytes and watchBytes estimate their memory.
	entryBytes, watchBytes = 192, 40
	// maxCachedRecordBytes exceeds the size of an ordinary locator record.
	maxCachedRecordBytes = 4 << 10
	// Beyond maxCachedSources record relays, a further one gets no entries.
	maxCachedSources = 4096
)

// source is what a lookupService knows of one record relay.
type source struct {
	domain string
	open   *lookupBatch
	wake   chan struct{}
	// cursor is that of the last poll with a response, and isFailing is set if a later one had none.
	cursor    uint64
	isFailing bool
	entries   map[record.Key]*entry
	// watchCount counts the watchers of all entries.
	watchCount int
	// evicted has the keys whose subscriptions the next poll ends.
	evicted []record.Key
	sweptAt time.Time
}

// entry is one copy of a record. It is removed when the copy may have changed.
type entry struct {
	source *source
	key    record.Key
	// isRead is false in an entry that only waits for the end of an outage.
	isRead bool
	// sequence is 0 for no record. record is nil once its memory is needed.
	sequence  uint64
	record    *record.Record
	watchers  []*Watcher
	expiresAt time.Time
}

func (e *entry) canAnswer(knownSequence uint64) bool {
	return e.isRead && (e.sequence <= knownSequence || e.record != nil)
}

// cacheMemory divides the memory of a lookupService.
type cacheMemory struct {
	// freeBytes is what entries and watches have left of totalBytes.
	totalBytes, freeBytes int64
	// withRecords has the entries that got a record, oldest first, and freeRecordBytes is what those have left.
	withRecords     []cachedRecord
	freeRecordBytes int64
}

type cachedRecord struct {
	owner     *entry
	byteCount int64
}

func newCacheMemory(limitBytes int64) cacheMemory {
	return cacheMemory{totalBytes: limitBytes * 3 / 4, freeBytes: limitBytes * 3 / 4, freeRecordBytes: limitBytes / 4}
}

// getOrAddEntry returns nil if a new entry would leave less than reservedBytes free.
func (l *lookupService) getOrAddEntry(current *source, key record.Key, reservedBytes int64) *entry {
	if found := current.entries[key]; found != nil {
		return found
	}
	if l.cache.freeBytes-entryBytes < reservedBytes || len(l.sources) > maxCachedSources && len(current.entries) == 0 {
		return nil
	}
	l.cache.freeBytes -= entryBytes
	current.entries[key] = &entry{source: current, key: key, expiresAt: l.drawExpiry()}
	return current.entries[key]
}

func (l *lookupService) drawExpiry() time.Time { return l.clock.Now().Add(rand.N(maxUnwatchedAge)) }

// storeRead caches the result of a read that has subscribed to key. Entries without a watcher get half of the memory.
func (l *lookupService) storeRead(current *source, key record.Key, read *record.Record) {
	cached := l.getOrAddEntry(current, key, l.cache.totalBytes/2)
	if cached == nil {
		current.evicted = append(current.evicted, key)
		return
	}
	if cached.isRead, cached.sequence, cached.record = true, getSequence(read), nil; read == nil || countChargedBytes(*read) > maxCachedRecordBytes {
		return
	}
	// read shares the buffer of a whole response.
	cached.record = &record.Record{Sequence: read.Sequence, Ciphertext: bytes.Clone(read.Ciphertext), Signature: bytes.Clone(read.Signature)}
	added := cachedRecord{cached, int64(countChargedBytes(*read)) + entryBytes}
	l.cache.withRecords, l.cache.freeRecordBytes = append(l.cache.withRecords, added), l.cache.freeRecordBytes-added.byteCount
	for l.cache.freeRecordBytes < 0 {
		oldest := l.cache.withRecords[0]
		oldest.owner.record, l.cache.withRecords[0] = nil, cachedRecord{}
		l.cache.withRecords, l.cache.freeRecordBytes = l.cache.withRecords[1:], l.cache.freeRecordBytes+oldest.byteCount
	}
}

// addWatch reports whether watcher, which may be nil, now watches key. It may use as much memory as remains free.
func (l *lookupService) addWatch(current *source, key record.Key, watcher *Watcher) bool {
	if watcher == nil || watcher.isClosed {
		return false
	}
	if _, isWatched := watcher.entries[current.entries[key]]; isWatched {
		return true
	}
	heldBytes := int64(len(watcher.entries)+len(watcher.changed)+1) * (entryBytes + watchBytes)
	if heldBytes > l.cache.freeBytes {
		return false
	}
	watched := l.getOrAddEntry(current, key, watchBytes)
	if watched == nil {
		return false
	}
	if watcher.entries == nil {
		watcher.entries = map[*entry]struct{}{}
	}
	watcher.entries[watched], watched.watchers = struct{}{}, append(watched.watchers, watcher)
	current.watchCount++
	l.cache.freeBytes -= watchBytes
	return true
}

// notifyWatchers ends the watches of watched.
func (l *lookupService) notifyWatchers(watched *entry) {
	for _, watcher := range watched.watchers {
		delete(watcher.entries, watched)
		if watcher.changed = append(watcher.changed, watched.key); len(watcher.changed) == 1 {
			watcher.wake()
		}
	}
	l.refundWatches(watched, len(watched.watchers))
	watched.watchers = nil
}

func (l *lookupService) refundWatches(watched *entry, count int) {
	watched.source.watchCount -= count
	l.cache.freeBytes += int64(count) * watchBytes
}

func (l *lookupService) removeEntry(removed *entry) {
	l.notifyWatchers(removed)
	delete(removed.source.entries, removed.key)
	removed.record = nil
	l.cache.freeBytes += entryBytes
}

// applyPoll also notifies all watchers of the start and the end of an outage. Another relay of theirs may reach the record relay.
func (l *lookupService) applyPoll(current *source, response changePoll, err error) {
	if isFailing := err != nil; isFailing != current.isFailing || response.isReset {
		current.isFailing = isFailing
		for _, cached := range current.entries {
			if l.notifyWatchers(cached); response.isReset || !cached.isRead {
				l.removeEntry(cached)
			}
		}
	}
	if err == nil {
		current.cursor = response.cursor
	}
	for _, key := range response.keys {
		if cached := current.entries[key]; cached != nil {
			l.removeEntry(cached)
		}
	}
}

// evictExpired reads the entries at most once in each interval of polls.
func (l *lookupService) evictExpired(current *source) {
	now := l.clock.Now()
	if now.Sub(current.sweptAt) < pollBackoff.Max {
		return
	}
	current.sweptAt = now
	for key, cached := range current.entries {
		if len(cached.watchers) > 0 {
			cached.expiresAt = l.drawExpiry()
		} else if now.After(cached.expiresAt) {
			l.removeEntry(cached)
			current.evicted = append(current.evicted, key)
		}
	}
}

// Watcher collects, for one connection of a device, the keys of the lookups whose results may have changed. A
// watch ends with its notification or with the connection. It is safe for concurrent use.
type Watcher struct {
	service  *lookupService
	wake     func()
	entries  map[*entry]struct{}
	changed  []record.Key
	isClosed bool
}

type watcherKey struct{}

// NewWatcher returns a Watcher that calls wake, which must not block, when TakeChanges has keys.
func (s *Service) NewWatcher(wake func()) *Watcher { return &Watcher{service: s.lookups, wake: wake} }

// Attach returns the context for a call of Service.Exchange whose lookups may ask for a watch.
func (w *Watcher) Attach(ctx context.Context) context.Context {
	return context.WithValue(ctx, watcherKey{}, w)
}

// TakeChanges returns the keys that have been notified since the last call. w may be nil.
func (w *Watcher) TakeChanges() (keys []record.Key) {
	if w != nil {
		w.service.mutex.Lock()
		defer w.service.mutex.Unlock()
		keys, w.changed = w.changed, nil
	}
	return keys
}

// Close ends all watches. w may be nil.
func (w *Watcher) Close() {
	if w == nil {
		return
	}
	w.service.mutex.Lock()
	defer w.service.mutex.Unlock()
	for watched := range w.entries {
		watched.watchers = slices.DeleteFunc(watched.watchers, func(other *Watcher) bool { return other == w })
		w.service.refundWatches(watched, 1)
	}
	w.entries, w.isClosed = nil, true
}
