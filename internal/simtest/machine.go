package simtest

import (
	"context"
	"net/netip"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"example.org/vostok/internal/clock"
)

// machine is what a relay node and a device have in common.
type machine struct {
	world   *World
	name    string
	address netip.Addr
	// Exactly one of node and device is set.
	node   *node
	device *device

	// crashPoint is nil unless one is armed.
	crashPoint atomic.Pointer[crashPoint]

	clockMutex  sync.Mutex
	clock       *clock.Clock // of the current run
	clockOffset time.Duration
}

// crashPoint calls crash when its machine has reached name remainingCount more times.
type crashPoint struct {
	name           string
	remainingCount atomic.Int64
	crash          func()
}

// getProfileLabel identifies the labels of the calling goroutine, which it has
// inherited from its creator. The runtime keeps this function for such callers.
//
//go:linkname getProfileLabel runtime/pprof.runtime_getProfLabel
func getProfileLabel() unsafe.Pointer

// startProcess returns the sockets and the clock of a new run.
func (m *machine) startProcess() (*process, *clock.Clock) {
	m.clockMutex.Lock()
	defer m.clockMutex.Unlock()
	m.clock = clock.New(clock.Settings{Offset: m.clockOffset, ReadUptime: func() clock.Uptime {
		return clock.Uptime{BootID: "virtual", Elapsed: time.Since(time.Unix(0, 0))}
	}})
	return &process{network: m.world.network, host: m.address, machine: m}, m.clock
}

// runAs calls run, and attributes to p the crash points that run and its goroutines reach.
func (p *process) runAs(run func()) {
	pprof.Do(context.Background(), pprof.Labels("host", p.machine.name), func(context.Context) {
		p.machine.world.processes.Store(getProfileLabel(), p)
		run()
	})
}

// handleCrashPoint is called on a goroutine of the product.
func (w *World) handleCrashPoint(name string) {
	found, isKnown := w.processes.Load(getProfileLabel())
	if !isKnown {
		return
	}
	current := found.(*process)
	if armed := current.machine.crashPoint.Load(); armed != nil && armed.name == name && current.isRunning() && armed.remainingCount.Add(-1) == 0 {
		armed.crash()
	}
}

// addClockOffset moves the machine's clock. step applies offset to the clock of the current run.
func (m *machine) addClockOffset(offset time.Duration, step func(*clock.Clock, time.Duration)) {
	m.clockMutex.Lock()
	defer m.clockMutex.Unlock()
	m.clockOffset += offset
	if m.clock != nil {
		step(m.clock, offset)
	}
}
