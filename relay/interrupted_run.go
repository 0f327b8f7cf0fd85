package relay

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/replica"
)

// servingMarkerName is an empty file in the store's directory while the services of a one-node relay run. A start that finds
// it follows a crash, or is on a snapshot of the running relay, which no witness may be able to tell apart. Offline commands leave it.
const servingMarkerName = "SERVING"

func (s *Server) getServingMarker() (fileSystem vfs.FS, path string) {
	return cmp.Or(s.options.FS, vfs.Default), s.config.resolvePath(filepath.Join(storeDirectoryName, servingMarkerName))
}

// skipInterruptedUIDs continues above the UIDs that the previous run can have assigned after a snapshot.
func (s *Server) skipInterruptedUIDs(ctx context.Context) error {
	fileSystem, path := s.getServingMarker()
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := s.store.Update(ctx, mailbox.SkipUIDsAfterCrash); err != nil {
		return err
	}
	s.removeServingMarker() // Otherwise each failed start would skip again.
	return nil
}

// createServingMarker needs no fsync, because a power loss is no rollback.
func (s *Server) createServingMarker() {
	isReplicated, err := replica.IsReplicated(s.store)
	if fileSystem, path := s.getServingMarker(); err == nil && !isReplicated {
		var file vfs.File
		if file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			err = file.Close()
		}
	}
	if err != nil {
		s.options.Logger.Warn("cannot mark the store as in use, so a snapshot of this run can reuse UIDs", "error", err)
	}
}

func (s *Server) removeServingMarker() {
	fileSystem, path := s.getServingMarker()
	_ = fileSystem.Remove(path) // A marker that stays only counts as a crash.
}
