// Package crashpoint lets fault tests kill a process at a named step.
//
// When the environment variable VOSTOK_CRASH_POINT is "name" or "name:count",
// the process kills itself, without running any cleanup, the count-th time
// (default: the first time) that it calls Reach(name). Without the variable,
// Reach costs two comparisons.
package crashpoint

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
)

// EnvironmentVariable selects the crash point of a process.
const EnvironmentVariable = "VOSTOK_CRASH_POINT"

// LogPrefix starts the line that Reach writes to stderr before the kill.
const LogPrefix = "crash point reached: "

var (
	selectedName, selectedCount = parseSelection(os.Getenv(EnvironmentVariable))
	reachedCount                atomic.Int64
	handler                     atomic.Pointer[func(string)]
)

func parseSelection(value string) (name string, count int64) {
	name, countText, _ := strings.Cut(value, ":")
	count, err := strconv.ParseInt(countText, 10, 64)
	if err != nil || count < 1 {
		count = 1
	}
	return name, count
}

// Reach marks the boundary between two durable steps.
func Reach(name string) {
	if handle := handler.Load(); handle != nil {
		(*handle)(name)
	}
	if name != selectedName || reachedCount.Add(1) != selectedCount {
		return
	}
	fmt.Fprintln(os.Stderr, LogPrefix+name)
	if process, err := os.FindProcess(os.Getpid()); err == nil && process.Kill() == nil {
		select {} // The signal is asynchronous; the next step must not start.
	}
	os.Exit(137)
}

// SetHandler passes every reached point to handle until reset is called. It is
// for simulations that run many machines in one process.
func SetHandler(handle func(name string)) (reset func()) {
	handler.Store(&handle)
	return func() { handler.Store(nil) }
}
