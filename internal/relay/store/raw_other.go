//go:build !linux || race || !(amd64 || arm64)

package store

import "github.com/cockroachdb/pebble/v2/vfs"

func useRawSystemCalls(fileSystem vfs.FS, _ bool) vfs.FS { return fileSystem }
