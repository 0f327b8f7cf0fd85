package fetch

import (
	"fmt"
	"strings"
	"sync"

	"example.org/vostok/internal/format/record"
)

const (
	// changedPrefix starts the untagged response that names the keys of lookups whose results may have changed.
	changedPrefix = "XVOSTOK CHANGED "
	// maxChangedKeys bounds the memory of WatchEvents. More keys count as a loss of all watches.
	maxChangedKeys = 1 << 16
)

// WatchEvents collects what has ended the watches of a device's lookups. Its zero value is ready
// for use, and it is safe for concurrent use.
type WatchEvents struct {
	mutex   sync.Mutex
	changed []record.Key
	isLost  bool
	ready   chan struct{}
}

// Subscribe returns a channel that gets a value after each event. It replaces that of an earlier call.
func (e *WatchEvents) Subscribe() <-chan struct{} {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ready = make(chan struct{}, 1)
	return e.ready
}

// Take returns the events since the last call: the notified keys, and whether a session has ended with its watches.
func (e *WatchEvents) Take() (changed []record.Key, isLost bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	changed, isLost = e.changed, e.isLost
	e.changed, e.isLost = nil, false
	return changed, isLost
}

// addKeys takes the arguments of a response. e may be nil.
func (e *WatchEvents) addKeys(text string) error {
	var keys []record.Key
	for field := range strings.FieldsSeq(text) {
		key, err := record.ParseKey(field)
		if err != nil {
			return fmt.Errorf("response %s: %w", strings.TrimSpace(changedPrefix), err)
		}
		keys = append(keys, key)
	}
	if e != nil {
		e.add(keys, false)
	}
	return nil
}

func (e *WatchEvents) add(keys []record.Key, isLost bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.changed, e.isLost = append(e.changed, keys...), e.isLost || isLost; len(e.changed) > maxChangedKeys {
		e.changed, e.isLost = nil, true
	}
	select {
	case e.ready <- struct{}{}:
	default:
	}
}
