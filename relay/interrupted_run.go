package relay

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/relay/mailbox"
)

// servingMarkerName is an empty file in the store's directory, from a start of the relay until a clean stop. A start that finds
// it follows a crash, or is on a snapshot of the running relay, which no witness may be able to tell apart. Offline commands leave it.
const servingMarkerName = "SERVING"

func (s *Server) getServingMarker() (fileSystem vfs.FS, path string) {
	return cmp.Or(s.options.FS, vfs.Default), s.config.resolvePath(filepath.Join(storeDirectoryName, servingMarkerName))
}

// readServingMarker precedes the services.
func (s *Server) readServingMarker() {
	fileSystem, path := s.getServingMarker()
	_, err := fileSystem.Stat(path)
	s.wasInterrupted.Store(err == nil)
}

// createServingMarker follows the opening of the store. It needs no fsync, because a power loss is no rollback.
func (s *Server) createServingMarker() {
	fileSystem, path := s.getServingMarker()
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.Close()
	}
	if s.hasServingMarker = err == nil; err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("cannot mark the store as in use, so a snapshot of this run can reuse UIDs", "error", err)
	}
}

// removeServingMarker keeps that of an earlier run until the UIDs have been skipped.
func (s *Server) removeServingMarker() {
	if fileSystem, path := s.getServingMarker(); s.hasServingMarker && !s.wasInterrupted.Load() {
		_ = fileSystem.Remove(path) // A marker that stays only counts as a crash.
	}
}

// skipInterruptedUIDs continues above the UIDs that the previous run can have assigned after a snapshot.
func (s *Server) skipInterruptedUIDs(ctx context.Context) error {
	if !s.wasInterrupted.Load() {
		return nil
	}
	err := s.store.Update(ctx, mailbox.SkipUIDsAfterCrash)
	s.wasInterrupted.Store(err != nil)
	return err
}
