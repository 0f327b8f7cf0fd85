package federation

import (
	"context"
	"maps"
	"sync"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/peer"
)

// If a probe shows that a batch has not arrived, its sender skips the sections whose lease has ended, and the holder
// queues them anew. The batch may still be in the network or waiting for its commit, and must then not be stored.

// maxFences bounds the memory. Beyond it, the idle ones are dropped, which can cost a repeat.
const maxFences = 1 << 14

var errFenced = &requestError{peer.StatusUnavailable, "the batch precedes the latest probe of its stream"}

// fence orders the batches and probes of one sender's stream of updates. It is volatile, like the connections that it guards against.
type fence struct {
	// lock has an element while a request runs, and guards senderEpoch and settleVersion.
	lock chan struct{}
	// requestCount includes the waiting requests, and requires fences.mutex.
	requestCount int
	// senderEpoch and settleVersion are from the latest probe.
	senderEpoch   api.Epoch
	settleVersion uint64
}

// fences has a fence by sending domain. The zero value is ready for use.
type fences struct {
	mutex    sync.Mutex
	bySender map[string]*fence
}

// runInOrder runs serve after the earlier requests of sender, unless received is a batch from before its latest probe.
// A sender raises its settle version between a failed batch and the probe.
func (f *fences) runInOrder(ctx context.Context, sender string, received *streamBatch, serve func() error) error {
	current := f.retainFence(sender)
	defer f.releaseFence(current)
	select {
	case current.lock <- struct{}{}:
		defer func() { <-current.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	switch isOutdated := received.settleVersion < current.settleVersion; {
	case len(received.messages) > 0 && isOutdated:
		return errFenced
	case len(received.messages) == 0 && (!isOutdated || received.senderEpoch != current.senderEpoch): // A restore lowers the version.
		current.senderEpoch, current.settleVersion = received.senderEpoch, received.settleVersion
	}
	return serve()
}

func (f *fences) retainFence(sender string) *fence {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current := f.bySender[sender]
	if current == nil {
		if f.bySender == nil {
			f.bySender = map[string]*fence{}
		} else if len(f.bySender) >= maxFences {
			maps.DeleteFunc(f.bySender, func(_ string, each *fence) bool { return each.requestCount == 0 })
		}
		current = &fence{lock: make(chan struct{}, 1)}
		f.bySender[sender] = current
	}
	current.requestCount++
	return current
}

func (f *fences) releaseFence(current *fence) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current.requestCount--
}
