package federation

import (
	"context"
	"sync"
	"sync/atomic"

	"example.org/vostok/internal/relay/queue"
)

// signatureGenerationSize bounds the cache to twice as many signatures, of
// about 700 bytes each.
const signatureGenerationSize = 4096

// signatureCache signs a message once for all its destinations and retries.
// Signing here, and not when the message is queued, keeps the RSA operation
// off the store's serial write path and skips it for local mail.
type signatureCache struct {
	mutex             sync.Mutex
	current, previous map[queue.Ticket]*cachedSignature
}

type cachedSignature struct {
	// lock is a semaphore, because signing can read the disk.
	lock     chan struct{}
	field    string
	isSigned bool
	// wasInterrupted is set once a request has failed after some of the message's slices were sent.
	wasInterrupted atomic.Bool
}

// getSignature calls sign unless an earlier call for ticket has succeeded.
func (c *signatureCache) getSignature(ctx context.Context, ticket queue.Ticket, sign func() (string, error)) (_ string, err error) {
	entry := c.getEntry(ticket)
	select {
	case entry.lock <- struct{}{}:
		defer func() { <-entry.lock }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if !entry.isSigned {
		entry.field, err = sign()
		entry.isSigned = err == nil
	}
	return entry.field, err
}

func (c *signatureCache) getEntry(ticket queue.Ticket) *cachedSignature {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.current[ticket]; entry != nil {
		return entry
	}
	entry := c.previous[ticket]
	if entry == nil {
		entry = &cachedSignature{lock: make(chan struct{}, 1)}
	}
	if c.current == nil || len(c.current) >= signatureGenerationSize {
		c.previous, c.current = c.current, map[queue.Ticket]*cachedSignature{}
	}
	c.current[ticket] = entry
	return entry
}
