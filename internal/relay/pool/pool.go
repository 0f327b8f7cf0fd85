// Package pool keeps idle connections to other relays for reuse.
package pool

import (
	"slices"
	"sync"
	"time"
)

// Pool holds idle connections by domain, and closes those that stay unused. It
// is safe for concurrent use.
type Pool[Connection any] struct {
	idleTimeout     time.Duration
	closeConnection func(Connection)

	mutex  sync.Mutex
	idle   map[string][]*idleConnection[Connection]
	closed bool
}

type idleConnection[Connection any] struct {
	connection Connection
	timer      *time.Timer
}

// maxIdlePerDomain bounds what a burst of concurrent requests leaves open.
const maxIdlePerDomain = 16

// New returns an empty pool. closeConnection must not block.
func New[Connection any](idleTimeout time.Duration, closeConnection func(Connection)) *Pool[Connection] {
	return &Pool[Connection]{idleTimeout: idleTimeout, closeConnection: closeConnection, idle: map[string][]*idleConnection[Connection]{}}
}

// Take removes and returns the most recently used connection to domain.
func (p *Pool[Connection]) Take(domain string) (connection Connection, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries := p.idle[domain]
	if len(entries) == 0 {
		return connection, false
	}
	entry := entries[len(entries)-1]
	p.removeEntry(domain, entry)
	return entry.connection, true
}

// Put takes ownership of an idle connection.
func (p *Pool[Connection]) Put(domain string, connection Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed || len(p.idle[domain]) >= maxIdlePerDomain {
		p.closeConnection(connection)
		return
	}
	entry := &idleConnection[Connection]{connection: connection}
	p.idle[domain] = append(p.idle[domain], entry)
	entry.timer = time.AfterFunc(p.idleTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.removeEntry(domain, entry) {
			p.closeConnection(connection)
		}
	})
}

// removeEntry reports whether entry was in the pool. The caller holds p.mutex.
func (p *Pool[Connection]) removeEntry(domain string, entry *idleConnection[Connection]) bool {
	index := slices.Index(p.idle[domain], entry)
	if index < 0 {
		return false
	}
	entry.timer.Stop()
	if p.idle[domain] = slices.Delete(p.idle[domain], index, index+1); len(p.idle[domain]) == 0 {
		delete(p.idle, domain)
	}
	return true
}

// Close closes the idle connections, and from now on each one that is Put.
func (p *Pool[Connection]) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	for _, entries := range p.idle {
		for _, entry := range entries {
			entry.timer.Stop()
			p.closeConnection(entry.connection)
		}
	}
	clear(p.idle)
}
