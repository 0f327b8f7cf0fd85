//go:build !(linux || darwin || freebsd)

package store

// getFreeSpace knows no size on this system, so only the write of CheckWritable shows a full disk.
func getFreeSpace(string) (size int64, isKnown bool) { return 0, false }
