package mailbox

import (
	"slices"
	"sync"

	"example.org/vostok/internal/address"
)

// Watch returns a channel that becomes ready after messages were durably added
// to or deleted from owner's mailbox. Notifications coalesce and may be
// spurious. Call stop to release the channel.
func (s *Service) Watch(owner address.Address) (changed <-chan struct{}, stop func()) {
	channel := make(chan struct{}, 1)
	s.watchers.add(owner, channel)
	return channel, func() { s.watchers.remove(owner, channel) }
}

type watcherSet struct {
	mutex    sync.Mutex
	channels map[address.Address][]chan struct{}
}

func (w *watcherSet) add(owner address.Address, channel chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.channels == nil {
		w.channels = map[address.Address][]chan struct{}{}
	}
	w.channels[owner] = append(w.channels[owner], channel)
}

func (w *watcherSet) remove(owner address.Address, channel chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.channels[owner] = slices.DeleteFunc(w.channels[owner], func(other chan struct{}) bool { return other == channel })
	if len(w.channels[owner]) == 0 {
		delete(w.channels, owner)
	}
}

func (w *watcherSet) notify(owners ...address.Address) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, owner := range owners {
		for _, channel := range w.channels[owner] {
			select {
			case channel <- struct{}{}:
			default:
			}
		}
	}
}
