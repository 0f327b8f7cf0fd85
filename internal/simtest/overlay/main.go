// Command overlay writes the input of `go test -overlay` that makes the runs of
// package simtest reproducible, and prints its path. It edits copies of the
// toolchain's files, and fails if a Go release has changed a line that it replaces.
//
//	go test -overlay "$(go run ./internal/simtest/overlay .cache/overlay)" ./internal/simtest
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit replaces all count occurrences of old in a file below GOROOT/src.
type edit struct {
	file, old, replacement string
	count                  int
}

var edits = []edit{
	// The keys of the map hash are equal in all processes.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})", 1},
	// Limits that packages derive from GOMAXPROCS at their initialization are equal on all machines.
	{"runtime/proc.go", `gogetenv("GOMAXPROCS")`, `"1"`, 1},
	// The seed determines map order, math/rand, the choice of select, and the order of simultaneous timers.
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 {\nif simulation.isEnabled {\nreturn getMapRandom()\n}", 1},
	{"math/rand/v2/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.drawUserRandom", 1},
	{"math/rand/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.drawUserRandom", 1},
	{"os/tempfile.go", "runtime_rand runtime.rand", "runtime_rand runtime.drawUserRandom", 1},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "drawOrderRandom() % uint32(norder+1)", 1},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = drawOrderRandom()", 1},
	// A select starts its timers in the order of its polls, not of their addresses.
	{"runtime/select.go", "\t\tif c.timer != nil {\n\t\t\tblockTimerChan(c)", "}\nfor _, index := range pollorder {\nif c = scases[index].c; c.timer != nil {\nblockTimerChan(c)", 1},
	// Real time preempts no goroutine, and goroutines outside the bubble do not reorder those inside.
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif simulation.isEnabled {\nreturn 0\n}", 1},
	{"runtime/proc.go", "pp.schedtick%61 == 0 &&", "!simulation.isEnabled && pp.schedtick%61 == 0 &&", 1},
	{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "func runqput(pp *p, gp *g, next bool) {\nif simulation.isEnabled && gp.bubble == nil {\nnext = false\n}", 1},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 {\nif simulation.isEnabled {\nreturn time_runtimeNano()\n}", 1},
	// A full run queue moves half of its goroutines to the end, and those outside the bubble decide when it is full.
	{"runtime/runtime2.go", "[256]guintptr", "[1024]guintptr", 1},
	{"runtime/proc.go", "[256]guintptr", "[1024]guintptr", 1},
	// The order of a map does not depend on the addresses in its keys; see hashSource.
	{"internal/runtime/maps/map.go", "typ.Hasher(", "typ.HashKey(", 5},
	{"internal/runtime/maps/runtime.go", "typ.Hasher(", "typ.HashKey(", 3},
	{"internal/runtime/maps/runtime_fast32.go", "typ.Hasher(", "typ.HashKey(", 4},
	{"internal/runtime/maps/runtime_fast64.go", "typ.Hasher(", "typ.HashKey(", 4},
	{"internal/runtime/maps/table.go", "typ.Hasher(", "typ.HashKey(", 4},
	{"internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192", 1},
	// A context cancels its children in the order of their creation, not of their addresses.
	{"context/context.go", "map[canceler]struct{}", "map[canceler]uint64", 2},
	{"context/context.go", "p.children[child] = struct{}{}", "p.children[child] = childCount.Add(1)", 1},
	{"context/context.go", "for child := range c.children {", "for _, child := range sortChildren(c.children) {", 1},
}

const runtimeSource = `package runtime

import _ "unsafe"

var simulation struct {
	isEnabled   bool
	seed        uint64
	user, order instantRandom
}

// instantRandom restarts at each instant, so that an additional draw changes no later one.
type instantRandom struct{ base, count uint64 }

func (r *instantRandom) drawValue() uint64 {
	if base := getMapRandom(); base != r.base {
		r.base, r.count = base, 0
	}
	r.count++
	return mixBits(r.base + r.count)
}

// ConfigureSimulation is for a process with GOMAXPROCS=1 and one bubble.
func ConfigureSimulation(seed uint64, isEnabled bool) {
	simulation.isEnabled, simulation.seed = isEnabled, mixBits(seed)
	simulation.user, simulation.order = instantRandom{}, instantRandom{}
	// Time advances while a goroutine waits for a mutex.
	for _, reason := range [...]waitReason{waitReasonSyncMutexLock, waitReasonSyncRWMutexLock, waitReasonSyncRWMutexRLock} {
		isIdleInSynctest[reason] = isEnabled
	}
}

//go:nosplit
func mixBits(value uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	value = (value ^ value>>32 + 1) * multiplier
	value = (value ^ value>>29) * multiplier
	return value ^ value>>32
}

// getMapRandom has no state, because pools and lazy initialization change the
// number of maps that a run creates.
//
//go:nosplit
func getMapRandom() uint64 {
	if bubble := getg().bubble; bubble != nil {
		return mixBits(simulation.seed ^ uint64(bubble.now))
	}
	return simulation.seed
}

//go:linkname drawUserRandom
func drawUserRandom() uint64 {
	if !simulation.isEnabled || getg().bubble == nil {
		return uint64(cheaprand())<<32 | uint64(cheaprand())
	}
	return simulation.user.drawValue()
}

func drawOrderRandom() uint32 {
	if !simulation.isEnabled || getg().bubble == nil {
		return cheaprand()
	}
	return uint32(mixBits(simulation.order.drawValue()))
}
`

// hashSource gives all pointers, channels and interfaces one hash. A table of such keys cannot
// be split, so their map holds at most 7/8 of maxTableCapacity.
const hashSource = `package abi

import "unsafe"

func (t *MapType) HashKey(key unsafe.Pointer, seed uintptr) uintptr {
	switch t.Key.Kind() {
	case Pointer, UnsafePointer, Chan, Interface:
		return seed
	}
	return t.Hasher(key, seed)
}
`

const contextSource = `package context

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
)

var childCount atomic.Uint64

func sortChildren(children map[canceler]uint64) []canceler {
	if len(children) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(children), func(first, second canceler) int { return cmp.Compare(children[first], children[second]) })
}
`

const simtestSource = `package simtest

import "runtime"

func init() { configureRuntime = runtime.ConfigureSimulation }
`

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: overlay OUTPUT_DIRECTORY")
	}
	path, err := writeOverlay(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(path)
}

