package queue

import (
	"maps"
	"slices"
	"sync"

	"example.org/vostok/internal/address"
)

// watchers has the callbacks of Queue.Watch, by owner.
type watchers struct {
	mutex         sync.Mutex
	callbacks     map[address.Address]map[*func()]bool
	forAll        []func(address.Address, Ticket)
	forRecoveries []func(string)
	forLosses     []func()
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

// WatchAll is Watch for all owners, with the ticket. Call it before Run.
func (q *Queue) WatchAll(notify func(owner address.Address, ticket Ticket)) {
	w := &q.watchers
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.forAll = append(w.forAll, notify)
}

// WatchRecoveries calls notify when a domain is neither down nor has a backlog, after
// GetDestination has reported either. Call it before Run.
func (q *Queue) WatchRecoveries(notify func(domain string)) {
	q.watchers.forRecoveries = append(q.watchers.forRecoveries, notify)
}

// WatchLosses calls notify, which must not block, when a result of HasLost may have changed.
// Call it before Run.
func (q *Queue) WatchLosses(notify func()) {
	q.watchers.forLosses = append(q.watchers.forLosses, notify)
}

// notifyEntries reports a change of those entries that are tracked.
func (w *watchers) notifyEntries(entries []*entry) {
	for _, e := range entries {
		if e.terms.IsTracked {
			w.notify(e.terms.Owner, e.FirstTicket)
		}
	}
}

// notify runs the callbacks without a lock, so that they may use the queue.
func (w *watchers) notify(owner address.Address, ticket Ticket) {
	w.mutex.Lock()
	forOwner, forAll := slices.Collect(maps.Keys(w.callbacks[owner])), w.forAll
	w.mutex.Unlock()
	for _, callback := range forOwner {
		(*callback)()
	}
	for _, callback := range forAll {
		callback(owner, ticket)
	}
}
