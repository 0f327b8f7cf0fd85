package locate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/record"
)

// changeInterval spaces the lookups of changed records for which no chat waits. The updates for the
// contacts that they find then share an upload, which costs far more than a lookup; see journal/watched-lookups.md.
const changeInterval = 4 * time.Minute

// Watcher makes the lookups of a running device. The user's relay watches their results, so a lookup is
// repeated only after a notification, or with backoff while it has no watch. It is not safe for concurrent use.
//
// Its unexported methods accept a nil Watcher, which has no watches.
type Watcher struct {
	service *Service
	workers *sync.WaitGroup
	started sync.Once
	watches map[profile.Fingerprint]watch
	// ownVersion is that of the user's list. A change may have left the relay that has the watches.
	ownVersion uint32
	// hasChat means that a message waits for an unreached contact.
	hasChat bool
	// changesReadAt is the time of the last lookup of all changed records, or of the first lookup while nothing was watched.
	changesReadAt time.Time
	// isScheduled means that the next call of Reconcile is early enough for any notification.
	isScheduled atomic.Bool
}

// watch is the last lookup of an unreached contact.
type watch struct {
	key record.Key
	// version is that of the certificate which has named key and the record relays.
	version uint32
	// isComplete means that all record relays have answered, and are watched.
	isComplete, isChanged bool
}

// NewWatcher returns a Watcher that adds its goroutine to workers.
func (s *Service) NewWatcher(workers *sync.WaitGroup) *Watcher {
	return &Watcher{service: s, workers: workers, watches: make(map[profile.Fingerprint]watch)}
}

// Reconcile makes the lookups that are due, and returns when the next is, or zero. From the first call
// until its ctx ends, a notification of a relay notifies store.TopicLookup.
func (w *Watcher) Reconcile(ctx context.Context) (time.Time, error) {
	w.started.Do(func() {
		events := w.service.Tunnels.Watches.Subscribe()
		w.workers.Go(func() { w.forwardEvents(ctx, events) })
	})
	w.isScheduled.Store(false)
	next, err := w.service.reconcile(ctx, w)
	w.isScheduled.Store(err == nil && !w.hasChat && !w.getNextChangeTime().IsZero())
	return next, err
}

func (w *Watcher) forwardEvents(ctx context.Context, events <-chan struct{}) {
	task := w.service.NewTask("report changed records", func(ctx context.Context) (time.Time, error) {
		return time.Time{}, w.service.Store.Update(ctx, func(tx *store.Tx) error {
			tx.Notify(store.TopicLookup)
			return nil
		})
	})
	w.workers.Go(func() { task.Run(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-events:
			if !w.isScheduled.Load() {
				task.Wake()
			}
		}
	}
}

// update applies the notifications, and forgets the watches that are lost, outdated or no longer needed.
func (w *Watcher) update(ctx context.Context, causes lookupCauses) error {
	if w == nil {
		return nil
	}
	a, err := w.service.Records.ReadAccount()
	if err != nil {
		return err
	}
	keys, isLost := w.service.Tunnels.Watches.Take()
	isChanged := make(map[record.Key]bool, len(keys))
	for _, key := range keys {
		isChanged[key] = true
	}
	w.hasChat = len(causes.hasChat) > 0
	isLost, w.ownVersion = isLost || w.ownVersion != a.State.Version(), a.State.Version()
	for contact, last := range w.watches {
		last.isComplete, last.isChanged = last.isComplete && !isLost, last.isChanged || isChanged[last.key]
		w.watches[contact] = last
	}
	maps.DeleteFunc(w.watches, func(contact profile.Fingerprint, _ watch) bool {
		_, isUnreached := causes.numbers[contact]
		return !isUnreached
	})
	if len(w.watches) == 0 {
		return nil
	}
	return w.service.Store.View(ctx, func(tx *store.Tx) error {
		for fingerprint, last := range w.watches {
			contact, _, err := tx.GetContact(fingerprint)
			if err != nil {
				return err
			}
			if contact.Version != last.version {
				delete(w.watches, fingerprint)
			}
		}
		return nil
	})
}

func (w *Watcher) listWatched() map[profile.Fingerprint]bool {
	if w == nil {
		return nil
	}
	watched := make(map[profile.Fingerprint]bool, len(w.watches))
	for contact, last := range w.watches {
		watched[contact] = last.isComplete
	}
	return watched
}

// addChanged returns due, which is sorted, with the contacts whose changed records are due.
func (w *Watcher) addChanged(due []profile.Fingerprint, causes lookupCauses, now time.Time) []profile.Fingerprint {
	if w != nil && len(w.watches) == 0 {
		w.changesReadAt = now
	}
	if w.getNextChangeTime().IsZero() {
		return due
	}
	isIntervalOver := now.Sub(w.changesReadAt) >= changeInterval || now.Before(w.changesReadAt)
	if isIntervalOver {
		w.changesReadAt = now
	}
	for contact, last := range w.watches {
		if last.isChanged && (isIntervalOver || causes.hasChat[contact]) {
			due = append(due, contact)
		}
	}
	slices.Sort(due)
	return slices.Compact(due)
}

// getNextChangeTime returns zero if no record has changed.
func (w *Watcher) getNextChangeTime() time.Time {
	if w != nil {
		for _, last := range w.watches {
			if last.isChanged {
				return w.changesReadAt.Add(changeInterval)
			}
		}
	}
	return time.Time{}
}

// recordLookups takes the contacts that were looked up, and the queries that have found nothing.
func (w *Watcher) recordLookups(contacts []profile.Fingerprint, exhausted []query) {
	if w == nil {
		return
	}
	for _, contact := range contacts {
		delete(w.watches, contact)
	}
	for _, query := range exhausted {
		w.watches[query.contact] = watch{key: query.locator.Key, version: query.version, isComplete: query.isWatched}
	}
}
