package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/relay/store/segment"
)

const (
	// OriginalDirectoryName is where MinimizeInPlace leaves the sealed original.
	OriginalDirectoryName = "original"
	// minimalDirectoryName exists while MinimizeInPlace runs. It has a configuration file from when the minimal relay is
	// complete until it is installed. The relay's directory is sealed for all that time, so no store starts too early.
	minimalDirectoryName = "minimizing"
	minimalLockName      = "minimizing.lock"

	minimizationCheckInterval = time.Hour
)

// MinimizeInPlace is Minimize for a relay that keeps its directory, and so its service unit, its certificate
// renewal and its backups. After a crash, ResumeMinimization leaves either the original or the minimal relay.
func MinimizeInPlace(ctx context.Context, directory string, options MinimizeOptions) (summary MinimizeSummary, err error) {
	if err := ResumeMinimization(directory); err != nil {
		return summary, err
	}
	config, err := LoadConfig(directory)
	if err == nil {
		err = config.checkNotSealed()
	}
	if original := config.resolvePath(OriginalDirectoryName); err == nil && isPresent(original) {
		err = fmt.Errorf("%s exists, so the relay is minimal already; otherwise move that directory away", original)
	}
	if err != nil {
		return summary, err
	}
	err = holdStagingLock(directory, func() (err error) {
		summary, err = Minimize(ctx, directory, config.resolvePath(minimalDirectoryName), options)
		return errors.Join(err, settleStaging(directory))
	})
	return summary, err
}

// ResumeMinimization completes or undoes an interrupted MinimizeInPlace. Call it before LoadConfig.
func ResumeMinimization(directory string) error {
	if !isPresent(filepath.Join(directory, minimalDirectoryName)) {
		return nil
	}
	return holdStagingLock(directory, func() error { return settleStaging(directory) })
}

func holdStagingLock(directory string, run func() error) error {
	lock, err := vfs.Default.Lock(filepath.Join(directory, minimalLockName))
	if err != nil {
		return fmt.Errorf("cannot lock %s, which another process may be minimizing: %w", directory, err)
	}
	return errors.Join(run(), lock.Close())
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// settleStaging installs a complete minimal relay, and discards an incomplete one. Each step can be repeated.
func settleStaging(directory string) error {
	staging := filepath.Join(directory, minimalDirectoryName)
	if !isPresent(staging) {
		return nil
	}
	var archiveErr error
	if isPresent(filepath.Join(staging, ConfigFileName)) {
		if archiveErr = archiveOriginal(directory); archiveErr == nil {
			if err := moveIfPresent(staging, directory, storeDirectoryName); err != nil {
				return err
			}
			if err := moveIfPresent(staging, directory, ConfigFileName); err != nil {
				return err
			}
		} else if !isPresent(filepath.Join(directory, storeDirectoryName)) {
			return archiveErr
		} else if err := errors.Join(os.RemoveAll(filepath.Join(directory, OriginalDirectoryName)), os.Remove(filepath.Join(staging, ConfigFileName))); err != nil {
			return errors.Join(archiveErr, err)
		}
	}
	if err := errors.Join(os.RemoveAll(filepath.Join(directory, sealFileName)), segment.SyncDirectory(vfs.Default, directory)); err != nil {
		return errors.Join(archiveErr, err)
	}
	return errors.Join(archiveErr, os.RemoveAll(staging))
}

// archiveOriginal moves the store last. It fails for a store that is a mount point.
func archiveOriginal(directory string) error {
	original := filepath.Join(directory, OriginalDirectoryName)
	if isPresent(filepath.Join(original, storeDirectoryName)) {
		return nil
	}
	config, err := LoadConfig(directory)
	if err == nil {
		err = config.copyKeyFiles(original)
	}
	for _, name := range []string{ConfigFileName, sealFileName} {
		if err == nil {
			err = copySmallFile(filepath.Join(directory, name), filepath.Join(original, name))
		}
	}
	if err != nil {
		return err
	}
	return moveIfPresent(directory, original, storeDirectoryName)
}

func moveIfPresent(source, target, name string) error {
	if !isPresent(filepath.Join(source, name)) {
		return nil
	}
	crashpoint.Reach("relay.minimize.before-rename")
	if err := os.Rename(filepath.Join(source, name), filepath.Join(target, name)); err != nil {
		return err
	}
	return errors.Join(segment.SyncDirectory(vfs.Default, target), segment.SyncDirectory(vfs.Default, source))
}

// IsMinimizable reports whether the closing date of a one-node relay has passed, and stopping it is safe.
func (s *Server) IsMinimizable(ctx context.Context) bool {
	status, err := s.GetStatus(ctx)
	if err != nil || status.Shutdown == nil || status.IsMinimal || status.Cluster != nil || s.options.Clock.Now().Before(status.Shutdown.Date) {
		return false
	}
	status, err = s.GetFullStatus(ctx)
	return err == nil && status.Verdict.IsSafeToStop
}

// WaitUntilMinimizable returns nil once IsMinimizable is true. Its first check follows an
// interval, so a caller that restarts the relay after a failure does not loop.
func (s *Server) WaitUntilMinimizable(ctx context.Context) error {
	for {
		if err := s.options.Clock.Sleep(ctx, minimizationCheckInterval); err != nil || s.IsMinimizable(ctx) {
			return err
		}
	}
}
