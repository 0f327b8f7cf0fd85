package witness

import (
	"sync"

	"example.org/vostok/internal/api"
)

// maxCachedSeals covers the distance between the cursors of witnesses that answer. It is about 4 MiB of ordinary copies.
const maxCachedSeals = 8 * maxCopiesPerExchange

// sealCache lets all witnesses share the record of a copy, whose key derivation and signature are most of
// the copy's CPU time. It is safe for concurrent use, and its zero value is empty.
type sealCache struct {
	mutex      sync.Mutex
	young, old map[sealKey]func() api.RecordOperation
}

// sealKey identifies the value of a copy.
type sealKey struct {
	name     string
	revision uint64
}

// buildWrite returns the operation that writes entry to the witness at domain.
func (c *sealCache) buildWrite(options Options, domain string, entry namedCopy) api.RecordOperation {
	seal := func() api.RecordOperation {
		signer := options.newCopySigner(entry.name)
		sealed, _ := signer.Seal(options.deriveKey("encryption"), entry.revision, entry.value) // Put has checked the size.
		return api.RecordOperation{Key: signer.Key(), Write: &sealed}
	}
	if len(entry.value) <= largeCopyBytes {
		seal = c.getOrAdd(sealKey{entry.name, entry.revision}, seal)
	}
	operation := seal()
	operation.Relay = domain
	return operation
}

// getOrAdd returns a function that calls the first seal of key once.
func (c *sealCache) getOrAdd(key sealKey, seal func() api.RecordOperation) func() api.RecordOperation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.young[key]; cached != nil {
		return cached
	} else if cached := c.old[key]; cached != nil {
		return cached
	}
	if c.young == nil || len(c.young) == maxCachedSeals/2 {
		c.young, c.old = map[sealKey]func() api.RecordOperation{}, c.young
	}
	c.young[key] = sync.OnceValue(seal)
	return c.young[key]
}

// clearSeals frees the memory.
func (c *sealCache) clearSeals() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.young, c.old = nil, nil
}
