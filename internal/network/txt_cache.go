package network

import (
	"context"
	"strings"
	"sync"
	"time"
)

const (
	// txtLifetime applies because the resolver does not report that of a record.
	txtLifetime = time.Minute
	// txtTimeout bounds a query, which outlives its caller.
	txtTimeout = 20 * time.Second
	// A name for which a caller has given up fails at once for slowNameLifetime, while further
	// queries run in the background.
	slowNameLifetime                     = time.Hour
	maxCachedTXTCount, maxCachedTXTBytes = 2048, 2048
	maxBackgroundQueries                 = 256
)

// txtCache spares each received message a query for its DKIM key, and keeps a domain whose
// name servers are gone from delaying more than one.
type txtCache struct {
	mutex        sync.Mutex
	entries      map[string]*txtEntry
	runningCount int
}

type txtEntry struct {
	// done is closed when the other fields but slowErr are set.
	done       chan struct{}
	records    []string
	err        error
	finishedAt time.Time
	// slowErr, unless nil, is the result for callers while the query runs.
	slowErr error
}

func (c *txtCache) lookup(ctx context.Context, resolver DNS, name string) ([]string, error) {
	c.mutex.Lock()
	entry := c.entries[name]
	if entry == nil || !entry.finishedAt.IsZero() && (entry.err != nil || time.Since(entry.finishedAt) > txtLifetime) {
		if c.runningCount >= maxBackgroundQueries {
			c.mutex.Unlock()
			return resolver.LookupTXT(ctx, name)
		}
		entry = c.startQuery(resolver, name, entry)
	}
	slowErr := entry.slowErr
	c.mutex.Unlock()
	if slowErr != nil {
		return nil, slowErr
	}
	select {
	case <-entry.done:
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if entry.finishedAt.IsZero() {
			entry.slowErr = ctx.Err()
			return nil, ctx.Err()
		}
	}
	return entry.records, entry.err
}

// startQuery replaces previous, which may be nil. The caller holds c.mutex.
func (c *txtCache) startQuery(resolver DNS, name string, previous *txtEntry) *txtEntry {
	entry := &txtEntry{done: make(chan struct{})}
	if previous != nil && time.Since(previous.finishedAt) < slowNameLifetime {
		entry.slowErr = previous.slowErr
	}
	if c.entries == nil || len(c.entries) >= maxCachedTXTCount {
		c.entries = map[string]*txtEntry{}
	}
	c.entries[name], c.runningCount = entry, c.runningCount+1
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), txtTimeout)
		defer cancel()
		records, err := resolver.LookupTXT(ctx, name)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if entry.records, entry.err, entry.finishedAt = records, err, time.Now(); err == nil || isNotFound(err) {
			entry.slowErr = nil
		}
		if c.runningCount--; len(strings.Join(records, "")) > maxCachedTXTBytes {
			delete(c.entries, name)
		}
		close(entry.done)
	}()
	return entry
}
