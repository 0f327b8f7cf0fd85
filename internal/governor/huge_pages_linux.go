package governor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// hugePageBytes is the size on x86-64, and on arm64 with pages of 4 KiB.
const hugePageBytes = 2 << 20

// An entry of /proc/self/pagemap describes one page.
const pageMapEntryBytes, pagePresentFlag = 8, 1 << 63

// heapMarker is an object in the mapping of the heap.
var heapMarker = slices.Clone(make([]byte, 64))

// collapseHeap returns the number of huge pages that the heap has afterwards.
func collapseHeap() (pageCount int, err error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	mappings, err := process.ProcMaps()
	if err != nil {
		return 0, err
	}
	address := uintptr(unsafe.Pointer(&heapMarker[0]))
	index := slices.IndexFunc(mappings, func(mapping *procfs.ProcMap) bool { return mapping.StartAddr <= address && address < mapping.EndAddr })
	if index < 0 {
		return 0, fmt.Errorf("no mapping has the heap address %#x", address)
	}
	return collapseRange(mappings[index].StartAddr, mappings[index].EndAddr)
}

// collapseRange replaces the pages of each aligned range of hugePageBytes in [start, end) by a huge
// page. It skips a range with a page that is not resident, so the resident memory does not grow.
func collapseRange(start, end uintptr) (pageCount int, err error) {
	// Unlike mincore, this passes the system call filter of contrib/vostok-relay.service.
	pageMap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return 0, err
	}
	defer func() { _ = pageMap.Close() }() // Nothing was written.
	pageBytes := uintptr(os.Getpagesize())
	entries := make([]byte, hugePageBytes/pageBytes*pageMapEntryBytes)
	for address := (start + hugePageBytes - 1) &^ (hugePageBytes - 1); address+hugePageBytes <= end; address += hugePageBytes {
		if _, err := pageMap.ReadAt(entries, int64(address/pageBytes*pageMapEntryBytes)); err != nil {
			return pageCount, err
		}
		if !areAllPresent(entries) {
			continue
		}
		switch _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE); {
		case errno == 0:
			pageCount++
		case errors.Is(errno, unix.ENOMEM), errors.Is(errno, unix.EBUSY):
			return pageCount, nil // The machine or the control group has no huge page to spare now.
		case !errors.Is(errno, unix.EAGAIN):
			return pageCount, errno
		}
	}
	return pageCount, nil
}

func areAllPresent(entries []byte) bool {
	for entry := range slices.Chunk(entries, pageMapEntryBytes) {
		if binary.NativeEndian.Uint64(entry)&pagePresentFlag == 0 {
			return false
		}
	}
	return true
}
