package queue

import (
	"sync"

	"example.org/vostok/internal/address"
)

// watchers has the callbacks of Queue.Watch, by owner.
type watchers struct {
	mutex     sync.Mutex
	callbacks map[address.Address]map[*func()]bool
}

// Watch calls notify, which must not block, when a tracked message of owner
// settles or gets an exception, when one of its pending domains goes down, and when
// the result of ListAffected may have changed. Calls can be spurious.
func (q *Queue) Watch(owner address.Address, notify func()) (stop func()) {
	w := &q.watchers
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.callbacks == nil {
		w.callbacks = map[address.Address]map[*func()]bool{}
	}
	if w.callbacks[owner] == nil {
		w.callbacks[owner] = map[*func()]bool{}
	}
	w.callbacks[owner][&notify] = true
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if delete(w.callbacks[owner], &notify); len(w.callbacks[owner]) == 0 {
			delete(w.callbacks, owner)
		}
	}
}

// notifyOwners runs the callbacks without a lock, so that they may use the queue.
func (w *watchers) notifyOwners(owners ...address.Address) {
	var due []*func()
	w.mutex.Lock()
	for _, owner := range owners {
		for callback := range w.callbacks[owner] {
			due = append(due, callback)
		}
	}
	w.mutex.Unlock()
	for _, callback := range due {
		(*callback)()
	}
}
