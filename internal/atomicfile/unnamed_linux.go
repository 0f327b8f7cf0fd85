package atomicfile

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamed returns a file in directory that vanishes with the process unless link
// has named it. The file is nil if the system cannot do that.
func createUnnamed(directory string) (file *os.File, link func(path string) error) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		return nil, nil
	}
	file, _ = os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	return file, func(path string) error {
		return unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file.Fd()), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
	}
}
