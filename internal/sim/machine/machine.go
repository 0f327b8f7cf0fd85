// Package machine gives a relay or client process a faulty disk and clock.
//
// The simulator holds a [Controller] for each such process and passes its
// directory in EnvironmentVariable. The process calls [Attach], which does
// nothing without that variable. The two share only files, so conditions stay
// in force across restarts of the process. Both are the same binary, so the
// files have no version.
package machine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.org/vostok/internal/clock"
)

// EnvironmentVariable names the directory of a process's Controller.
const EnvironmentVariable = "VOSTOK_SIM_MACHINE"

const (
	conditionsFileName = "conditions.json"
	// effectsFileName grows by one byte for each operation that a condition affected.
	effectsFileName = "effects"
	undoFileName    = "undo"
	pollInterval    = 40 * time.Millisecond
)

// Conditions are the faults in force. The zero value is a healthy machine.
type Conditions struct {
	// CalendarOffset moves the true time, and ClockError only this machine's.
	CalendarOffset, ClockError time.Duration
	// SyncDelay is the real time that each sync waits before it starts.
	SyncDelay time.Duration
	// IsDiskFull makes every write fail.
	IsDiskFull bool
}

// Controller sets the conditions of one process. It is safe for concurrent use.
type Controller struct {
	directory  string
	mutex      sync.Mutex
	conditions Conditions
}

// NewController creates directory, with the conditions of a healthy machine.
func NewController(directory string) (*Controller, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	controller := &Controller{directory: directory}
	return controller, errors.Join(controller.KeepUnsyncedWrites(), controller.Update(func(*Conditions) {}))
}

// FormatEnvironment returns the NAME=value entry for the controlled process.
func (c *Controller) FormatEnvironment() string { return EnvironmentVariable + "=" + c.directory }

// Update edits the conditions. A running process follows within about 40 ms.
func (c *Controller) Update(edit func(*Conditions)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(&c.conditions)
	encoded, err := json.Marshal(c.conditions)
	if err != nil {
		return err
	}
	// The rename hides partial content. An fsync would only delay the fault.
	path := filepath.Join(c.directory, conditionsFileName)
	if err := os.WriteFile(path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// CountEffects returns how many syncs were delayed, writes refused and clock
// steps taken so far.
func (c *Controller) CountEffects() int64 {
	info, err := os.Stat(filepath.Join(c.directory, effectsFileName))
	if err != nil {
		return 0 // The process has not started yet.
	}
	return info.Size()
}

// Machine is the process's side of a Controller.
type Machine struct {
	directory        string
	effects, undoLog *os.File
	conditions       atomic.Pointer[Conditions]
	local, reference *clock.Clock
}

// Attach returns the machine that the environment names, or nil. Until ctx
// ends, it steps local by the calendar offset and the clock error, and
// reference, which may be nil, by the calendar offset alone.
func Attach(ctx context.Context, local, reference *clock.Clock) (*Machine, error) {
	directory := os.Getenv(EnvironmentVariable)
	if directory == "" {
		return nil, nil
	}
	m := &Machine{directory: directory, local: local, reference: reference}
	m.conditions.Store(&Conditions{})
	var effectsErr, undoErr error
	m.effects, effectsErr = os.OpenFile(filepath.Join(directory, effectsFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	m.undoLog, undoErr = os.OpenFile(filepath.Join(directory, undoFileName), os.O_WRONLY|os.O_APPEND, 0)
	if err := errors.Join(effectsErr, undoErr, m.loadConditions()); err != nil {
		return nil, fmt.Errorf("attach to %s=%s: %w", EnvironmentVariable, directory, err)
	}
	go func() {
		for ctx.Err() == nil {
			time.Sleep(pollInterval)
			_ = m.loadConditions() // The controller sees that a fault had no effect.
		}
	}()
	return m, nil
}

func (m *Machine) loadConditions() error {
	encoded, err := os.ReadFile(filepath.Join(m.directory, conditionsFileName))
	if err != nil {
		return err
	}
	var next Conditions
	if err := json.Unmarshal(encoded, &next); err != nil {
		return err
	}
	previous := m.conditions.Swap(&next)
	calendarStep := next.CalendarOffset - previous.CalendarOffset
	if calendarStep != 0 && m.reference != nil {
		m.reference.Jump(calendarStep)
	}
	if step := calendarStep + next.ClockError - previous.ClockError; step != 0 {
		m.local.Jump(step)
		m.recordEffect()
	}
	return nil
}

func (m *Machine) recordEffect() {
	_, _ = m.effects.Write([]byte{'.'}) // A lost byte only lowers the count of fired faults.
}

// isDiskFull also records the effect.
func (m *Machine) isDiskFull() bool {
	isFull := m.conditions.Load().IsDiskFull
	if isFull {
		m.recordEffect()
	}
	return isFull
}

// delaySync returns early if the delay is lifted.
func (m *Machine) delaySync() {
	if m.conditions.Load().SyncDelay == 0 {
		return
	}
	m.recordEffect()
	for start := time.Now(); ; {
		remaining := m.conditions.Load().SyncDelay - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, pollInterval))
	}
}
