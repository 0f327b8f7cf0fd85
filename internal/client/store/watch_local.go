package store

import (
	"context"
	"sync/atomic"
)

// localWatcher replaces the FIFO within one Store.
type localWatcher struct {
	topics  atomic.Uint32
	wakeups chan struct{}
}

func (w *localWatcher) notify(topics Topics) {
	w.topics.Or(uint32(topics))
	select {
	case w.wakeups <- struct{}{}:
	default:
	}
}

// WatchLocally is like Watch, but sees only the transactions of s. It blocks in no system
// call, so that time advances in a testing/synctest bubble.
func (s *Store) WatchLocally(ctx context.Context, onChange func(Topics) error) error {
	unlock, err := s.TryLock(watcherLockName)
	if err != nil {
		return err
	}
	defer unlock()
	watcher := &localWatcher{wakeups: make(chan struct{}, 1)}
	s.localWatcher.Store(watcher)
	defer s.localWatcher.Store(nil)
	for watcher.notify(AllTopics); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-watcher.wakeups:
		}
		topics := Topics(watcher.topics.Swap(0))
		if topics == 0 {
			continue // The previous iteration has handled them.
		}
		// An empty Update waits for the notifying transaction and writes nothing.
		if err := s.Update(ctx, func(*Tx) error { return nil }); err != nil {
			return err
		}
		if err := onChange(topics); err != nil {
			return err
		}
	}
}
