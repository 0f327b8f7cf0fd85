// Package counter counts the operations of a process, such as commits, fsyncs
// and handshakes. The relay's status and metrics list all counters.
package counter

import (
	"strings"
	"sync"
	"sync/atomic"
)

// Counter is a number that only grows. It is safe for concurrent use.
type Counter struct {
	Name        string
	Description string
	value       atomic.Uint64
}

var registry struct {
	mutex      sync.Mutex
	counters   []*Counter
	histograms []*Histogram
}

// New registers a counter. Call it for a package-level variable. name is a
// plural in snake case, such as "link_batches", and description a sentence.
func New(name, description string) *Counter {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	counter := &Counter{Name: name, Description: description}
	registry.counters = append(registry.counters, counter)
	return counter
}

// Add counts count operations.
func (c *Counter) Add(count int) { c.value.Add(uint64(count)) }

// MaximumPrefix starts the name of a counter that has the greatest value of RaiseTo, instead of a sum.
const MaximumPrefix = "max_"

// IsMaximum reports whether name has MaximumPrefix.
func IsMaximum(name string) bool { return strings.HasPrefix(name, MaximumPrefix) }

// Merge combines the values that the counter called name has in two processes.
func Merge(name string, first, second int64) int64 {
	if IsMaximum(name) {
		return max(first, second)
	}
	return first + second
}

// RaiseTo sets the counter to value if that is greater.
func (c *Counter) RaiseTo(value int) {
	for current := c.value.Load(); int64(value) > int64(current) && !c.value.CompareAndSwap(current, uint64(value)); {
		current = c.value.Load()
	}
}

// Get returns the count since the process started.
func (c *Counter) Get() uint64 { return c.value.Load() }

// List returns all counters. The caller must not modify the slice.
func List() []*Counter {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	return registry.counters
}

// GetAll returns the values of all counters by name.
func GetAll() map[string]uint64 {
	values := map[string]uint64{}
	for _, counter := range List() {
		values[counter.Name] += counter.Get()
	}
	return values
}
