//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

// AdviseEviction asks the system to drop file from its page cache.
func AdviseEviction(vfs.File) {}
