package mailbox

import (
	"slices"
	"sync"

	"example.org/vostok/internal/address"
)

// Change is what happened to a mailbox.
type Change int

// The changes that a watcher learns of.
const (
	// ChangeRemoval means that messages may have been deleted.
	ChangeRemoval Change = iota
	// ChangeChat and ChangeUpdate mean that such a message was added.
	ChangeChat
	ChangeUpdate
)

// Watch calls notify after each durable change of owner's mailbox, until stop is
// called. notify runs on the store's goroutine, and must not block.
func (s *Service) Watch(owner address.Address, notify func(Change)) (stop func()) {
	s.watchers.add(owner, &notify)
	return func() {
		s.accounts.NoteActivity(owner)
		s.watchers.remove(owner, &notify)
	}
}

// IsConnected reports whether a client has the mailbox of owner selected.
func (s *Service) IsConnected(owner address.Address) bool { return s.watchers.contains(owner) }

type watcherSet struct {
	mutex     sync.Mutex
	callbacks map[address.Address][]*func(Change)
}

func (w *watcherSet) add(owner address.Address, callback *func(Change)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.callbacks == nil {
		w.callbacks = map[address.Address][]*func(Change){}
	}
	w.callbacks[owner] = append(w.callbacks[owner], callback)
}

func (w *watcherSet) remove(owner address.Address, callback *func(Change)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.callbacks[owner] = slices.DeleteFunc(w.callbacks[owner], func(other *func(Change)) bool { return other == callback })
	if len(w.callbacks[owner]) == 0 {
		delete(w.callbacks, owner)
	}
}

func (w *watcherSet) notify(change Change, owners ...address.Address) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.callbacks) == 0 {
		return
	}
	for _, owner := range owners {
		for _, callback := range w.callbacks[owner] {
			(*callback)(change)
		}
	}
}

func (w *watcherSet) contains(owner address.Address) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.callbacks[owner]) > 0
}
