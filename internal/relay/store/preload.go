package store

import (
	"context"
	"errors"
)

const (
	// PreloadPageSize is the number of rows that a PageReader should read per call.
	// Each page waits for one group of transactions.
	PreloadPageSize = 16 << 10
	// preloadMissCount is the number of misses after which a Cache is preloaded. A
	// relay with little traffic thus spends no memory on it.
	preloadMissCount = 2048
	// maxStaleKeys bounds the memory that a slow or failed page costs.
	maxStaleKeys = 1 << 18
)

// CacheEntry is a value of a Cache with its key.
type CacheEntry[V any] struct {
	Key   string
	Value V
}

// PageReader returns the entries that follow those of its previous call, in the
// order of their rows.
type PageReader[V any] func(Reader) (page []CacheEntry[V], hasMore bool, err error)

// Preload waits until the Cache has missed often, and then fills it from readPage
// until the pages end or it is half full. Rows are read in key order and outside
// the commit loop, where a miss reads them at random and delays every write; see
// journal/large-relays.md.
//
// It may be called once, while transactions use the Cache. It returns nil if ctx
// ends or the store is closed. The Cache stays correct after an error.
func (c *Cache[V]) Preload(ctx context.Context, database *Store, readPage PageReader[V]) error {
	select {
	case <-c.cold:
	case <-ctx.Done():
		return nil
	}
	var page []CacheEntry[V]
	var readErr error
	for hasMore := true; ; {
		// A view that follows this transaction has every change that is not in staleKeys.
		err := database.UpdateUrgently(ctx, func(tx *Tx) error {
			hasMore = c.insertPage(tx, page) && hasMore
			if c.staleKeys = nil; hasMore {
				c.staleKeys = map[string]bool{}
			}
			return nil
		})
		if ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return nil
		}
		if err != nil || !hasMore {
			return errors.Join(readErr, err)
		}
		readErr = database.ViewLocal(ctx, func(reader Reader) (err error) {
			page, hasMore, err = readPage(reader)
			return err
		})
		if readErr != nil {
			page, hasMore = nil, false
		}
	}
}

// insertPage adds the entries that no transaction has used since the page began.
// It evicts nothing.
func (c *Cache[V]) insertPage(tx *Tx, page []CacheEntry[V]) (hasCapacity bool) {
	if c.attachToStore(tx); c.staleKeys == nil {
		return true
	}
	for _, entry := range page {
		if c.entries.isYoungFull() || c.entries.old != nil {
			return false
		}
		if !c.staleKeys[entry.Key] && !c.entries.contains(entry.Key) {
			c.entries.put(entry.Key, entry.Value)
		}
	}
	return true
}
