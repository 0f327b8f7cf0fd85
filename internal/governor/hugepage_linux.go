package governor

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageHeapBytes covers the heap of all but the largest relays.
const hugePageHeapBytes = 256 << 20

// requestHugePages asks for transparent huge pages for the next hugePageHeapBytes
// of heap. The runtime has no such setting, so this maps that much, marks it and
// frees it untouched; the mark stays.
func requestHugePages() {
	region := make([]byte, hugePageHeapBytes)
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // It fails if the kernel has none.
	debug.FreeOSMemory()
}
