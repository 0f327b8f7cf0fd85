package governor

import (
	"bytes"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCollapseKeepsTheDataAndAddsNoResidentPage(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 3*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	memory := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:][:2*hugePageBytes]
	expected := bytes.Repeat([]byte{1, 2, 3, 4}, len(memory)/4)
	copy(memory, expected)
	released := memory[len(memory)-unix.Getpagesize():]
	require.NoError(t, unix.Madvise(released, unix.MADV_DONTNEED))

	start := uintptr(unsafe.Pointer(&memory[0]))
	pageCount, err := collapseRange(start, start+uintptr(len(memory)))
	if err != nil {
		require.ErrorIs(t, err, unix.EINVAL, "expected success, or a kernel without MADV_COLLAPSE")
	}
	require.LessOrEqual(t, pageCount, 1, "huge pages, although the second range lacks a page")
	keptBytes := len(memory) - len(released)
	require.True(t, bytes.Equal(expected[:keptBytes], memory[:keptBytes]), "the data has changed")
}