func writeOverlay(outputDirectory string) (path string, err error) {
	if outputDirectory, err = filepath.Abs(outputDirectory); err != nil {
		return "", err
	}
	sources, err := buildSources()
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for original, source := range sources {
		replacements[original] = filepath.Join(outputDirectory, strings.ReplaceAll(original, string(filepath.Separator), "_"))
		if err := os.WriteFile(replacements[original], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path = filepath.Join(outputDirectory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}

// buildSources maps each replaced or added file to its content.
func buildSources() (map[string]string, error) {
	output, err := exec.CommandContext(context.Background(), "go", "list", "-f", "{{.Dir}}", "runtime", "example.org/vostok/internal/simtest").Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	runtimeDirectory, simtestDirectory, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	root := filepath.Dir(runtimeDirectory)
	sources := map[string]string{
		filepath.Join(root, "runtime", "simulation.go"):     runtimeSource,
		filepath.Join(root, "internal/abi", "hash_key.go"):  hashSource,
		filepath.Join(root, "context", "simulation.go"):     contextSource,
		filepath.Join(simtestDirectory, "overlay_hooks.go"): simtestSource,
	}
	for _, next := range edits {
		path := filepath.Join(root, next.file)
		if sources[path] == "" {
			original, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			sources[path] = string(original)
		}
		if count := strings.Count(sources[path], next.old); count != next.count {
			return nil, fmt.Errorf("%s contains %q %d times, expected %d", path, next.old, count, next.count)
		}
		sources[path] = strings.ReplaceAll(sources[path], next.old, next.replacement)
	}
	return sources, nil
}
