package queue

import "example.org/vostok/internal/address"

// watchers has callbacks, which are all added before Queue.Run.
type watchers struct {
	forTickets []func(address.Address, Ticket)
	forRoom    []func(string)
	forLosses  []func()
}

// WatchAll calls notify, which must not block, when a tracked message settles or gets an exception,
// and when one of its pending domains goes down. Calls can be spurious. Call it before Run.
func (q *Queue) WatchAll(notify func(owner address.Address, ticket Ticket)) {
	q.watchers.forTickets = append(q.watchers.forTickets, notify)
}

// WatchRoom calls notify when a domain is up and has room for held updates, once after each call of
// RequestRoom. Call it before Run.
func (q *Queue) WatchRoom(notify func(domain string)) {
	q.watchers.forRoom = append(q.watchers.forRoom, notify)
}

// WatchLosses calls notify, which must not block, when a result of HasLost may have changed.
// Call it before Run.
func (q *Queue) WatchLosses(notify func()) {
	q.watchers.forLosses = append(q.watchers.forLosses, notify)
}

// notifyEntries reports a change of those entries that are tracked. The caller holds no lock, so
// that the callbacks may use the queue.
func (w *watchers) notifyEntries(entries []*entry) {
	for _, e := range entries {
		for index := 0; index < len(w.forTickets) && e.terms.IsTracked; index++ {
			w.forTickets[index](e.terms.Owner, e.FirstTicket)
		}
	}
}
