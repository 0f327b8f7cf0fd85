package federation

import (
	"sync"

	"example.org/vostok/internal/relay/store"
)

// signatureGenerationSize bounds the cache to twice as many signatures, of
// about 700 bytes each.
const signatureGenerationSize = 16384

// signatureCache signs a message once for all its destinations and retries.
// Signing here, and not when the message is queued, keeps the RSA operation
// off the store's serial write path and skips it for local mail.
type signatureCache struct {
	sign func(message []byte) (string, error)

	mutex             sync.Mutex
	current, previous map[store.BlobID]*cachedSignature
}

type cachedSignature struct {
	once  sync.Once
	field string
	err   error
}

func (c *signatureCache) getSignature(dataID store.BlobID, data []byte) (string, error) {
	entry := c.getEntry(dataID)
	entry.once.Do(func() { entry.field, entry.err = c.sign(data) })
	return entry.field, entry.err
}

func (c *signatureCache) getEntry(dataID store.BlobID) *cachedSignature {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.current[dataID]; entry != nil {
		return entry
	}
	entry := c.previous[dataID]
	if entry == nil {
		entry = &cachedSignature{}
	}
	if c.current == nil || len(c.current) >= signatureGenerationSize {
		c.previous, c.current = c.current, map[store.BlobID]*cachedSignature{}
	}
	c.current[dataID] = entry
	return entry
}
