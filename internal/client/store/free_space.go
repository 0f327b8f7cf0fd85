//go:build linux || darwin || freebsd

package store

import "golang.org/x/sys/unix"

// getFreeSpace returns the bytes that the user can still write in directory, if the file system reports them.
func getFreeSpace(directory string) (size int64, isKnown bool) {
	var usage unix.Statfs_t
	err := unix.Statfs(directory, &usage)
	return int64(usage.Bavail) * int64(usage.Bsize), err == nil && usage.Blocks > 0 //nolint:unconvert // The types differ between systems.
}
