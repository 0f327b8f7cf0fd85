package governor

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
)

// assumedMemoryBytes stands for a machine that does not report its memory.
const assumedMemoryBytes = 4 << 30

// LimitHeap makes the collector work harder before the process exceeds memoryBytes.
// The rest is left to the program's code and the kernel's socket buffers. Only a main
// package may call it. The environment variable GOMEMLIMIT takes precedence.
func LimitHeap(memoryBytes int64) {
	updateMemoryLimit(func() { memoryLimits.configured = memoryBytes / 4 * 3 })
}

// memoryLimits has the limits of LimitHeap and of limitGarbage. The lower one applies.
var memoryLimits = struct {
	sync.Mutex
	configured, preferred int64
}{configured: math.MaxInt64, preferred: math.MaxInt64}

// updateMemoryLimit calls change, which may set the fields of memoryLimits.
func updateMemoryLimit(change func()) {
	memoryLimits.Lock()
	defer memoryLimits.Unlock()
	previous := min(memoryLimits.configured, memoryLimits.preferred)
	change()
	if next := min(memoryLimits.configured, memoryLimits.preferred); next != previous && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(next)
	}
}

// DetectMemoryBytes returns the memory that this process may use: the least of
// the machine's memory and the limits of its Linux control groups.
func DetectMemoryBytes() int64 { return detectMemoryBytes(os.DirFS("/")) }

func detectMemoryBytes(root fs.FS) int64 {
	readFile := func(name string) string {
		content, _ := fs.ReadFile(root, name) // A missing file sets no limit.
		return string(content)
	}
	limit := int64(assumedMemoryBytes)
	if fields := strings.Fields(readFile("proc/meminfo")); len(fields) > 1 && fields[0] == "MemTotal:" {
		if kibibytes, err := strconv.ParseInt(fields[1], 10, 64); err == nil {
			limit = kibibytes << 10
		}
	}
	for line := range strings.Lines(readFile("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		fileName := "memory.max"
		if fields[1] != "" {
			fileName = "memory.limit_in_bytes" // Version 1 has a hierarchy per controller.
		}
		for group, isRoot := path.Clean("/"+fields[2]), false; !isRoot; group, isRoot = path.Dir(group), group == "/" {
			text := readFile(path.Join("sys/fs/cgroup", fields[1], group, fileName))
			if groupLimit, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); err == nil {
				limit = min(limit, groupLimit)
			}
		}
	}
	return limit
}
